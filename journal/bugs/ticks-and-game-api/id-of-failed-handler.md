# The id of a failed handler was generated again

**Found by** an independent model tester of the game API.

**How it showed.** A handler quoted `generate_id()` in its error, and the next handler got the same id.

**Cause.** A failure discarded the id counters with the handler's other effects.

**Fix.** The counters keep their values after a failure, for object and item ids too. World creation is the exception,
since its ids are documented as consecutive and no client sees its errors.

**Test.** `the_id_of_a_failed_handler_is_not_generated_again`.

**Cost.** Failed handlers use up ids.
