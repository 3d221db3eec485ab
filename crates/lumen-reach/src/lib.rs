//! The worldcut reference game, its benchmark and its history checker.
