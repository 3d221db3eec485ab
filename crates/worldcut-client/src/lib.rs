//! The worldcut client protocol and Rust SDK.
