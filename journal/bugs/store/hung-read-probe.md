# A hung read probe was no disk error

**Found by** an independent model tester of the stores' fixes, as a lead.

**How it showed.** A store whose reads blocked reported nothing until a fetch or the next scrub blocked too. No further probe started meanwhile.

**Cause.** The probe was missing from the jobs that have a timeout.

**Fix.** Each read of a probe has the 4 `T` of other reads. The wait for a low-priority thread does not count, since probes run all the time, also on a host whose cores are busy.

**Test.** `a_hung_read_probe_is_a_disk_error_until_it_ends`, on real processes.

**Cost.** One atomic increment for each probed file.
