# An outdated store refused an upgrade that the world allowed

**Found by** an independent model tester of the operator's tools. No release had it.

**How it showed.** One of three machines was stopped while a timer of a type that the next patch retired was pending. The timer ran, and the patch was installed with a new engine.
Two machines started and converted their files. The third refused, because its store still had the timer. The world started with neither binary.

**Cause.** The [check before the conversion](refused-upgrade-converts-files.md) took only a leader's answer as proof that the local snapshot was outdated.
A cold start of three voters has no leader until the third runs.

**Fix.** A store's reply to a probe has its newest complete snapshot. `up` goes on if that of a running store is newer than the one that failed.

**Test.** `an_outdated_snapshot_does_not_refuse_an_upgrade`, whose second half has no manager running.

**Cost.** A refusal also waits for the probes.

**Open.** An outdated machine that starts first is still refused, and the error says to start the others and repeat (`known_issue_an_outdated_machine_that_starts_first_is_upgraded`).
Its files equal those of a current machine whose world is unreadable, and that one must be refused before it converts them.
