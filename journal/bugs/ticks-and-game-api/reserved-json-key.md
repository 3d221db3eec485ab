# A player's text ended every gateway, or blocked a zone's outbox

**Found by** an independent model tester of the clients and the game API.

**How it showed.** A pet named `$serde_json::private::RawValue` was the first key of a map. In a reply it made each
gateway panic, and in an event it made every `read_events` of the zone fail.

**Cause.** `serde_json` writes that key, but refuses to read it. Results and events were checked only when they were
read.

**Fix.** Both are checked before they commit. A result that is already saved is delivered with `value_error`, and such
an event with its JSON as a string. Delivering the value as it is would have made Rust clients reconnect without end.

**Test.** `json_that_a_gateway_could_not_read_is_refused_before_it_commits`, and
`a_saved_value_that_cannot_be_read_is_reported_as_omitted`.

**Cost.** A server scans each result's JSON once. A reply with that key fails.
