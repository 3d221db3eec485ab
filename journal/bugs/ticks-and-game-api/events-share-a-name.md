# Events of two types could not be told apart

**Found by** a model that read the events for the mistake of [merged components](../views/view-merges-components.md).

**How it showed.** `shop::Sold` and `auction::Sold` both reached the back end, and players, as `Sold`.

**Cause.** The name omits the type's modules.

**Fix.** Each event and notification also has `path`. The row stores the path where it had the name, which is derived on delivery, so saved events stay readable.

**Rejected.** Renaming on a collision, as views do. Event types are not registered, so the name would depend on which type a server has seen first.

**Test.** `events_of_two_types_with_one_name_have_different_paths`.

**Cost.** The path counts towards the outbox's size. A back end of a game with such types must read `path`.
