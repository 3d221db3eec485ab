//! What every role of a worldcut cluster shares: ids, messages, placement and the archive format.
//!
//! Nothing here reads a clock, opens a socket or starts a thread. Each role implements
//! [`node::Node`]; the `worldcut` crate drives it with real I/O, and `worldcut-sim` with fake I/O.
//! Games use this crate only through `worldcut`, and it may change in any release.

#![warn(unreachable_pub)]

pub mod archive;
pub mod audit;
pub mod bulk;
pub mod capacity;
pub mod codec;
pub mod columns;
pub mod defect;
pub mod departure;
pub mod disk;
pub mod envelope;
pub mod failure_domains;
pub mod follower;
pub mod ids;
pub mod inventory;
pub mod lineage;
pub mod migration;
pub mod names;
pub mod node;
pub mod origin;
pub mod patch;
pub mod placement;
pub mod protocol;
pub mod quarantine;
pub mod replicas;
pub mod rollbacks;
pub mod router;
pub mod rows;
pub mod settings;
pub mod small_bytes;
pub mod split;
pub mod timeouts;
pub mod topology;
pub mod transfers;
pub mod varint;
