# The other members of a parent control group did not count toward its memory limit

**Found by** an independent model tester, with mock control groups.

**How it showed.** The limit was on a systemd slice that other services had filled. The leader moved a slow server's shards to hosts without any memory left.

**Cause.** `sysinfo` returns the lowest limit of any ancestor, but the use of the process's own group.

**Fix.** The gateway also compares each ancestor's limit with that ancestor's anonymous memory, in either version of control groups.

**Test.** `the_other_members_of_a_parent_control_group_count_toward_its_limit`.

**Cost.** One small file for each ancestor, once a second, and a second one if it has a limit. It looks only under `/sys/fs/cgroup`.
