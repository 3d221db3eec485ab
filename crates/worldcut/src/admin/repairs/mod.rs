//! Repair plans: their format, their dry run, their application, and the plan that restores an object.

mod application;
mod dry_run;
mod operator_name;
mod plan;
mod preparation;
mod recovery;
mod resets;
mod restoration;

pub(crate) use operator_name::set_operator_name;
pub(crate) use plan::{PlanEntry, RepairPlan, Withdrawal};
pub(crate) use preparation::SourceObject;
