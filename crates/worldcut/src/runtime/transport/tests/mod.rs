mod access;
mod direct;
pub mod harness;
mod routed;
