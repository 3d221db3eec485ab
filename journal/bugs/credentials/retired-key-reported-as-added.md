# `token-key add` could report a retired key as added

**Found by** reading the command, in search of the cause of a failed test.

**Cause.** An outdated directory learns of a retirement from the managers, and waited 1 s for them. If they were slower, the command
published the key, merged their later replies, and printed `Added`. Gateways still refused the key's tokens, since retirements are never undone.

**Fix.** The command checks again after the publication. `a_retired_key_is_not_reported_as_added_if_the_managers_answer_late` pauses the managers during the first request.
