//! `snapshot verify`: an exact recount from the stored bytes, and a comparison of the replicas.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::Result;
use serde::Serialize;
use tokio::task::spawn_blocking;
use worldcut_protocol::archive::{ShardImage, Tail};
use worldcut_protocol::audit::{Audit, Totals};
use worldcut_protocol::codec;
use worldcut_protocol::ids::{Currency, Epoch, NodeId, ShardId};
use worldcut_protocol::placement::ReplicaGroup;
use worldcut_protocol::protocol::admin::ClusterState;
use worldcut_protocol::rows::{Envelope, Holding, visit_row_holdings};

use super::SnapshotReader;

/// How long, in all, a running store is waited for: a replica outside the quorum may lag.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(10);

/// The result of `snapshot verify`.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Verification {
    /// The snapshot's id.
    pub id: Epoch,
    /// There are no `violations`.
    pub valid: bool,
    /// The number of objects in the world.
    pub object_count: usize,
    /// The number of unique items in the world.
    pub item_count: usize,
    /// The gold in all objects and in-flight messages.
    pub gold_supply: i128,
    /// The number of messages that were in flight at the cut.
    pub in_flight_count: i64,
    /// The number of shards in the world.
    pub shard_count: usize,
    /// The replicas that were read whole and are equal to the others of their shard.
    pub intact_replica_count: usize,
    /// Descriptions of the checks that failed.
    pub violations: Vec<String>,
    /// Replicas that could not be checked, because their store is down or still copying, and
    /// those that a blocked cluster lacks.
    pub warnings: Vec<String>,
}

/// What some shards hold.
#[derive(Default)]
pub(crate) struct Recount {
    audit: Audit,
    object_ids: Vec<u64>,
    item_ids: Vec<u64>,
    pub intact_replica_count: usize,
    unavailable_replicas: Vec<(NodeId, ShardId)>,
    /// Describes each shard that has an intact replica, but fewer than a quorum.
    replica_shortages: Vec<String>,
    violations: Vec<String>,
}

/// For each store, how much longer it is waited for.
type StoreTimeouts = Mutex<BTreeMap<NodeId, Duration>>;

impl SnapshotReader {
    /// Reads every replica, and checks that each object and item exists once, that the totals match
    /// the ledger, and that every unapplied message is stored.
    pub async fn verify(&self) -> Result<Verification> {
        let nodes = self.admin.get_status().await?.nodes;
        let is_up = |store: &NodeId| nodes.get(store).is_some_and(|node| node.is_up);
        let timeouts = nodes.keys().copied().filter(is_up).map(|store| (store, CATCH_UP_TIMEOUT));
        let timeouts = Arc::new(Mutex::new(timeouts.collect()));

        let mut total = Recount::default();
        let check_shard = |reader: Self, shard| reader.check_shard(shard, Arc::clone(&timeouts));
        let add_shard = |recount| {
            total.add_recount(recount);
            Ok(())
        };
        self.map_shards(check_shard, add_shard).await?;
        let (mut final_nodes, mut is_blocked) = (BTreeMap::new(), false);
        if !total.unavailable_replicas.is_empty() {
            // The replicas of a snapshot that has expired meanwhile are not at fault.
            self.admin.open_snapshot(Some(self.get_snapshot().id)).await?;
            let status = self.admin.get_status().await?;
            is_blocked = matches!(status.state, ClusterState::Blocked { .. });
            final_nodes = status.nodes;
        }
        let is_copying = |store: &NodeId| {
            let [before, after] = [&nodes, &final_nodes]
                .map(|nodes| Some(nodes.get(store)?.store.as_ref()?.repaired_bytes));
            after.unwrap_or(0) > before.unwrap_or(0)
        };

        let mut shards_by_store = BTreeMap::<_, Vec<_>>::new();
        for (store, shard) in total.unavailable_replicas.drain(..) {
            shards_by_store.entry(store).or_default().push(shard);
        }
        let (mut warnings, mut shortages) =
            (Vec::new(), std::mem::take(&mut total.replica_shortages));
        for (store, shards) in shards_by_store {
            let shards = format!("{} shards, the first being {}", shards.len(), shards[0]);
            match is_up(&store) {
                _ if is_copying(&store) => {
                    warnings.push(format!("{store} is still copying {shards}"))
                }
                true => shortages.push(format!("{store} has no intact replica of {shards}")),
                false => warnings.push(format!("{store} is down and holds {shards}")),
            }
        }
        // A blocked cluster cannot replace replicas, and `snapshot restore` needs only one.
        if is_blocked { &mut warnings } else { &mut total.violations }.extend(shortages);
        let (id, shard_count) = (self.get_snapshot().id, self.placement.shards.len());
        Ok(Verification { warnings, ..total.build_verification(id, shard_count) })
    }

    /// Starts again if a replica is missing because the shard's group has changed meanwhile.
    async fn check_shard(self, shard: ShardId, timeouts: Arc<StoreTimeouts>) -> Result<Recount> {
        let mut group = self.placement.get_group(shard).clone();
        loop {
            let recount = self.check_replicas(shard, &group, &timeouts).await?;
            if recount.unavailable_replicas.is_empty() {
                return Ok(recount);
            }
            match self.admin.get_status().await?.placement {
                Some(placement) if *placement.get_group(shard) != group => {
                    group = placement.get_group(shard).clone();
                }
                _ => return Ok(recount),
            }
        }
    }

