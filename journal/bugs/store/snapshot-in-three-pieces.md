# A snapshot in three or more pieces counted as lost

**Found by** a reading of the choice of `--accept-data-loss`, and then shown on real processes.

**How it showed.** One store had two corrupt layers of a shard, another had one between them, and the third was lost. Every layer was intact somewhere, but the world
resumed without two of ten durable payments.

**Cause.** A repair fetched the whole rest of a path from one store, or nothing. So no repair could join three pieces, in any start, and the choice counted only two.

**Fix.** A store that has no path to a snapshot answers with the nearest epoch to which it has one. If no store has the whole rest, the repair fetches up to that epoch, and
starts again. An inventory lists every layer without a path, as ranges, and the choice follows the same steps (`inventory/fragments.rs`). The same case then kept all ten payments.

**Tests.** `repairs_join_a_snapshot_that_is_in_three_or_more_pieces`, `inventories_show_that_three_or_more_pieces_form_a_snapshot`.

**Cost.** Each further piece takes 300 ms. A store also fetches the start of a retained snapshot that is lost, unless it is low on space.
