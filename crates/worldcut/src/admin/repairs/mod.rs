//! Repair plans: their format, their dry run, their application, and the plan that restores an object.

mod application;
mod dry_run;
mod plan;
mod preparation;
mod restoration;

pub(crate) use plan::{PlanEntry, RepairPlan, Withdrawal};
pub(crate) use preparation::SourceObject;
