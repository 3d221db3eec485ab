# The check of a patch missed a change after a field with `deserialize_with`

**Found by** an independent model tester of the game API, who tried to break [the samples](layout-gaps.md).

**How it showed.** A variant had a validated `String` and then a `u32`, which a patch changed to `i32`. The check passed, and 25 read as -13.

**Cause.** The sampler kept one value of each Rust type. Another `String` of the same value came first, so the validated one was never a candidate.

**Fix.** It keeps one value for each path within the type. The elements of a collection share a path, and a recursive type repeats its first one.

**Test.** `a_change_is_found_after_a_validated_field_whose_type_other_fields_have_too`.

**Cost.** More candidates, only for types whose layout is incomplete. Not measured.
