# A keyed initializer could not migrate its object for a hot request

**Found by** an independent model tester.

**How it showed.** The first `Donate` to a new shrine failed with `internal`, although only the initializer called `migrate_to`.

**Cause.** The initializer and the hot handler share a staging buffer, and the check looked at all of it.

**Fix.** The check skips the initializer, and counts only a migration that the hot handler has added.

**Tests.** `an_initializer_can_migrate_its_object_although_the_first_request_is_hot`.

**Cost.** None.
