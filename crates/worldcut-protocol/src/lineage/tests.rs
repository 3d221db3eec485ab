use std::collections::BTreeSet;

use rand::SeedableRng;
use rand::seq::IndexedRandom;
use rand_pcg::Pcg64Mcg;

use super::*;

/// A snapshot, and every snapshot that it results from.
type Ancestors = BTreeSet<Epoch>;

/// Returns a random lineage, the ancestors of each snapshot, and those of each history's end.
fn build_random_tree(seed: u64) -> (Lineage, Vec<Ancestors>, Vec<Ancestors>) {
    let rng = &mut Pcg64Mcg::seed_from_u64(seed);
    let mut lineage = Lineage::default();
    let mut state = Ancestors::from([1]);
    let (mut snapshots, mut ends) = (vec![state.clone()], Vec::new());
    for generation in 1..8 {
        let current = *lineage.get_current();
        for offset in 1..rng.random_range(1..4) {
            state.insert(current.first_epoch + offset);
            snapshots.push(state.clone());
        }
        ends.push(state.clone());
        let highest_epoch = *snapshots.last().unwrap().last().unwrap();
        let cause = *[Cause::ColdStart, Cause::Restore].choose(rng).unwrap();
        if cause == Cause::Restore {
            state = snapshots.choose(rng).unwrap().clone();
        }
        lineage.set_end(current.id, Some((generation, highest_epoch)));
        lineage.add_history(History {
            id: HistoryId(rng.random()),
            cause,
            base: lineage.locate(*state.last().unwrap()),
            first_generation: generation + 1,
            first_epoch: cause.draw_first_epoch(current.first_epoch + 4, rng),
            first_term: 0,
            end: None,
        });
    }
    ends.push(state);
    (lineage, snapshots, ends)
}

#[test]
fn ancestry_matches_a_model_of_random_restore_trees() {
    for seed in 0..200 {
        let (lineage, snapshots, _) = build_random_tree(seed);
        let locate = |ancestors: &Ancestors| lineage.locate(*ancestors.last().unwrap());
        for descendant in &snapshots {
            for ancestor in snapshots.iter().map(locate) {
                let expected = descendant.contains(&ancestor.epoch);
                assert_eq!(lineage.is_ancestor(ancestor, locate(descendant)), expected, "{seed}");
            }
        }
    }
}

#[test]
fn a_client_of_any_history_learns_exactly_which_of_its_snapshots_survive() {
    for seed in 0..500 {
        let (lineage, _, ends) = build_random_tree(seed);
        for (history, seen) in lineage.list_histories().iter().zip(&ends) {
            let limit = match lineage.check_continuity(history.id, history.first_generation) {
                Continuity::Intact => Epoch::MAX,
                Continuity::Restored(epoch) => epoch,
                Continuity::Unknown => panic!("seed {seed} lacks {history:?}"),
            };
            let surviving = seen.intersection(ends.last().unwrap());
            assert!(seen.range(..=limit).eq(surviving), "seed {seed}: {history:?} gets {limit}");
        }
    }
}

#[test]
fn a_client_of_an_unknown_history_learns_exactly_which_of_its_snapshots_survive() {
    let mut checked_count = 0;
    for seed in 0..500 {
        let (lineage, _, ends) = build_random_tree(seed);
        let Some(restore) = lineage.find_last_restore() else { continue };
        // Every history that the world does not descend from ran in another cluster.
        let mut known = lineage.clone();
        known.0.retain(|it| lineage.descends_from(it.id) || it.first_epoch >= restore.first_epoch);
        for (history, seen) in lineage.list_histories().iter().zip(&ends) {
            if known.find_history(history.id).is_some() {
                continue;
            }
            let continuity = known.check_ancestors(&lineage.list_ancestors(history.id));
            let Continuity::Restored(limit) = continuity else {
                panic!("seed {seed}: {history:?}")
            };
            let surviving = seen.intersection(ends.last().unwrap());
            assert!(seen.range(..=limit).eq(surviving), "seed {seed}: {history:?} gets {limit}");
            checked_count += 1;
        }
    }
    assert!(checked_count > 500, "{checked_count}");
}

#[test]
fn what_a_stale_catalog_lacks_is_unknown() {
    let mut lineage = Lineage::new(HistoryId(7));
    lineage.set_end(HistoryId(7), Some((3, 50)));
    let [known, lost] = [50, 51].map(|epoch| SnapshotRef { history: HistoryId(7), epoch });
    assert!(lineage.contains(known) && !lineage.contains(lost));
    assert!(!lineage.contains(SnapshotRef { history: HistoryId(8), ..known }));
    assert_eq!(lineage.check_continuity(HistoryId(7), 4), Continuity::Unknown);
    assert_eq!(lineage.check_continuity(HistoryId(8), 3), Continuity::Unknown);
}

#[test]
fn a_client_that_missed_two_restores_of_format_1_learns_what_survived_both() {
    let first = Restore { snapshot: 50, generation: 2, first_epoch: 150 };
    for (snapshot, generation, expected) in [(200, 1, 50), (120, 1, 120), (200, 2, 200)] {
        let second = Restore { snapshot, generation: 3, first_epoch: 300 };
        let lineage = Lineage::from_restores(&[first, second]);
        let id = lineage.locate_generation(generation).id;
        assert_eq!(lineage.check_continuity(id, generation), Continuity::Restored(expected));
    }
}

#[test]
fn a_history_that_began_after_the_last_push_is_revoked_by_the_restored_backup() {
    let (unrecorded, mut lineage) = (HistoryId(8), Lineage::new(HistoryId(7)));
    let ancestors = [SnapshotRef { history: unrecorded, epoch: 1 << 30 }, lineage.locate(60)];
    let origin = Restore { snapshot: 50, generation: 2_000, first_epoch: 1 << 32 };
    lineage.add_restore(HistoryId(9), origin);
    assert_eq!(lineage.check_ancestors(&ancestors), Continuity::Restored(50));
    assert_eq!(lineage.check_ancestors(&ancestors[..1]), Continuity::Unknown);
    assert_eq!(lineage.check_ancestors(&[lineage.locate(1 << 32)]), Continuity::Unknown);
    for (snapshot, expected) in [((1 << 32) + 5, 50), (40, 40)] {
        let mut lineage = lineage.clone();
        let restore = Restore { snapshot, generation: 2_001, first_epoch: 1 << 33 };
        lineage.add_restore(HistoryId(10), restore);
        assert_eq!(lineage.check_ancestors(&ancestors), Continuity::Restored(expected));
    }
}
