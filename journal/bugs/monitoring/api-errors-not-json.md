# The admin API's errors were not always JSON

**Found by** an independent model tester of the guards and limits.

**How it showed.** An invalid body or path got plain text, and not the documented `error` field.

**Cause.** The HTTP library refused those requests before a handler ran.

**Fix.** One layer converts every such response.

**Tests.** `a_malformed_request_gets_an_error_in_json`.

**Cost.** None.
