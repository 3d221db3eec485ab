//! Orders the records of one object or item by cause. Their times only decide what no cause does.
//!
//! Within an epoch, a shard's records are in order. Across shards a receipt follows its send, and an item
//! leaves only the object that holds it, which orders the records before and after a migration.

use std::collections::{BTreeMap, BTreeSet};

use worldcut_protocol::ids::{ItemId, ObjectId};
use worldcut_protocol::transfers::{Entry, Key, Movement, Record, RecordId};

/// The search for one epoch's order ends after it has undone this many steps.
const MAX_UNDO_COUNT: usize = 100_000;

/// The holder of each item that has had a record. `None` stands for a message, or a destruction.
type Holders = BTreeMap<ItemId, Option<ObjectId>>;

/// Takes the `entries` of `key` in the order of their ids.
pub(super) fn sort_causally<'a, 'b>(entries: &'a [Entry<'b>], key: Key) -> Vec<&'a Entry<'b>> {
    let (mut sorted, mut holders) = (Vec::with_capacity(entries.len()), Holders::new());
    let mut history = None;
    for epoch in entries.chunk_by(|left, right| left.id.epoch == right.id.epoch) {
        // A restore returns items to earlier holders.
        if history.replace(epoch[0].history) != Some(epoch[0].history) {
            holders.clear();
        }
        // After a gap the known holders may be outdated, and within one they may lack a step.
        let order = merge_shards(epoch, Some(key), &mut holders).or_else(|| {
            holders.clear();
            merge_shards(epoch, Some(key), &mut holders)
        });
        let order = order.or_else(|| merge_shards(epoch, None, &mut holders));
        sorted.extend(order.unwrap_or_else(|| epoch.iter().collect()));
    }
    sorted
}

fn get_sent_id(entry: &Entry) -> Option<RecordId> {
    match entry.record.movement {
        Movement::Send { transfer, .. } => Some(transfer),
        _ => None,
    }
}

/// Lists the items of `record` of which the entries of `key` have each gain and loss by its object.
fn list_tracked_items(record: &Record, key: Option<Key>) -> impl Iterator<Item = ItemId> {
    record.items.iter().copied().filter(move |item| match key {
        Some(Key::Item(id)) => id == *item,
        key => key.is_some(),
    })
}

/// Merges the shards of one `epoch`, and advances `holders`. It backtracks, since an item can return to an
/// object. Returns `None`, with `holders` unchanged, if it finds no order. Without `key` it ignores items.
fn merge_shards<'a, 'b>(
    epoch: &'a [Entry<'b>],
    key: Option<Key>,
    holders: &mut Holders,
) -> Option<Vec<&'a Entry<'b>>> {
    let shards = Vec::from_iter(epoch.chunk_by(|left, right| left.id.shard == right.id.shard));
    let mut positions = vec![0; shards.len()];
    let mut unsent = BTreeSet::from_iter(epoch.iter().filter_map(get_sent_id));
    // Each step has its time and shard index, its entry, and the holders that it has replaced.
    let mut steps = Vec::with_capacity(epoch.len());
    let (mut rejected_choice, mut undo_count) = (None, 0);
    while steps.len() < epoch.len() {
        let is_ready = |Entry { record, .. }: &Entry| {
            let is_sent = match record.movement {
                Movement::Receive { source: Some((id, _)), .. } => !unsent.contains(&id),
                _ => true,
            };
            is_sent
                && list_tracked_items(record, key).filter_map(|it| holders.get(&it)).all(|holder| {
                    match record.movement {
                        Movement::Mint { .. } => false,
                        Movement::Receive { .. } => holder.is_none(),
                        _ => *holder == Some(record.object),
                    }
                })
        };
        let heads = shards.iter().zip(&positions).enumerate();
        let heads = heads.filter_map(|(index, (shard, position))| {
            shard.get(*position).map(|entry| ((entry.record.unix_time_ms, index), entry))
        });
        let next = heads
            .filter(|(choice, entry)| {
                undo_count < MAX_UNDO_COUNT && Some(*choice) > rejected_choice && is_ready(entry)
            })
            .min_by_key(|(choice, _)| *choice);
        if let Some((choice, entry @ Entry { record, .. })) = next {
            let holder = (record.movement.get_sign() > 0).then_some(record.object);
            let items = list_tracked_items(record, key);
            let replaced = Vec::from_iter(items.map(|item| (item, holders.insert(item, holder))));
            get_sent_id(entry).inspect(|id| _ = unsent.remove(id));
            (positions[choice.1], rejected_choice) = (positions[choice.1] + 1, None);
            steps.push((choice, entry, replaced));
        } else {
            let (choice, entry, replaced) = steps.pop()?;
            for (item, holder) in replaced {
                match holder {
                    Some(holder) => holders.insert(item, holder),
                    None => holders.remove(&item),
                };
            }
            unsent.extend(get_sent_id(entry));
            (positions[choice.1], rejected_choice) = (positions[choice.1] - 1, Some(choice));
            undo_count += 1;
        }
    }
    Some(steps.into_iter().map(|(_, entry, _)| entry).collect())
}

