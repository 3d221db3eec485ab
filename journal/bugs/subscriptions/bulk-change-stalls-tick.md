# A bulk change to many subscribed objects was encoded in one step

**Found by** a model's review of the code.

**How it showed.** On a fake clock, 100 objects whose frames take 5 ms each stopped their server for 500 ms in each tick that changed them all.

**Cause.** The start of a shard's tick sent the changes of every subscribed object.

**Fix.** A server's tick spends 20 ms on that, and at least one object's time in each shard. The others keep their changed keys, and go first in the next tick.

**Test.** `a_bulk_change_is_sent_over_several_ticks_and_leaves_out_no_object`.

**Cost.** Under such a load, changes arrive later and merged. The feeds of one object share their JSON, and so still take one step.
