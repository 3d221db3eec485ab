# A reply's items escaped the limit on messages

**Found by** an independent model tester of the game API.

**How it showed.** A reply with 10 MB of item data was delivered.

**Cause.** Only the reply's value was measured.

**Fix.** The value and the attached items are measured together when the handler ends. An error's returning assets are
not, since it cannot fail.

**Test.** `the_items_of_a_reply_count_toward_its_size`.

**Cost.** A game that relied on such replies gets the documented `limit_exceeded`.
