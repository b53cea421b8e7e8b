//! Holding traces: what one window hands on to the next.
//!
//! Real SDKs export a span only after it has ended, so no fixed reach covers a callee that runs on
//! after a timeout, or a job that waits in a queue. With OTLP, the window that owns a trace's first
//! error therefore outputs the trace only if it seems to be over. Otherwise the trace is **held**:
//! the window's part lists it as a [`CarriedTrace`], and the next window takes that list over. The
//! trace is output by the first window in which either of these is true:
//!
//! - No span of it has entered for a reach, and it has no open end (see the crate `etg-hold`).
//! - The hold has passed since its first error entered, or all streams have ended.
//!
//! A window that is [postponed](crate::Plan::is_postponed) during a backlog does not count: it decides
//! nothing, and hands the list on as it is.
//!
//! # Invariants
//!
//! 1. A window's parts are a function of its plan, the streams, and the lists in the parts of the
//!    window before. By induction, they are still a function of the plans and the streams alone.
//! 2. A window that may hold traces is finished before the next one is planned. So the planner knows
//!    when a held trace falls due, even on silent streams, and an assembler never waits for another.
//! 3. While a trace is held, every window reads all of the lookback of the one that first held it.
//!    The list therefore needs no spans: those are pulled again when the trace is looked at. It also
//!    means that the trace's error stays in the lookback range, so no window takes it for a new one.
//! 4. The same goes for a trace that was output, until all spans that its window could see are owned.
//!    Otherwise an error among them would start a second trace if the hold is longer than the lookback.

use serde::{Deserialize, Serialize};

use crate::{LogicalTime, TraceId};

/// The settings for holding traces.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold {
    /// A trace is held for no longer than this after its first error entered. Anything up to the
    /// reach means that none is held.
    pub millis: u64,
    /// Peers that never send a span into their caller's trace, and so are never awaited. Sorted.
    pub silent_peers: Vec<String>,
}

/// A trace of which the next window must know more than its error spans tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CarriedTrace {
    /// Its ID, which has 32 digits.
    pub id: TraceId,
    /// What must be known.
    pub state: Carried,
}

/// Why a trace is handed on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Carried {
    /// It is not output yet.
    Held {
        /// When its first error had entered.
        first_error: LogicalTime,
        /// It needs no attention before this time, unless a span of it enters.
        due: LogicalTime,
        /// The [`Plan::looks_back_from`](crate::Plan::looks_back_from) of the window that first held it.
        reads_from: LogicalTime,
    },
    /// It was output with spans that no window has owned yet, and that entered more than the lookback
    /// after its first error. The window that owns them must still see that error.
    Released {
        /// When the last of those spans had entered.
        last_entry: LogicalTime,
        /// As for [`Self::Held`].
        reads_from: LogicalTime,
    },
    /// It was output, and has grown too large to be pulled again whenever a late span of it enters,
    /// as happens when a trace ID leaks into unrelated requests.
    TooLarge,
}

impl CarriedTrace {
    /// The size of the encoding.
    pub const BYTES: usize = 6 * size_of::<u64>();

    /// The encoding that parts use.
    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        let (high, low) = ((self.id.value() >> 64) as u64, self.id.value() as u64);
        let words = match self.state {
            Carried::Held { first_error, due, reads_from } => {
                [high, low, 0, first_error.0, due.0, reads_from.0]
            }
            Carried::TooLarge => [high, low, 1, 0, 0, 0],
            Carried::Released { last_entry, reads_from } => {
                [high, low, 2, 0, last_entry.0, reads_from.0]
            }
        };
        words.map(u64::to_le_bytes).as_flattened().try_into().expect("six words")
    }

    /// The inverse of [`Self::to_bytes`].
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (words, []) = bytes.as_chunks() else { return None };
        let words: [[u8; 8]; 6] = words.try_into().ok()?;
        let [high, low, kind, times @ ..] = words.map(u64::from_le_bytes);
        let [first_error, due, reads_from] = times.map(LogicalTime);
        let id = TraceId::of_otlp((u128::from(high) << 64 | u128::from(low)).to_be_bytes())?;
        match kind {
            0 => Some(Self { id, state: Carried::Held { first_error, due, reads_from } }),
            1 => Some(Self { id, state: Carried::TooLarge }),
            2 => Some(Self { id, state: Carried::Released { last_entry: due, reads_from } }),
            _ => None,
        }
    }
}

/// What the planner needs to know about a list of [`CarriedTrace`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CarriedSummary {
    /// The length of the list.
    pub traces: u64,
    /// How many of them are held.
    pub held: u64,
    /// The earliest time at which a held trace is due.
    pub next_due: Option<LogicalTime>,
    /// The next window must read all that entered from this time on.
    pub reads_from: Option<LogicalTime>,
}

impl CarriedSummary {
    /// The summary of a list of one.
    pub fn of(state: Carried) -> Self {
        match state {
            Carried::Held { due, reads_from, .. } => {
                Self { traces: 1, held: 1, next_due: Some(due), reads_from: Some(reads_from) }
            }
            Carried::Released { reads_from, .. } => {
                Self { traces: 1, reads_from: Some(reads_from), ..Self::default() }
            }
            Carried::TooLarge => Self { traces: 1, ..Self::default() },
        }
    }

    /// The summary of both lists together.
    pub fn and(self, more: Self) -> Self {
        Self {
            traces: self.traces.saturating_add(more.traces),
            held: self.held.saturating_add(more.held),
            next_due: self.next_due.into_iter().chain(more.next_due).min(),
            reads_from: self.reads_from.into_iter().chain(more.reads_from).min(),
        }
    }

    /// Whether the list is empty.
    pub fn is_empty(&self) -> bool {
        self.traces == 0
    }
}
