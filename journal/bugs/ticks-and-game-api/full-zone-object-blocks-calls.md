# Unclaimed assets made `repair` fail at random

**Found by** an independent model tester of the game API's fixes.

**How it showed.** Credits to a destroyed player took its zone's object above 16 MiB. Commands and services that acted through that
object then got `limit_exceeded`.

**Cause.** Such an object may not grow, and the engine's row for a call counted as growth.

**Fix.** The row of a call without a continuation does not count. It has a few bytes, and lasts until the reply.

**Test.** `an_object_above_its_size_limit_still_forwards_a_call`.

**Cost.** None.
