//! The reference game, written on the engine's public API only.

pub mod actions;
