# Waiting replies locked their object above its size limit

**Found by** an independent model tester of the game API.

**How it showed.** Forty results of 512 KiB waited for a quarantined continuation. After the release each attempt failed with `limit_exceeded`, for good, as did every action that added a row.

**Cause.** Suspended replies and retries are rows of the object, and counted toward its 16 MiB. Only a continuation that commits removes one, and none could.

**Fix.** Those rows do not count, except for a migration, which must carry them. So a continuation that migrates its object still fails while the other waiting replies exceed the limit.
A second tester showed that a tick handler could then pile up replies without end. An object with over 16 MiB of them now starts no further exchange.

**Test.** `waiting_replies_do_not_count_toward_the_size_limit_of_their_object`, for a quarantine and for a panic.

**Cost.** A handler of an object above 16 MiB sums those rows.
