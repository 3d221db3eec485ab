# `up --restore` always failed with a machine's certificate

**Found by** an independent model tester of the managers.

**How it showed.** It failed even for a snapshot that had been restored, so the documented way to undo a patch did not work with one certificate for each machine.

**Cause.** The request that restores once needs an operator's certificate, whether or not it restores.

**Fix.** A machine sends `AwaitRestore`, which waits for an operator's restore and never starts one. The documents give the procedure for such machines.

**Tests.** `a_machine_ignores_the_flag_of_a_finished_restore_and_starts_none`.

**Cost.** One more request.
