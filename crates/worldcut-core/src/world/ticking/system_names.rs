//! Decides which systems of a patched build still have to run in an interrupted tick.
//!
//! A build's systems are listed by the hashes of their names. *Namesakes*, such as the closures of one
//! function, share a name. A cut runs all namesakes or none if it can. If it cannot, only
//! the same build may resume that tick, so the order of namesakes never matters to a patch.

use std::collections::BTreeMap;

/// The systems with one name.
#[derive(Default)]
struct Namesakes {
    /// For each one in the old build, whether it has yet to run.
    old_remaining: Vec<bool>,
    new_indexes: Vec<usize>,
}

fn group_by_name(hashes: &[u64], remaining: &[usize]) -> BTreeMap<u64, Namesakes> {
    let mut groups = BTreeMap::<_, Namesakes>::new();
    for (index, hash) in hashes.iter().enumerate() {
        groups.entry(*hash).or_default().old_remaining.push(remaining.contains(&index));
    }
    groups
}

/// Lists the names that have a system in `remaining`, a list of indexes, and one that is not.
pub(super) fn list_separated_names(
    hashes: &[u64],
    remaining: &[usize],
) -> impl Iterator<Item = u64> + use<> {
    group_by_name(hashes, remaining).into_iter().filter_map(|(hash, group)| {
        (group.old_remaining.contains(&true) && group.old_remaining.contains(&false))
            .then_some(hash)
    })
}

/// Returns the indexes in `new_hashes` of the systems that have the indexes `remaining` in
/// `old_hashes`, in ascending order. The result may also have a system that is new. Returns `None` if
/// any choice could omit or repeat a system.
pub(super) fn find_remaining_systems(
    old_hashes: &[u64],
    remaining: &[usize],
    new_hashes: &[u64],
) -> Option<Vec<usize>> {
    let mut groups = group_by_name(old_hashes, remaining);
    for (index, hash) in new_hashes.iter().enumerate() {
        groups.entry(*hash).or_default().new_indexes.push(index);
    }
    // A system that a name has lost may have been renamed to any name that has gained one.
    let shrunk =
        groups.values().filter(|group| group.new_indexes.len() < group.old_remaining.len());
    let renamed_states = Vec::from_iter(shrunk.flat_map(|group| &group.old_remaining));
    let mut indexes = Vec::new();
    for Namesakes { old_remaining, new_indexes } in groups.values() {
        if new_indexes.len() == old_remaining.len() {
            let pairs = new_indexes.iter().zip(old_remaining);
            indexes
                .extend(pairs.filter_map(|(index, is_remaining)| is_remaining.then_some(*index)));
        } else if !new_indexes.is_empty() {
            let gained = renamed_states.iter().filter(|_| new_indexes.len() > old_remaining.len());
            let states = Vec::from_iter(old_remaining.iter().chain(gained.copied()).copied());
            match (states.contains(&true), states.contains(&false)) {
                (true, true) => return None,
                (true, false) => indexes.extend(new_indexes),
                (false, _) => {}
            }
        }
    }
    indexes.sort_unstable();
    Some(indexes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_remaining_systems_are_found_unless_a_patch_is_ambiguous() {
        for (remaining, new_hashes, expected) in [
            (&[2, 3][..], &[1, 2, 2, 3][..], Some(&[2, 3][..])),
            (&[2, 3], &[3, 2, 4, 1, 2], Some(&[0, 4])),
            (&[2, 3], &[3, 1], Some(&[0])),
            (&[2, 3], &[1, 2, 2, 2, 3], None),
            (&[1, 2, 3], &[1, 2, 2, 2, 3], Some(&[1, 2, 3, 4])),
            (&[3], &[1, 2, 2, 2, 3], Some(&[4])),
            // Renamed systems.
            (&[3], &[4, 1, 2, 2], Some(&[0])),
            (&[3], &[3, 2, 2, 4], Some(&[0])),
            (&[1, 2, 3], &[5, 1, 2, 3], Some(&[0, 2, 3])),
            (&[3], &[4, 2, 2, 5], None),
            (&[1, 2, 3], &[2, 2, 2, 3], None),
        ] {
            let indexes = find_remaining_systems(&[1, 2, 2, 3], remaining, new_hashes);
            assert_eq!(indexes.as_deref(), expected, "{remaining:?} in {new_hashes:?}");
        }
    }
}
