//! The game API and every state machine of a worldcut cluster.
//!
//! Nothing here reads a clock, opens a socket or starts a thread. Each role implements
//! [`node::Node`]; the `worldcut` crate drives it with real I/O, and `worldcut-sim` with fake I/O.

pub mod archive;
pub mod audit;
pub mod codec;
pub mod compatibility;
pub mod defect;
pub mod disk;
pub mod ids;
pub mod node;
pub mod origin;
pub mod placement;
pub mod protocol;
pub mod quarantine;
pub mod rows;
pub mod settings;
pub mod topology;

pub mod gateway;

pub mod manager;

// store
pub mod store;

pub mod api;
pub mod server;
pub mod testing;
mod world;
