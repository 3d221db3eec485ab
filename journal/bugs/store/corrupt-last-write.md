# A corrupt last write counted as a torn one

**Found by** a model that fixed the stores' handling of read errors.

**How it showed.** In a test, a store was killed and one bit of its last frame was flipped. It dropped that acknowledged snapshot and reported nothing, so
`manager recover` would have counted it as proof that the snapshot never completed.

**Cause.** Every invalid last frame of an unclosed file was taken for a write that a power loss had interrupted.

**Fix.** A file system leaves an interrupted append short, or with whole sectors of zeros. An invalid frame that shows neither is corrupt, and the store
reports `read_error`.

| Option | Why not |
|---|---|
| Report every invalid last frame | `manager recover` would refuse after a plain power loss. |
| An unsynced mark after each frame | A power loss drops it, and damage to the file's end takes it along. |
| A synced mark before each acknowledgement | It is exact, but puts a second `fsync` into every snapshot. It was not measured. |

**Tests.** `a_corrupt_last_frame_of_an_unclosed_file_is_reported` flips a bit at every offset. `no_power_loss_during_a_write_is_reported_as_corruption`.

**Cost.** On a file system that exposes stale data after a power loss, a torn write counts as corrupt until the store has the newest snapshot.

**What remains.** Damage that looks exactly like a tear: a sector of zeros, a truncation, or a header that is overwritten beyond recognition.
Only the synced mark can tell those apart, and [a later fix](lost-write-taken-for-torn.md) added it.
