# A player's text forged log lines

**Found by** an independent model tester.

**How it showed.** A handler cut a player's name inside a character. The panic message quoted the name, whose line breaks and escape sequences reached the log as they were.

**Cause.** The standard panic hook prints a message unchanged, on a line of its own. `tracing` also passes on line breaks in a message, and everything in a field with `%`.

**Fix.** Text is escaped where it leaves the process, not where it is logged: in the formatter of all log fields, in a panic hook for every thread of every node and command, and in the output and the final error of a command. The escape sequences are JSON's, so `--json` keeps its values. A game's own panic hook may call the standard one, so it gets a message with control characters only in escaped form, as the panic of another thread. Panics of jobs now have the handlers' rate limit.

**Not covered.** What a game prints itself. `snapshot export` and `transfers follow` write JSON directly, which escapes line breaks and ESC, but not U+007F to U+009F.

**Tests.** `a_players_text_forges_no_log_line`, `escaped_output_keeps_its_layout_and_the_value_of_its_json`.

**Cost.** A panic is one line, with `\n` for its line breaks. Field names are no longer italic on a terminal.
