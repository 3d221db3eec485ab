# A failed verification exited with 0 on a closed pipe

**Found by** an independent model tester of failing system calls.

**How it showed.** `snapshot verify` of an invalid snapshot exited with 0 when nobody read its output.

**Cause.** Any `BrokenPipe` error ended the process with 0, and the report is printed before the verdict is returned.

**Fix.** Printing ignores a closed pipe, so the command goes on to its verdict. Only `snapshot export` ends early. Any other failure to print says that the command has run.

**Tests.** `a_closed_pipe_does_not_change_the_exit_status`.

**Cost.** A game's own subcommand that returns `BrokenPipe` from its own writes now exits with 1.
