//! Drives the `worldcut` binary as an operator does: real processes, sockets and disks.

mod http;
mod lifecycle;
mod membership;
mod snapshots;
mod support;
