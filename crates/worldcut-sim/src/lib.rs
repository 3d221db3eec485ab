//! A deterministic simulator of a worldcut cluster.
