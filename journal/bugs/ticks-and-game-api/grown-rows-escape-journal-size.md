# A row that grew within an epoch did not count toward the journal's size

**Found by.** An independent model tester.

**How it showed.** With a five-minute interval, 240 objects each wrote a blob of 6 bytes, and later in that epoch one of 1 MB. The next snapshot stopped the ticks for
0.9 s. With 1,000 objects the world rolled back.

**Cause.** `Journal::byte_count` grew only at a row's first write in an epoch. The part therefore seemed small enough to be encoded on the tick thread, and
`server.max_journal_bytes` forced neither a snapshot nor an overload.

**Fix.** A later write that changes the row's length corrects the count, in either direction. Patches and columns cannot change a length, and transfer records were counted already.

**Test.** `the_size_of_a_journal_depends_only_on_the_last_write_to_a_row`.

**Cost.** A comparison of two lengths in each repeated write of a row.
