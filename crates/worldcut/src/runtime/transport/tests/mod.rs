mod access;
mod direct;
pub(super) mod harness;
mod routed;
