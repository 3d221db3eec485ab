# `resource show` failed for a large value, and `resource` hung without an operator's certificate

**Found by** independent model testers.

| How it showed | Cause | Fix |
|---|---|---|
| A table that `resource set` had accepted failed with `limit_exceeded`. | Its 90 KiB were 1.3 MiB of JSON, and that was one reply. | The command reads pages of 256 KiB. Each has a hash of the whole, so it starts again after a replacement. |
| With a machine's certificate, each command waited for 60 s, and said that it may have taken effect. | Servers drop such a request without an answer. | The commands check the certificate first, as `repair` does. |

**Tests.** `a_resource_whose_json_exceeds_a_reply_is_read_in_pages`, and the refused commands in `tests/cli/credentials.rs`.

**Cost.** Two engine types. Each page encodes the whole value, and waits for a snapshot.
