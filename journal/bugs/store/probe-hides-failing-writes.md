# An empty frame hid that every delta failed

**Found by** an independent model tester of stores and recovery after damage.

**How it showed.** Under a limit on file sizes two stores were never replaced, and no snapshot completed.

**Cause.** Any successful frame cleared `disk_error`, and the empty one that probes the disk still fit.

**Fix.** The error ends with a frame as large as the failed one, or after 4 s without a failure, which is twice the longest delay of a
retransmission.

**Test.** `an_empty_frame_does_not_hide_that_every_delta_fails`.

**Cost.** A store can count as failing for 4 s after one error.
