//! The assembler: from a plan to one of its parts.
//!
//! With a reach in time, that is a step of the `table` of traces. With a reach in lines, `window_rule` makes each
//! part by itself, and `pull` tells the collectors what it wants. Both get their spans through `fetch`, and put what
//! is too large for memory in order with the `sorter`. All of it works in bounded memory, so a part can be of any
//! size, whatever IDs producers choose. Both keep `large_contexts` once, in an `arena`.

mod fetch;
mod guesses;
mod helpers;
mod judging;
mod large_contexts;
mod limits;
mod node;
mod plan_log;
mod pull;
mod queues;
mod seen;
mod sorter;
mod stages;
mod table;
mod tenants;
mod times;
mod triggers;
mod waiting_replies;
mod window_rule;
mod work;

pub use guesses::Guesses;
pub use helpers::Helpers;
pub use limits::{
    AssemblerLimits, BUDGET_BYTES_PER_GAINED_STREAM, STREAM_RESERVE_BYTES, STREAMS_INCLUDED,
    leave_room_for_partitions,
};
pub use node::Assembler;
pub use stages::Stages;
pub use table::saved_in_parts;
pub use work::Work;

/// The planner and the probes share the thread, so long loops let them in every few milliseconds.
async fn yield_now_and_then(steps: &mut usize) {
    const STEPS_BETWEEN_YIELDS: usize = 4096;
    *steps += 1;
    if *steps >= STEPS_BETWEEN_YIELDS {
        *steps = 0;
        tokio::task::yield_now().await;
    }
}
