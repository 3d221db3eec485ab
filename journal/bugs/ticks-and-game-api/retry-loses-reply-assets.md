# Other handlers could spend the assets of a reply whose continuation waited for a retry

**Found by** the model developer of [those retries](panicking-continuation.md), who left it as a known issue.

**How it showed.** A craft took ore from a guild, and its continuation panicked. The player spent that ore. After the patch the retry failed with `insufficient_funds`, which is final, so the fee stayed in escrow for good.

**Cause.** A reply's assets commit to `Main` before the continuation runs. A quarantined continuation keeps them in the envelope, but a retry kept only the reply's value.

**Fix.** The step that schedules the first retry moves them to a new escrow pocket, which the retry names. Each attempt moves them back within its own commit, so a failure leaves them held. A final error releases them.

A game that replaces its callee's `overloaded` or `quarantined` by one with its own text follows the manual, and is retried until a patch. Its refund must not wait that long. An attempt
that still returns the code of its reply at the longest delay, 153 s after the first, therefore releases the assets, unless the engine has refused one of its own calls.

**Rejected.** Keeping the envelope as a suspended row: no operator could take the assets out, and the retry would have to record their receipt a second time.

**Tests.** `no_other_handler_can_spend_the_assets_of_a_reply_that_waits_for_a_retry`, `a_retry_that_ends_with_an_error_leaves_the_assets_of_its_reply_in_the_main_pocket`
and `a_continuation_that_rewords_its_temporary_reply_holds_its_refund_for_a_limited_time`.

**Cost.** Under a lasting panic, as under a quarantine, the assets are unavailable and their object cannot be destroyed until a patch or a repair. The retry's row has a new version. Only a failed continuation runs the new code.
