# A serializer that the engine called hung every server

**Found by** an independent model tester of the clients.

**How it showed.** A type's `Serialize` did not return for one value. The `items` subscription of its owner, or `resource set` with that value, hung one server after another, until the world was blocked. No process ended, and nothing was quarantined.

**Cause.** The watchdog sees only code between `enter_handler` and `leave_handler`. A subscription entered one only if it had a rule, and the engine's own handlers enter none.

**Fix.** Every subscription has a handler name, with or without a rule. An engine handler calls a game's type through `run_type_code`, which tracks and quarantines it under the type's tag, as the serializer of a result already was. Planned repairs had the same gap, in the checks of a component's rows and of a recreated item.

The other callers of a game's types were read too. Views, their policy and the keys of indexes run inside a system or a handler. The check of a loaded shard runs on another thread.
`record_layouts` can run in a commit without a handler, but only traces samples that a handler or that check has already decoded.

**Tests.** `tests/serializers.rs` of `worldcut-core` reads the tracker inside a game's `Deserialize`, on each of these paths.

**Cost.** `handler list` and the metrics have two more handlers. While a resource's type is quarantined, it can be reset but not set, and a timer's replacement waits for the release.
