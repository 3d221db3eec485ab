# Three tests failed on an overloaded host (open)

**Found by** `.ci/run` at a0019d1, beside other builds and clusters, at a load average of up to 455 on 32 cores.

| Test | How it showed | Cause |
|---|---|---|
| The checker's `check_snapshot_commands` | `snapshot verify` refused an id that `status` had shown as the newest. | `status` pins nothing, and the test reached that command 11 s later. |
| `a_directory_without_the_key_of_its_authority_retires_no_other` | A manager's port was in use. | Probably another cluster took it between `init` and `up`. The holder was not identified. |
| Firefox: "each open offer has a button…" | A character was not drawn at its new position within 60 s. | Not traced. The test awaits only the move's provisional result, which a rollback would undo. |

No test was changed.
