//! Derives from the catalog's list of rollbacks which epochs they did not abandon.

use worldcut_protocol::ids::{Epoch, Generation};
use worldcut_protocol::inventory::Completion;
use worldcut_protocol::lineage::Lineage;

use super::catalog::Catalog;
use super::generations::compute_first_epoch;

/// Returns the first epoch of `generation`, which started from snapshot `base`. `previous` is that of
/// the generation before it. Each is `None` if the catalog does not determine it.
fn find_first_epoch(
    lineage: &Lineage,
    generation: Generation,
    base: Option<Epoch>,
    previous: Option<Epoch>,
    has_new_base: bool,
) -> Option<Epoch> {
    let histories = lineage.list_histories().iter();
    let mut histories = histories.filter(|it| it.first_generation == generation);
    match (histories.next(), histories.next()) {
        (Some(history), None) => Some(history.first_epoch),
        // Sibling histories may begin with the same generation.
        (Some(_), Some(_)) => None,
        (None, _) if has_new_base => Some(compute_first_epoch(base?, 1)),
        (None, _) => Some(compute_first_epoch(base?, previous?)),
    }
}

/// Lists the complete epochs of the generations that have ended, oldest first.
pub(super) fn list_completions(catalog: &Catalog) -> Vec<Completion> {
    let (Some(placement), Some(oldest)) = (&catalog.placement, catalog.rollbacks.front()) else {
        return Vec::new();
    };
    let (lineage, mut completions) = (&placement.lineage, Vec::new());
    let (mut generation, mut base) = (oldest.generation - 1, None);
    let mut first_epoch = find_first_epoch(lineage, generation, None, None, false);
    for rollback in &catalog.rollbacks {
        let is_next = rollback.generation == generation + 1;
        let history = first_epoch.and_then(|it| lineage.find_history(lineage.locate(it).history));
        let end = history.and_then(|it| it.end).filter(|(last, _)| *last == generation);
        // A restore starts from an older snapshot than the last one.
        let last_epoch = end.map(|(_, epoch)| epoch).or(is_next.then_some(rollback.base));
        let completion = match first_epoch.zip(last_epoch) {
            Some((first, last))
                if lineage.locate(first).history == lineage.locate(last).history =>
            {
                (first, last)
            }
            _ => (rollback.base, rollback.base),
        };
        if (1..=completion.1).contains(&completion.0) {
            let (first_epoch, last) = (completion.0, lineage.locate(completion.1));
            completions.push(Completion { first_epoch, last });
        }
        let has_new_base = is_next && base.is_some_and(|base| base != rollback.base);
        (generation, base) = (rollback.generation, Some(rollback.base));
        let previous = first_epoch.filter(|_| is_next);
        first_epoch = find_first_epoch(lineage, generation, base, previous, has_new_base);
    }
    completions.sort_by_key(|it| (it.last.epoch, it.first_epoch));
    completions.dedup_by_key(|it| it.last);
    completions
}
