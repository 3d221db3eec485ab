//! Random seeds and directed scenarios on the simulated cluster.

mod backlogs;
mod budgets;
mod bulk;
mod cuts;
mod defects;
mod disk_rates;
mod histories;
mod lost_chains;
mod managers;
mod origins;
mod outages;
mod partitions;
mod quarantines;
mod reads;
mod regressions;
mod reports;
mod rounds;
mod routers;
mod rules;
mod scheduling;
mod seeds;
mod siblings;
mod slowness;
mod splits;
mod starvation;
mod support;
