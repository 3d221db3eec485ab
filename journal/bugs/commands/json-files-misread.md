# `resource set` misread some files, and JSON files with a byte order mark were refused

**Found by.** An independent model tester.

**How it showed.** Of two equal keys the last one won. The probability 0.10870892070179651 changed in its last digit. A plan, a resource or a cursor that was saved as "UTF-8 with BOM" was malformed.

**Cause.** The file was parsed into a `Value`, which keeps one entry for each key. By default `serde_json` parses floats approximately. Nothing removed the mark.

**Fix.** `cli/json_files.rs` reads all three kinds of file, and refuses a repeated key at any depth of a resource. Plans and cursors have derived decoders, which already did.
The feature `float_roundtrip` makes every parse exact: those of the command, of the server, and of clients' actions.

**Tests.** `a_key_may_repeat_only_in_another_object`, `a_float_keeps_its_last_digit`, `a_plan_may_start_with_a_byte_order_mark`, and the dungeon in `tests/features.rs`.

**Cost.** Parsing a float is slower. That was not measured.
