//! The log by itself, and under a real cluster on simulated time.

mod appending;
mod bucket;
mod common;
mod reading;