#[cfg(test)]
mod tests {
    use worldcut_protocol::ids::{Epoch, ShardId};
    use worldcut_protocol::transfers::{Carrier, Cause};

    use super::*;

    const ITEM: ItemId = ItemId(7);
    const MINT: Movement = Movement::Mint { reason: 0 };

    /// `number` identifies the transfer.
    fn build_transfer(number: u32) -> [Movement; 2] {
        let (transfer, carrier) =
            (RecordId { epoch: 0, shard: ShardId(0), index: number }, Carrier::Credit);
        [
            Movement::Send { transfer, receiver: None, carrier },
            Movement::Receive { source: Some((transfer, ObjectId(0))), carrier },
        ]
    }

    /// Each of `events` has its epoch, shard and object. They are in the order of their causes, and their
    /// times are in the opposite one.
    fn assert_order_is_found(key: Key, events: &[(Epoch, u16, u64, Movement)]) {
        let entries = events.iter().zip(0..).map(|(&(epoch, shard, object, movement), index)| {
            let (handler, cause, note, amounts) = <(_, Cause, _, _)>::default();
            let (object, unix_time_ms) = (ObjectId(object), u64::from(100 - index));
            let items = [ITEM].into_iter().collect();
            let record =
                Record { object, movement, unix_time_ms, handler, cause, note, amounts, items };
            let id = RecordId { epoch, shard: ShardId(shard), index };
            Entry { history: Default::default(), id, record }
        });
        let mut entries = Vec::from_iter(entries);
        entries.sort_by_key(|entry| entry.id);
        let indices = Vec::from_iter(sort_causally(&entries, key).iter().map(|it| it.id.index));
        assert!(indices.len() == events.len() && indices.is_sorted(), "{indices:?}");
    }

    #[test]
    fn a_receipt_follows_its_send_although_its_clock_is_behind() {
        let [send, receipt] = build_transfer(0);
        for key in [Key::Item(ITEM), Key::Item(ItemId(8))] {
            assert_order_is_found(key, &[(5, 1, 1, send), (5, 0, 1, receipt)]);
        }
    }

    #[test]
    fn an_item_leaves_a_migrated_object_after_it_has_arrived() {
        let [send, receipt] = build_transfer(0);
        let events = [(5, 2, 1, MINT), (5, 0, 1, send), (5, 1, 2, receipt)];
        assert_order_is_found(Key::Item(ITEM), &events);
        assert_order_is_found(Key::Object(ObjectId(1)), &events[..2]);
    }

    #[test]
    fn an_item_that_returns_to_a_migrating_object_ends_at_its_last_receiver() {
        let [first, second, third] = [0, 1, 2].map(build_transfer);
        let events = [
            (4, 3, 1, MINT),
            (5, 3, 1, first[0]),
            (5, 2, 2, first[1]),
            (5, 4, 2, second[0]),
            (5, 5, 1, second[1]),
            (5, 1, 1, third[0]),
            (5, 0, 3, third[1]),
        ];
        for range in [0..5, 0..7, 1..7] {
            assert_order_is_found(Key::Item(ITEM), &events[range]);
        }
    }

    #[test]
    fn a_gap_before_an_epoch_does_not_disturb_its_order() {
        let [first, second] = [0, 1].map(build_transfer);
        let events =
            [(1, 0, 9, MINT), (5, 3, 1, first[0]), (5, 2, 2, first[1]), (5, 1, 2, second[0])];
        assert_order_is_found(Key::Item(ITEM), &events);
    }
}
