# `machine restart` ended a drain that an operator had requested

**Found by** an independent model tester of the operator's tools.

**How it showed.** A restart was interrupted, and an operator later drained that machine. The next restart undrained it.

**Cause.** The interrupted command left a file with the servers to undrain. Drains and undrains, which may come from any host, did not change that file.

**Fix.** The catalog records which servers are drained only for a restart, and an operator's drain or undrain deletes that record. A restart undrains only those.

**Test.** `a_restart_keeps_a_drain_that_an_operator_has_requested_since_an_interrupted_one`.

**Cost.** Two admin requests and one more kind of catalog operation. A restart that an earlier release left unfinished needs `machine undrain`.
