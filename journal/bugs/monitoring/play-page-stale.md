# The play page showed undone actions as saved, and old gold as current

**Found by** a model tester of the pages, in Chromium.

**How it showed.** After a restore a payment stayed saved, and an open offer became accepted. With the gateways paused there was no notice. A page that was opened
while the managers were down, or whose token had expired, never recovered.

**Cause.** The page ignored `restored`, and took an item's absence for an acceptance. Its start ran once, and any end of the session was final.

**Fix.** Each row applies the protocol's rule to each restore. A notice shows after 2 s without an inventory. The start repeats until it succeeds, and follows a refused token.

**Tests.** Three in `play.test.mjs`: the restore, the paused gateways with an expired token, and the paused managers.

**Cost.** After a second restore, a revoked action is shown as unknown, since that restore may have brought it back.
