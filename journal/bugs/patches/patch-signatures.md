# A patch could add a handler or change a reply unnoticed

**Found by.** Independent model testers of patches, and a model's design review.

**How it showed.** `machine restart` installed a build with a new handler, and the old servers dropped its timers. With a reply
widened from `u32` to `u64`, purchases failed while the shop kept the gold: between two builds, and also for the replies in flight
across `down` and `up`.

**Cause.** The hash of a build's types covered tags, versions and layouts only, and nothing recorded which reply a continuation
expects.

**Fix.** The hash also covers each handler's message, kind and reply, continuations, tick handlers and keys. Actions are left out,
since no server sends one to another. Each shard records the reply tags in a new row, and a build that changes one is refused
while a call that uses it is unanswered. Refusing every such change, as for layouts, would have forbidden it for good, since a
reply's tag has no version. `call_then` also fails before it sends if its continuation is not registered.
Refusing one that declares another reply [broke working games](write-check-refuses-working-games.md).

**Test.** `handlers_replies_and_keys_change_the_type_hash`, `a_reply_type_cannot_change_while_a_reply_is_awaited` and
`a_call_whose_continuation_is_not_registered_is_refused`.

**Cost.** A patch that adds a handler needs `down` and `up`. One more row in each shard. A world of an earlier engine has no
record until its first `up`.
