//! Places replicas and shards from measured sizes plus the moves that are under way. Disk space and
//! memory are hard limits (`journal/decisions/capacity-planning.md`).

mod disk_scores;
mod forecast;
pub(crate) mod layout;
mod rebalance;
mod release;
mod repair;
mod repair_plans;
pub(crate) mod shards;
mod splits;
mod store_history;
mod store_lateness;
mod stored_sizes;
mod stores;
mod usage;

pub(crate) use self::forecast::{describe_space_shortage, forecast_zone_loss, is_replica_missing};
pub(crate) use self::release::may_release_for_space;
pub(crate) use self::store_history::StoreHistory;
pub(crate) use self::stored_sizes::{list_stored_sizes, plan_stored_sizes};
pub(crate) use self::stores::ReplicaPlanner;
