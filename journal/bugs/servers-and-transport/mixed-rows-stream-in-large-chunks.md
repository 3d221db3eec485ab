# Compressible rows beside random ones streamed in large chunks

**Found by.** An independent model tester, who checked [the estimates of decoded sizes](misses-exceed-memory-limits.md) before their release.

**How it showed.** A shard had 640 MiB of zeros and 60 MiB of random rows, with a limit of 60 MiB. The store that streamed them peaked at 1,201 MiB, and the server at 663 MiB.

**Cause.** The estimates set the number of a stream's chunks, but stored sizes set their boundaries. The random rows took nearly all chunks, and the zeros shared about six.

**Fix.** A page now weighs its share of a chunk's stored size or of its decoded size, whichever is larger. The number of chunks is unchanged, so one can have twice either size, and one more page.

**Test.** `a_stream_of_compressible_and_random_rows_has_chunks_of_bounded_size`.

**Cost.** The estimate for the last page of a block is high, so the chunks of ordinary rows are less even. That was not measured.

**Open.** A store announces the number of chunks before it reads anything, and the index has only the stored size of a delta that it has yet to merge. Assuming LZ4's highest ratio for those
would give ordinary deltas up to 16 times as many chunks, so that was not built. A fix needs a stored decoded size, or a number of chunks that can grow.
`known_issue_a_stream_of_unpaged_rows_that_compress_well_has_chunks_of_bounded_size` shows it.
