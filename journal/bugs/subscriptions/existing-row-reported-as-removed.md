# A row that clients could not receive was reported as removed

**Found by** an independent model tester.

**How it showed.** A player added the key `$serde_json::private::RawValue` to a map in a subscribed row. Every subscriber lost the row.

**Cause.** The gateway took a row whose JSON it could not parse for a removal, and such a message for `null`. The server
did the same with a row that has no JSON form.

**Fix.** Each of them ends the subscription with `internal`, and the message names the row.

**Considered.** Escaping the key does not help: `serde_json` decodes `\u0024` before it compares. The Rust SDK could not read
the frame either.

**Test.** `a_row_with_unreadable_json_ends_its_subscription_and_is_not_removed` and
`a_row_without_a_json_form_ends_its_feed_and_is_not_removed`.

**Cost.** Until the game changes that row, every subscription that covers it ends with the error.
