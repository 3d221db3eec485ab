//! The game API and every state machine of a worldcut cluster.
//!
//! Nothing here reads a clock, opens a socket or starts a thread. Each role implements
//! [`node::Node`]; the `worldcut` crate drives it with real I/O, and `worldcut-sim` with fake I/O.
//!
//! Games use only [`api`] and [`testing`], through `worldcut`. The other modules are public for
//! those two crates, and may change in any release.

#![warn(unreachable_pub)]

#[warn(missing_docs)]
pub mod api;
pub mod archive;
pub mod audit;
mod bulk;
pub mod codec;
mod columns;
pub mod compatibility;
pub mod defect;
pub mod disk;
mod follower;
pub mod gateway;
pub mod ids;
pub mod inventory;
pub mod lineage;
pub mod manager;
pub mod names;
pub mod node;
pub mod origin;
pub mod placement;
pub mod protocol;
pub mod quarantine;
pub mod router;
pub mod rows;
pub mod server;
pub mod settings;
mod small_bytes;
pub mod split;
pub mod store;
#[warn(missing_docs)]
pub mod testing;
mod timeouts;
pub mod topology;
mod varint;
mod world;
