# An operator's certificate expired without a warning

**Found by** an independent model tester of the guards and limits.

**How it showed.** No command warned of it. Afterwards `status` called the running world blocked.

**Cause.** The leader knows only its nodes' certificates.

**Fix.** Each command checks its own directory's. If no leader answers and that certificate has expired, `status` fails with that cause.

**Tests.** `commands_report_the_expiry_of_an_operators_certificate`.

**Cost.** None.
