# Generic event types shared a name

**Found by** an independent model tester of the clients and the game API.

**How it showed.** `Granted<Order>` and `Refunded<Order>` both reached the back end as `Order>`.

**Cause.** The name was what follows the last `::`.

**Fix.** Each path inside the name is shortened by itself.

**Test.** `an_event_has_the_name_of_its_type_and_of_its_arguments`.

**Cost.** A back end that matched the truncated name of a generic event must match the whole one. Saved events keep
theirs.
