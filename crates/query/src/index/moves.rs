//! Remembers the traces whose time of failure has lately changed, so that `paging` can list each where it used to be.

use std::collections::VecDeque;
use std::time::UNIX_EPOCH;

use etg_span::TraceId;
use foldhash::HashMap;

/// Beyond so many, the oldest moves are forgotten. A list that was begun before those then says that it may be inexact.
const MOVES_MAX: usize = 32_768;

/// The time by which moves and lists are compared. It is the wall clock's, since a list may go on at another server.
pub fn now_micros() -> u64 {
    UNIX_EPOCH.elapsed().map_or(0, |it| it.as_micros() as u64)
}

#[derive(Default)]
pub struct Moves {
    /// When a trace moved, its ID, and the time of failure that it had until then. Oldest first.
    recent: VecDeque<(u64, TraceId, i64)>,
    forgotten_until_micros: u64,
}

impl Moves {
    pub fn add(&mut self, id: TraceId, failed: i64) {
        if self.recent.len() == MOVES_MAX {
            self.forgotten_until_micros = self.recent.pop_front().map_or(0, |it| it.0);
        }
        self.recent.push_back((now_micros(), id, failed));
    }

    /// Puts the traces that have moved since `micros` into `earlier`, each with the time of failure that it had then.
    /// Returns whether that is all of them.
    pub fn since(&self, micros: u64, earlier: &mut HashMap<TraceId, i64>) -> bool {
        let later = self.recent.iter().rev().take_while(|it| it.0 > micros);
        earlier.extend(later.map(|&(_, id, failed)| (id, failed)));
        self.forgotten_until_micros <= micros
    }
}
