# A timer waited for itself after a rollback

**Found by.** One of 1,500 simulator seeds with eviction. Lazy loading alone needs two rollbacks within one stream.

**How it showed.** No timer of one object fired again, until its shard was loaded anew.

**Cause.** An object's first timer that had waited for cold rows was recorded with its due tick and id, and later ones waited while a
row with that id existed. A rollback undid the timer and kept the record. The next timer got the same id and a later due tick.

**Fix.** The record counts only while a timer has both its id and its due tick.

**Test.** `a_timer_fires_although_an_undone_one_with_its_id_has_waited`.
