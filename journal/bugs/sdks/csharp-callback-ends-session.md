# One exception in a callback ended a C# session

**Found by** an independent model tester of the SDKs and gateways.

**How it showed.** An `OnUpdate` that threw once made the outcome of a payment unknown.

**Cause.** The SDK stopped the client on purpose, against its manual.

**Fix.** The exception is written to `Console.Error`, and the next callback runs.

**Test.** `test_csharp_outlives_an_exception_of_a_callback`.

**Cost.** None.
