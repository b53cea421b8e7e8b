//! Reads an OTLP record that is too long to be held in memory.
//!
//! A Collector's file exporter writes a whole batch as one record, and 8,192 spans of 2 kB are over 16 MiB. Such a
//! record is divided into *pieces*. Each is a valid request of its own, with some of the spans and with their resource and scope around them, byte for
//! byte. Only one piece is in memory at a time, whether it is being indexed or pulled from. Pieces are ranges of a file, so a record of a topic is
//! first copied to a temporary one.
//!
//! # Invariants
//!
//! 1. **A long record takes one position and is a block by itself.** Its index is the one that it would have if it were read whole.
//! 2. **The pieces depend only on the record's bytes**, so any collector finds the same ones.
//! 3. **A piece that is too long by itself has its longest [values cut](etg_otlp::ValueLimits)**, and the traces in it are marked.
//! 4. **A record of over a million spans or 300,000 errors makes several blocks**, each of some pieces and with a position of its own.
//!    That is the exception to the first invariant. The planner [lengthens](etg_core::Distance::in_positions) a reach in lines by those positions.
//! 5. **A record that is skipped marks the traces near it.** So does one of over 1 GiB.

pub mod indexing;
mod json;
pub mod pieces;
mod protobuf;
pub mod spill;
