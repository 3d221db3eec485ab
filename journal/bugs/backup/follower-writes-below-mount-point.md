# After an unmount, the follower wrote to the local disk and reported success

**Found by.** An independent model tester.

**How it showed.** The file system of the location was unmounted. The follower created the directory again, copied the world into it, and kept the age metric fresh.

**Cause.** The directory was checked once, at the start. A listing took a missing root for an empty backup, and a write creates missing parents.

**Fix.** A backup records the device and the inode of its root, and compares them after each listing and before each write, so that every command fails. After a failure the follower opens the
location again. It accepts another device or inode, as a new mount can have, only if the newest copy that it knows is there. It warns and does not exit, since a new process could not tell an
unused mount point from a new location. The age then grows until its alert fires.

**Rejected.** Writing through a descriptor of the root, which would keep the file system busy. A marker file, which existing backups lack.

**Tests.** `a_follower_writes_nothing_to_an_unused_mount_point`, `a_missing_root_is_no_empty_backup_and_is_not_created_again`.

**Cost.** One `stat` for each listing and write. An unmount between that `stat` and the write can leave that one file on the local disk.
