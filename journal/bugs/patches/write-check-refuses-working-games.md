# Two new checks refused games that had worked

**Found by.** An independent model tester of the fixes to backups and patches.

**How it showed.** After an upgrade, actions failed with `internal` if a component's `deserialize_with` truncated a list of structs,
or if a continuation ignored its reply and declared it as `Result<()>`. The manual forbade neither.

**Cause.** The [check of each write](unreadable-values.md) took every difference between the written and the decoded value for
a misreading. `call_then` refused every continuation of another reply type.

**Fix.** If the two values differ, the written one also makes a round trip through MessagePack, which names fields and variants. If
that gives the same structure as the positional encoding, the game's deserializer has made the difference, and the write proceeds.
JSON would not do, since it has no form for tuple keys. Accepting any decoded value that survives a second round trip was rejected
by reasoning: a tuple struct with an omitted field is misread as such a value. A continuation of another reply type again runs, and
receives `unreadable`.

**Test.** `a_deserializer_may_convert_a_value_unless_the_encoding_has_changed_it`, `a_tuple_struct_with_an_omitted_field_is_refused`
and `a_continuation_may_ignore_a_reply_of_another_type`.

**Cost.** The dependency `rmp-serde`, and one more encode and decode for each write whose structure a deserializer changes. That was
not measured.
