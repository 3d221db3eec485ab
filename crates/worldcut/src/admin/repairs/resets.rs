//! Pairs each destruction of a plan with the recreations of its items, which are applied atomically with it.

use std::collections::HashMap;

use worldcut_core::api::RepairOutcome;
use worldcut_protocol::codec;

use super::PlanEntry;
use super::preparation::{MAX_REPAIR_BYTES, Preparation};

/// Returns, by the index of each prepared destruction whose items a later entry recreates, the indexes
/// of those entries, or the reason why one action cannot apply them all.
pub(super) fn find_resets(
    entries: &[&PlanEntry],
    preparations: &[Preparation],
) -> HashMap<usize, Result<Vec<usize>, String>> {
    let (mut resets, mut next_recreations) = (HashMap::new(), HashMap::new());
    let mut next_users = HashMap::new();
    for (index, entry) in entries.iter().enumerate().rev() {
        if let (PlanEntry::Destroy(assets), Ok(_)) = (entry, &preparations[index]) {
            let find_recreation = |item| Some((*next_recreations.get(item)?, next_users[item]));
            let recreations = Vec::from_iter(assets.items.iter().filter_map(find_recreation));
            if !recreations.is_empty() {
                resets.insert(index, check_reset(entries, preparations, index, &recreations));
            }
        }
        next_recreations.extend(entry.get_recreated_item().map(|item| (item, index)));
        next_users.extend(entry.list_items().iter().map(|item| (*item, index)));
    }
    resets
}

/// Each of `recreations` has its index, and that of the first entry after the destruction with its item.
fn check_reset(
    entries: &[&PlanEntry],
    preparations: &[Preparation],
    destruction_index: usize,
    recreations: &[(usize, usize)],
) -> Result<Vec<usize>, String> {
    let count_bytes = |index: usize| preparations[index].as_ref().map(|it| codec::encode(it).len());
    let mut byte_count = count_bytes(destruction_index).unwrap_or(0);
    for &(index, next_index) in recreations {
        let reason = match count_bytes(index).inspect(|count| byte_count += count) {
            Err(RepairOutcome::AlreadyApplied) => "is already applied; use another ticket",
            Err(_) => "cannot be applied",
            _ if index != next_index => "follows another repair of that item; remove one of them",
            _ if entries[index].get_object() != entries[recreations[0].0].get_object() => {
                "has another object than the other recreations; write one `destroy` for each object"
            }
            _ if byte_count > MAX_REPAIR_BYTES => {
                "exceeds 1 MiB together with the other recreations; split the `destroy`"
            }
            _ => continue,
        };
        let item = entries[index].list_items()[0];
        return Err(format!("the later repair that recreates item {item} {reason}"));
    }
    Ok(recreations.iter().map(|(index, _)| *index).collect())
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};
    use worldcut_core::api::{PlannedChange, PlannedRepair, Repair};

    use super::*;

    /// Returns the reset of the first of `repairs`, each of which has about `byte_count` bytes.
    fn find_first_reset(repairs: Value, byte_count: usize) -> Result<Vec<usize>, String> {
        let entries: Vec<PlanEntry> = serde_json::from_value(repairs).unwrap();
        let preparations = Vec::from_iter(entries.iter().map(|entry| {
            let change = PlannedChange::Repair(Repair::SetComponent { tag: 0, rows: Vec::new() });
            let description = " ".repeat(byte_count);
            Ok(PlannedRepair { id: 0, object: entry.get_object(), description, change })
        }));
        find_resets(&Vec::from_iter(&entries), &preparations).remove(&0).unwrap()
    }

    #[test]
    fn a_destruction_fails_unless_one_action_can_recreate_its_items() {
        let destroy = json!({"destroy": {"object": "7", "items": ["1", "2"]}});
        let [first, second, other] = [("8", "1"), ("8", "2"), ("9", "2")].map(
            |(object, item)| json!({"recreate": {"object": object, "item": item, "from_snapshot": 1}}),
        );
        assert_eq!(find_first_reset(json!([destroy, first, second, other]), 0), Ok(vec![1, 2]));
        for (repairs, byte_count, expected) in [
            (json!([destroy, first, other]), 0, "one `destroy` for each object"),
            (json!([destroy, destroy, first]), 0, "follows another repair"),
            (json!([destroy, first, second]), MAX_REPAIR_BYTES / 3, "split the `destroy`"),
        ] {
            let actual = find_first_reset(repairs, byte_count).unwrap_err();
            assert!(actual.contains(expected), "{actual}");
        }
    }
}
