# The C# SDK paid 64 for `0100`

**Found by** an independent model tester of the SDKs and gateways.

**How it showed.** `Submit` accepted octal and hexadecimal numbers, comments and single quotes, and sent what Json.NET
made of them.

**Cause.** Json.NET reads JavaScript, and .NET Standard 2.0 has no strict parser.

**Fix.** A regular expression checks the tokens, Json.NET checks the structure, and the game's own text is sent.

**Test.** `test_csharp_rejects_the_syntax_of_javascript`.

**Cost.** Each action is scanned once more, and no longer written again. Text that is not JSON now throws, as
documented.
