# `snapshot restore` did not ask when its output was redirected

**Found by** an independent model tester of credentials, limits and monitoring.

**How it showed.** On a terminal, `snapshot restore ID 2>&1 | tee log` restored at once.

**Cause.** It asked only if standard error was a terminal too.

**Fix.** It asks whenever standard input is one, and writes the question to the controlling terminal.

**Tests.** `a_restore_asks_on_a_terminal_although_its_output_is_redirected`.

**Cost.** A script that runs on a terminal with redirected output now needs `--yes`.