    async fn check_replicas(
        &self,
        shard: ShardId,
        group: &ReplicaGroup,
        timeouts: &StoreTimeouts,
    ) -> Result<Recount> {
        let mut recount = Recount::default();
        let mut first: Option<(NodeId, ShardImage)> = None;
        for store in group.list_holders() {
            let is_retiring = group.retiring.contains(&store);
            let timeout = timeouts.lock().unwrap().get(&store).copied().filter(|_| !is_retiring);
            let start = Instant::now();
            match (self.fetch_shard(shard, vec![store], timeout.unwrap_or_default()).await?, &first)
            {
                (None, _) if is_retiring => {}
                (None, _) => {
                    let mut timeouts = timeouts.lock().unwrap();
                    let timeout = timeouts.entry(store).or_default();
                    *timeout = timeout.saturating_sub(start.elapsed());
                    recount.unavailable_replicas.push((store, shard));
                }
                (Some(image), Some((other, expected))) if image != *expected => {
                    recount
                        .violations
                        .push(format!("shard {shard} differs on {other} and {store}"));
                }
                (Some(image), _) => {
                    recount.intact_replica_count += 1;
                    first.get_or_insert((store, image));
                }
            }
        }
        let (count, quorum) = (recount.intact_replica_count, group.get_quorum());
        if count < quorum {
            let violation = format!("shard {shard} has {count} intact replicas; expected {quorum}");
            match count {
                0 => recount.violations.push(violation),
                _ => recount.replica_shortages.push(violation),
            }
        }
        let Some((_, image)) = first else { return Ok(recount) };
        spawn_blocking(move || recount.add_image(shard, &image).map(|()| recount)).await?
    }
}

impl Recount {
    pub(crate) fn add_image(&mut self, shard: ShardId, image: &ShardImage) -> Result<()> {
        let mut held = Totals::default();
        for ((object, key), value) in &image.rows {
            visit_row_holdings(*object, *key, value, &mut |holding| {
                held.add_holding(holding);
                self.add_id(holding);
            })?;
        }
        for message in &image.tail.in_flight {
            codec::decode::<Envelope>(message)?.visit_holdings(&mut |held| self.add_id(held))?;
        }
        if held != image.tail.held {
            let recorded = &image.tail.held;
            self.violations.push(format!("shard {shard} holds {held:?} but records {recorded:?}"));
        }
        Ok(Tail { held, ..image.tail.clone() }.add_to_audit(&mut self.audit)?)
    }

    fn add_id(&mut self, holding: Holding) {
        match holding {
            Holding::Object(id) => self.object_ids.push(id.0),
            Holding::Item(id) => self.item_ids.push(id.0),
            Holding::Amount(..) => {}
        }
    }

    pub(crate) fn add_recount(&mut self, other: Self) {
        self.audit.add_audit(&other.audit);
        self.object_ids.extend(other.object_ids);
        self.item_ids.extend(other.item_ids);
        self.intact_replica_count += other.intact_replica_count;
        self.unavailable_replicas.extend(other.unavailable_replicas);
        self.replica_shortages.extend(other.replica_shortages);
        self.violations.extend(other.violations);
    }

    /// Concludes the recount of every shard of snapshot `id`.
    pub(crate) fn build_verification(mut self, id: Epoch, shard_count: usize) -> Verification {
        self.check_world(shard_count);
        Verification {
            id,
            valid: self.violations.is_empty(),
            object_count: self.object_ids.len(),
            item_count: self.item_ids.len(),
            gold_supply: self.audit.actual.get_amount(Currency::GOLD),
            in_flight_count: self.audit.in_flight.count,
            shard_count,
            intact_replica_count: self.intact_replica_count,
            violations: self.violations,
            warnings: Vec::new(),
        }
    }

    /// Checks the laws that hold only for the sum of all shards.
    fn check_world(&mut self, shard_count: usize) {
        self.violations.extend(self.audit.check(shard_count).err());
        for (name, ids) in [("object", &mut self.object_ids), ("item", &mut self.item_ids)] {
            ids.sort_unstable();
            if let Some([id, _]) = ids.array_windows().find(|[first, second]| first == second) {
                self.violations.push(format!("{name} {id} exists more than once"));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use worldcut_protocol::audit::{Ledger, Tally};
    use worldcut_protocol::ids::{ItemId, ObjectId};
    use worldcut_protocol::rows::{RowKey, tag};

    use super::*;

    /// Returns a balanced shard with one object that holds one item.
    fn build_image(object: u64, item: u64) -> ShardImage {
        let keys = [RowKey::META, RowKey::new(tag::ITEM, item)];
        let rows = keys.map(|key| ((ObjectId(object), key), Vec::new())).into();
        let mut image = ShardImage { rows, ..ShardImage::default() };
        let mut ledger = Ledger::default();
        ledger.record_mint(Holding::Object(ObjectId(object)), 0);
        ledger.record_mint(Holding::Item(ItemId(item)), 0);
        image.tail.held = ledger.net.clone();
        image.tail.summary.ledger = ledger.into();
        image
    }

    fn list_violations(second_image: ShardImage) -> String {
        let mut recount = Recount::default();
        recount.add_image(ShardId(0), &build_image(1, 10)).unwrap();
        recount.add_image(ShardId(1), &second_image).unwrap();
        recount.check_world(2);
        recount.violations.join("; ")
    }

    #[test]
    fn a_duplicate_is_found_even_if_the_ledger_agrees_with_it() {
        assert_eq!(list_violations(build_image(2, 20)), "");
        assert_eq!(list_violations(build_image(1, 20)), "object 1 exists more than once");
        assert_eq!(list_violations(build_image(2, 10)), "item 10 exists more than once");
    }

    #[test]
    fn a_missing_row_or_message_is_found() {
        let mut image = build_image(2, 20);
        image.rows.pop_last();
        assert!(list_violations(image).contains("audit of items failed"));

        let mut image = build_image(2, 20);
        image.tail.summary.outstanding = Tally::from_bytes(b"sent and never applied");
        assert!(list_violations(image).contains("audit of in-flight messages failed"));
    }
}
