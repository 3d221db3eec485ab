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
mod stores;
mod usage;

pub(crate) use self::forecast::{describe_space_shortage, forecast_zone_loss};
pub(crate) use self::release::may_release_for_space;
pub(crate) use self::store_history::StoreHistory;
pub(crate) use self::stores::ReplicaPlanner;
