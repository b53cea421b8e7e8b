//! Remembers the traces whose time of failure has lately changed, so that `paging` can list each where it used to be.

use std::collections::VecDeque;
use std::time::UNIX_EPOCH;

use etg_span::TraceId;
use etg_store::Checkpoint;
use foldhash::HashMap;

/// Beyond so many, the oldest moves are forgotten. A list that was begun before those then says that it may be inexact.
const MOVES_MAX: usize = 32_768;

/// The time by which moves and lists are compared. It is the wall clock's, since a list may go on at another server.
pub fn now_micros() -> u64 {
    UNIX_EPOCH.elapsed().map_or(0, |it| it.as_micros() as u64)
}

/// A trace whose time of failure changes.
#[derive(Clone, Copy)]
pub struct Move {
    pub id: TraceId,
    /// That time until then.
    pub failed: i64,
    /// If a snapshot was replaced: where the stretch of the output ends that has done so. Every server makes that move there.
    pub replaced_at: Option<Checkpoint>,
}

#[derive(Default)]
pub struct Moves {
    /// Each with when it was made, oldest first.
    recent: VecDeque<(u64, Move)>,
    forgotten_until_micros: u64,
}

impl Moves {
    pub fn add(&mut self, new: Move) {
        if self.recent.len() == MOVES_MAX {
            self.forgotten_until_micros = self.recent.pop_front().map_or(0, |it| it.0);
        }
        self.recent.push_back((now_micros(), new));
    }

    /// Puts the traces that have moved since `micros` into `earlier`, each with the time of failure that it had then.
    /// Returns whether that is all of them.
    pub fn since(&self, micros: u64, earlier: &mut HashMap<TraceId, i64>) -> bool {
        let later = self.recent.iter().rev().take_while(|it| it.0 > micros);
        earlier.extend(later.map(|(_, it)| (it.id, it.failed)));
        self.forgotten_until_micros <= micros
    }

    /// The same for those whose snapshots were replaced beyond this checkpoint, as far as they are remembered.
    pub fn replaced_beyond(&self, seen: Checkpoint, earlier: &mut HashMap<TraceId, i64>) {
        let later = self.recent.iter().rev().filter(|it| it.1.replaced_at > Some(seen));
        earlier.extend(later.map(|(_, it)| (it.id, it.failed)));
    }
}
