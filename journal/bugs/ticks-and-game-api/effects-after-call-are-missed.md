# A continuation was dropped although its handler had written after the call

**Found by** an independent model tester of the game API.

**How it showed.** An input started a job and then set a marker. The continuation panicked, and never ran again, so the marker stayed. A tick handler with three jobs lost the first one's continuation in the same way.

**Cause.** A continuation is kept if its exchange has had effects, and the key of the call's row records that. Each kind of handler had to call `record_effects_after_call` itself, and inputs did not.
A second call also ended the tracking of the first, even if it failed.

**Fix.** `execute_handler` records the effects of every handler. A later call counts as an effect of the first, as the first already did for it.

**Test.** `a_continuation_runs_again_if_any_kind_of_handler_had_effects_after_starting_its_job`.

**Cost.** One comparison for each handler.
