# A store took a misread for a torn write, and deleted an intact file

**Found by** an independent model tester of disk faults.

**How it showed.** Each store's reads had one flipped bit for 200 ms of its start. All three logged `ignoring a torn write` and removed the file with every base.
The world was lost in 3 of 3 runs.

**Cause.** A file with invalid bytes is scanned twice, and only the second result is used. But the frames that were compared with `FILE.synced` were counted over both scans.
If the first read every directory and misread a block, the second could stop at the first frame without any frame counting as missing.
The store then reported no `read_error`, so it was also a witness for `manager recover` with an incomplete inventory.

Garbage collection had a related mistake, shown in a unit test. It kept partial layers only after a read error, so it dropped the intact blocks of a layer whose other blocks were misread.

**Fix.** A scan that stops before the end of an earlier scan has missing frames. Partial layers stay while any file is being read again, on a store that is low on space for 30 s.
The tester's script passed in 3 of 3 runs.

**Tests.** `a_store_reports_and_keeps_its_files_whichever_read_is_the_first_wrong_one`, `a_store_keeps_the_first_blocks_of_a_layer_whose_last_frame_is_misread`.

**Cost.** A store with a corrupt file keeps its partial layers until it is whole or low on space.

**Limit.** A file of a release without `FILE.synced` has no frame count. If both scans misread it from the same frame on, it is kept and read again, but may cause no `read_error` meanwhile.
