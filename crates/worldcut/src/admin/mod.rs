//! What operators and their tools ask of a running cluster.

mod client;
mod connection;
mod reader;
mod records;
mod reports;
mod verify;

pub use client::AdminClient;
pub use reader::SnapshotReader;
pub use records::{Assets, ComponentRow, LedgerRecord, MessageRecord, ObjectRecord, Record};
pub use reports::SnapshotReport;
pub use verify::Verification;
