//! What operators and their tools ask of a running cluster.

mod client;
mod connection;
mod http;
mod metrics;
mod overview;
mod reader;
mod records;
mod reports;
mod verify;

pub use client::AdminClient;
pub(crate) use http::build_router;
pub use reader::SnapshotReader;
pub use records::{Assets, ComponentRow, LedgerRecord, MessageRecord, ObjectRecord, Record};
pub use reports::SnapshotReport;
pub use verify::Verification;
