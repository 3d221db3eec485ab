//! A multi-server game world engine that saves consistent snapshots many times a second.

pub mod runtime;
