//! The worldcut reference game, its benchmark and its history checker.

pub mod bench;
pub mod game;
pub mod workload;
