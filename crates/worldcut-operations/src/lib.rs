//! The decisions that operate a cluster. Like the roles, they use no clock, socket, thread or file,
//! so the command line and the simulator run the same code.

pub mod supervisor;
