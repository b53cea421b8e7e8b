//! What the planner asks of its driver, and what the driver tells it.

use std::sync::Arc;
use std::time::Instant;

use etg_core::{
    Availability, BlockEntry, Capacity, IndexOutcome, IndexRequest, PartSummary, Plan,
    ReceiverReport, Settings, Tallies, WindowId,
};
use etg_stream::{Interval, LogicalTime, StreamEnd, StreamId};
use serde::{Deserialize, Serialize};

use super::copy_lag::Copies;

/// Something for the driver to do. Any number of actions may be under way at once.
#[derive(Debug)]
pub enum Action {
    /// Find out where the streams end, and answer with [`Event::Ends`].
    QueryEnds {
        /// The streams that have not ended.
        streams: Vec<StreamId>,
        /// How many streams are known. If the source has more by now, their ends are wanted too.
        known: usize,
    },
    /// Have one block indexed from the start of each interval, and answer each request with
    /// [`Event::Indexed`].
    Index(Vec<IndexRequest>),
    /// Store this plan with these blocks unless its window has a plan, and answer with
    /// [`Event::PlanCreated`]. If the window has one, the planner must be dropped.
    CreatePlan(Arc<Plan>, Vec<BlockEntry>),
    /// Have all parts of this window written, and answer with [`Event::WindowFinished`].
    Assemble {
        /// The window's plan, which is in the store.
        plan: Arc<Plan>,
        /// Another planner has made it, so some of its parts may exist already.
        is_adopted: bool,
    },
    /// The streams have ended and every part is written. Record that, and drop the planner.
    Finish {
        /// The last window.
        last: WindowId,
        /// The summaries that are in no plan.
        part_summaries: Vec<PartSummary>,
    },
}

/// Something that has happened.
#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "events are handled at once, and never stored")]
pub enum Event {
    /// The answer to [`Action::QueryEnds`]. Each end was read after that action was issued, and so
    /// were the receivers' reports, of which there is one for each process.
    Ends(Vec<(StreamId, StreamEnd)>, Vec<ReceiverReport>),
    /// Precedes [`Event::Ends`], if the planner [watches](super::Planner::watch_streams) the streams.
    Watched {
        /// This is about the time from the last cut until then.
        until: Instant,
        /// What collectors have seen in the [gap](super::Planner::gap_in_cuts). It is steady if there was none.
        availability: Availability,
    },
    /// Precedes [`Event::Ends`], if the streams are files and the reach is in time.
    Compared(Copies),
    /// The answer to the [`IndexRequest`] for this interval.
    Indexed(Interval, IndexOutcome),
    /// The latest estimate of what all collectors together can keep.
    Capacity(Capacity),
    /// The answer to [`Action::CreatePlan`].
    PlanCreated {
        /// The size of the stored object.
        bytes: u64,
    },
    /// The answer to [`Action::Assemble`].
    WindowFinished(WindowId, Vec<PartSummary>),
    /// How the open ends were answered in the traces that a part has released.
    Tallied(Tallies),
    /// The newest entry in the store's log of settings. A planner that resumes must be told of it
    /// before it is polled, even if the plans have that revision already.
    Settings {
        /// The entry's number.
        revision: u64,
        /// What it requests.
        settings: Settings,
    },
    /// The records of earlier windows than this need no longer count: retention has deleted their traces, or
    /// they are over a day old.
    Expired(WindowId),
    /// The records that earlier windows than this have made of sampled traces need no longer count.
    SampledExpired(WindowId),
    /// The store's disk has no room to keep the records of earlier windows than this for longer than their traces.
    RecordsUnaffordable(WindowId),
    /// An operator has accepted a gap that [unpins](etg_core::Gap::unpins_log) the log of requests at this time.
    LogUnpinned(LogicalTime),
    /// Old segments of the log of requests could not be deleted.
    TrimmingFailed,
    /// A task is still under way, and this is what it is waiting for.
    Delayed(Task, Failure),
    /// [`Action::QueryEnds`] is still under way, and a stream has failed every collector that answers. A slow
    /// answer is not that, and nor is a change of the stream's leader.
    SourceFailed,
}

/// What the planner can be waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Task {
    /// The streams' ends.
    QueryEnds,
    /// A block of this stream.
    Index(StreamId),
    /// The store, to take a plan.
    CreatePlan,
    /// The parts of this window.
    Assemble(WindowId),
}

/// A task that is under way.
#[derive(Clone, Debug)]
pub struct Wait {
    /// Which.
    pub task: Task,
    /// Since when it has made no progress.
    pub since: Instant,
    /// What it was last found to be waiting for, if anything was found.
    pub failure: Option<Failure>,
}

/// Why a task is delayed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failure {
    /// What is to blame. Programs go by this alone.
    pub cause: Cause,
    /// The details, for people.
    pub reason: String,
}

/// What is to blame for a delay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    /// Collectors answer, but the files or the brokers fail or are slow.
    Source,
    /// A producer's open transaction hides records that have already entered a partition.
    OpenTransaction,
    /// No collector answers.
    Collectors,
    /// The store fails.
    Store,
    /// No assembler answers, or none can write the part for a reason of its own.
    Assemblers,
}

/// Why the open windows leave no room for another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Backpressure {
    /// As many are open as the assemblers may have.
    Windows,
    /// They list or own as much as the collectors can keep.
    Caches,
    /// The slowest shard is behind, so it gets fewer and larger windows.
    Spacing,
    /// A record with very many errors has a window to itself.
    Giant,
}
