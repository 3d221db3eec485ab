# A saved offer turned provisional again on the play page

**Symptom.** On a busy host, a browser test waited in vain for an offer to be shown as expired. Once, an expired offer was shown as accepted.

**Cause.** The page checks each open offer a few times a second. A check that was under way when the offer's end became durable reported that end
again, from an inventory that might already lack the item, and then waited for a further snapshot.

**Fix.** A check ignores an offer whose end is saved.

**Wrong guesses.** An unplanned rollback, a layout shift under the pointer, and the offer's expiry after 30 s. Twenty runs at a moderate load showed nothing.
The page's text, which a failing test now prints, showed the cause at a load average of 330.
