//! The assembler: from a plan to one of its parts.
//!
//! `part` applies the window rule to span lines. For OTLP, `otlp_part` chooses the traces to look at,
//! and `examine` decides which of them are over. `pull` gets the spans from the collectors, and `sorter`
//! puts them in order. Each works in bounded memory, so a part can be of any size, whatever IDs producers choose.
//! `search` tells `pull` which of the old blocks in a long lookback are worth asking about.

mod arrivals;
mod examine;
mod node;
mod otlp_part;
mod part;
mod pull;
mod search;
mod sorter;

pub use self::node::Assembler;
