# A system that spun after a panic was never quarantined

**Found by** an independent model tester of the game API.

**How it showed.** A system looped over an initializer that panicked. It hung one server after another, and logged 950 MB in 25 s.

**Cause.** Catching the panic marked the running handler as ended, and that was the system. The watchdog and the limit on panic messages both read that mark.

**Fix.** A panic that is caught inside a system leaves the system marked as running.

**Tests.** `a_system_stays_tracked_after_a_panic_of_its_handler`.

**Cost.** None.
