mod direct;
pub mod harness;
mod relayed;
