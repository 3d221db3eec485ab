//! A multi-server game world engine that saves consistent snapshots many times a second.
//!
//! A game registers its types and handlers and calls [`run_cli`], which gives its binary the whole
//! command line. The modules are for tools that drive a cluster themselves.

pub mod admin;
pub mod cli;
pub mod cluster;
pub mod gateway;
pub mod runtime;
pub mod token;

pub use cli::{Cli, run_cli};
pub use worldcut_core::api::*;
pub use worldcut_core::testing;
