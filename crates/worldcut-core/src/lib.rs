//! The game API, the world that runs it, and the server and gateway roles.
//!
//! Nothing here reads a clock, opens a socket or starts a thread. Games use only [`api`] and
//! [`testing`], through `worldcut`. The other modules may change in any release.

#![warn(unreachable_pub)]

#[warn(missing_docs)]
pub mod api;
pub mod compatibility;
pub mod gateway;
pub mod server;
#[warn(missing_docs)]
pub mod testing;
#[cfg(test)]
mod tests;
mod world;
