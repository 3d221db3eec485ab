//! What operators and their tools ask of a running cluster.

mod action;
mod check;
mod client;
mod connection;
mod diff;
mod http;
mod ledger;
mod listener;
mod lookup;
mod metrics;
mod overview;
mod placement;
mod polls;
mod reader;
mod records;
mod repairs;
mod reports;
mod shared_request;
mod times;
mod transfers;
mod verify;

pub use client::AdminClient;
pub use diff::{ChangeKind, ObjectChange, ObjectState};
pub(crate) use http::build_router;
pub use ledger::{LedgerLine, RepairedComponent, WorldLedger};
pub(crate) use listener::build_server;
pub(crate) use placement::{require_placement, unwrap_placement};
pub use reader::SnapshotReader;
pub use records::{Assets, ComponentRow, LedgerRecord, MessageRecord, ObjectRecord, Record};
pub(crate) use repairs::{RepairPlan, SourceObject, Withdrawal, set_operator_name};
pub use reports::SnapshotReport;
pub(crate) use times::parse_time;
pub(crate) use transfers::{
    FeedCursor, FeedLine, TransferFeed, TransferQuery, TransferRecord, parse_since,
};
pub(crate) use verify::Recount;
pub use verify::Verification;
