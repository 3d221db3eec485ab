# `repair component` recorded no layout sample

**Found by** an independent model tester of patches, as a lead.

**How it showed.** A repair wrote the first value of a type whose [layout needs samples](layout-gaps.md). A patch that changed a later field from `u32` to `i32` passed the check.

**Cause.** A repair writes stored bytes, and so bypassed the sampler that every typed write calls. It is the only such write.

**Fix.** It passes each row to the sampler.

**Test.** `a_change_is_found_if_a_repair_has_written_the_only_value`.

**Cost.** None.
