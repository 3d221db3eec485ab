# A misread frame was taken for a torn one, and deleted without a proof

**Symptom.** `worldcut-sim replay 720370 --disasters lagging-catalog` failed `LastCopy`. The full disks, the lagging catalog and the 78 s in its
schedule were all irrelevant.

**Cause.** A log's `FILE.synced` lost its last byte, and the header of the frame that this byte counted was misread. The startup scan ignored
that frame as torn, and recorded nothing. When the misreads ended, a verification read the frame, found that the index lacked its blocks, and
concluded that garbage collection had dropped them. The file was then intact and without live blocks, so its removal needed no proof.

The same inference had a second gap. A block that became readable was ignored if the index had any copy of it, even one in a damaged file.

**Fix.** No read decides any more that bytes are unneeded. A torn frame is recorded as unread, like any other, is read again, and goes only with the
leader's proof. The marker now decides only whether the store reports damage. A readable block is ignored only for a verified copy.

**Rejected:** treating a torn frame as ordinary damage. After every power loss each store would then report a damaged file, read back its
writes and move a whole log, while the servers load.

**Cost.** A file with a torn frame stays, even without live blocks, until every group has a quorum.

## A false alarm

Seed 6 of `every_promise_holds_under_read_errors_and_hung_disks` failed `Replication` at a19aec54 and c38376e5. No store had deleted anything. A cold start
had adopted open epoch 14 from its only copy, with snapshot 6 as the fallback, and its leader crashed before it sent that placement. The next
leader's directive named 14, which the checker took for a completion. With only the checker's fix, 79015741, the same schedule passes at both commits.
