//! The stored form of the index: immutable [segments](segment), each a handful of sorted [tables](table).

pub mod cache;
pub mod chain;
pub mod extent;
pub mod family;
pub mod merge;
pub mod posting_list;
pub mod recent;
pub mod removals;
pub mod rows;
pub mod segment;
pub mod table;
pub mod tournament;
