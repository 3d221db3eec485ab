# A damaged segment of the transfer log can stay unrepaired (open)

**Found by** an independent tester once, and then by the checker's `faults` run with seed 1, which failed once in three runs of the whole suite. Thirty-three targeted attempts did not repeat it.

**Symptom.** After `corrupt_store`, `kill_all_and_damage_disks`, `hide_current_replicas`, two restores, `failing_reads` and a restart of store-1, `status` warned for over 60 s that
"store-1 has 2 damaged segments of the transfer log". The run then failed, since it waits for a status without warnings. The checks of the clients' records found no violation, but the run ended before the transfers were compared.

**Cause.** Not traced. The warning began ten seconds after the store's restart, so it found both segments unreadable at its start. Such a segment is reported while the log lacks any record that it may have
(`store/transfers/mod.rs`). Either no peer had those records, or the repair did not fetch them.

**Fix.** None yet. Dropping the segment after a timeout would end the warning, but could delete the last copy of a record.

**Test.** `checker/check` shows it only now and then.
