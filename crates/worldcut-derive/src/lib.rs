//! Derive macros for the worldcut game API.
