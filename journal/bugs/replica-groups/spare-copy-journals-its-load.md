# A spare copy kept its journal while it loaded a handoff's layers

**Found by** the simulator in a debug build, in seeds 93001562 and 93003434 with `--disasters lost-quorum,stale-cold-start,restore-tree`.

**How it showed.** An assertion of `patch_row` ended a server. By reading, a release build only recorded the loaded rows in a journal that it then dropped.

**Cause.** An undo leaves an open journal. If a handoff's placement overtook the directive that frees the spare copies, such a copy became that handoff's preload.

**Fix.** The undo of a loader closes the journal.

**Test.** `a_spare_copy_catches_up_on_patches_when_its_shard_is_handed_back`.

**Cost.** None.
