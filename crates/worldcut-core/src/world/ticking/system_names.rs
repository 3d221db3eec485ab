//! Finds a system of an interrupted tick in the build that resumes it.
//!
//! A build's systems are listed by the hashes of their Rust names. The closures of one function share a name.

/// Returns the index in `new_hashes` of the system that has `index` in `old_hashes`.
pub(super) fn find_system(old_hashes: &[u64], new_hashes: &[u64], index: usize) -> Option<usize> {
    let [old_indexes, new_indexes] = [old_hashes, new_hashes].map(|hashes| {
        Vec::from_iter((0..hashes.len()).filter(|other| hashes[*other] == old_hashes[index]))
    });
    if old_indexes.len() == new_indexes.len() {
        return Some(new_indexes[old_indexes.partition_point(|other| *other < index)]);
    }
    // A renamed system keeps its index, unless that is the result for another system.
    let count_namesakes =
        |hashes: &[u64]| hashes.iter().filter(|hash| **hash == new_hashes[index]).count();
    let is_renamed = old_hashes.len() == new_hashes.len()
        && count_namesakes(old_hashes) != count_namesakes(new_hashes);
    is_renamed.then_some(index)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_system_is_found_by_its_name_and_then_by_its_index() {
        for (new_hashes, expected) in [
            (&[1, 2, 2, 3][..], [Some(0), Some(1), Some(2), Some(3)]),
            (&[3, 2, 4, 1, 2], [Some(3), Some(1), Some(4), Some(0)]),
            (&[2, 2, 3], [None, Some(0), Some(1), Some(2)]),
            (&[1, 2, 2, 2, 3], [Some(0), None, None, Some(4)]),
            (&[5, 6, 2, 3], [Some(0), Some(1), Some(2), Some(3)]),
            (&[3, 2, 2, 4], [None, Some(1), Some(2), Some(0)]),
        ] {
            let indexes = [0, 1, 2, 3].map(|index| find_system(&[1, 2, 2, 3], new_hashes, index));
            assert_eq!(indexes, expected, "with {new_hashes:?}");
        }
    }
}
