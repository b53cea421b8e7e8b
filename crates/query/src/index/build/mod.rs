//! Turns pages of the store into rows and search terms. Many threads do this at once, each on a page of its own.

pub mod chunk;
pub mod common;
pub mod gathered;
mod keeping;
mod names;
pub mod page;
mod postings;
mod workload;
