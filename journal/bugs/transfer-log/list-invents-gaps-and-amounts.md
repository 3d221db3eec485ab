# `transfers list` reported a false gap and a false `unrecorded` amount

**Found by** an independent model tester.

| How it showed | Cause | Fix |
|---|---|---|
| After an outage of the stores of 80 s, a recorded payment was called `unrecorded`. | The records since the compared snapshot were fetched by its time, which is that of its completion. | The query also selects every record after that snapshot by epoch. |
| Right after a snapshot with 3.6 million payments, its epoch was reported as a gap. | A store answered after 1 s with what it had extracted. | The reply says from which epoch on it is pending. The reader asks again, and the command fails after 60 s. |

**Tests.** `a_search_finds_the_entries_of_required_epochs_whatever_their_time`, `a_store_whose_extraction_hangs_saves_snapshots_keeps_its_logs_and_answers_pending`, `a_reader_asks_again_until_a_store_has_extracted_the_newest_epoch`.

**Cost.** The command takes as long as the extraction.

**Limit.** On a host with three times as many runnable threads as cores, the large snapshot's command failed with "still extracting" in under 60 s. So a store had answered that it was pending, and
then nothing for 10 s. It sent no sign of life while a query ran, which [a later fix](slow-search-reported-as-gap.md) adds.

**An old baseline.** A period without a retained snapshot was compared only with one from the hour before it, and otherwise had no `unrecorded` amount. It now takes the last one of any age, which the command names.
`a_period_without_a_retained_snapshot_is_compared_with_the_last_one_of_any_age` shows it. The command then reads the object's records since that snapshot. Without any earlier snapshot no earlier balance exists, and it says so.
