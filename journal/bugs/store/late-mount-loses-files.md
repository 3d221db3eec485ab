# A store removed the files of a volume that was mounted after its start

**Found by** an independent model tester of failing system calls.

**How it showed.** The stores started on empty mount points, and later removed their own first logs by path. That deleted the volumes' files
of the same names.

**Cause.** `FileDisk` locked one directory, and resolved every name through the path again.

**Fix.** Every operation is relative to the locked directory. A store or manager exits when its path names another, so that its next start
reads the volume.

**Test.** `another_directory_at_the_same_path_is_noticed_and_left_unchanged`,
`a_store_or_manager_whose_data_directory_is_replaced_restarts_on_the_new_one`.

**Cost.** One `stat` a second.
