# Each read of a local socket zeroed the rest of its frame's buffer

**Found by** a developer. Its effect on a running cluster was not recorded.

**Cause.** A read needs initialized memory, and `LocalStream` initialized all of the buffer's free space each time.
A socket holds far less than a large frame, so the work was quadratic in the frame's size.

**Fix.** A read initializes and takes at most 256 KiB.

**Test.** `the_reads_of_a_large_frame_zero_no_more_than_a_part_of_its_buffer_each` fails without the fix.

**Cost.** At least one system call for each 256 KiB.
