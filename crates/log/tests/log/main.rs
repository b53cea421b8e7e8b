//! The log by itself. The simulator runs it under a real cluster.

mod appending;
mod bucket;
mod calls;
mod common;
mod indexes;
mod overlap;
mod pace;
mod reading;
mod slots;
mod slow_bucket;
