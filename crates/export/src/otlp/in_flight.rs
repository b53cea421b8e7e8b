//! Sends batches ahead while the backend accepts them, and hands them on in their order. [Tenants](super::tenants) go another way.
//!
//! Each acceptance lets one more request be in flight, and any other answer leaves only one. So a backend that is
//! slow gets many requests at once, and one that is unwell gets no more than it would from a single sender.
//!
//! A batch that is accepted gives its place and its memory up at once, even if it cannot be handed on yet. So a request that hangs
//! holds the checkpoint back until its timeout, but no later trace, and nor does a slow save of the checkpoint. A pause that the
//! backend asks for begins with that answer, and not only when its batch is handed on.

use std::collections::VecDeque;
use std::pin::pin;
use std::time::Instant;

use bytes::Bytes;
use etg_core::Tenant;
use etg_store::StoreError;
use tokio::task::JoinSet;

use super::client::{Attempt, Client};
use super::outcome::Outcome;
use crate::health::ShareHealth;
use crate::reading::{Batches, Ready};

pub const REQUESTS_MAX: usize = 32;
/// Beyond so many entries, or the memory for batches, new traces wait for the answer to the oldest request.
const ENTRIES_MAX: usize = 4_096;

/// A batch as one request. It has none if it is empty or too large.
pub type Body = Option<Bytes>;

/// A batch, and what has become of it.
pub struct Entry {
    number: usize,
    pub ready: Ready<Body>,
    /// The backend has accepted so many spans, of the batch and of those that were joined with it. It then has no traces left.
    pub accepted_spans: u64,
    /// The latest [`Batch::caught_up_at`](crate::reading::Batch::caught_up_at) of those batches.
    pub caught_up_at: Option<Instant>,
    /// Without one, it is still to be sent.
    pub attempt: Option<Attempt>,
    is_awaited: bool,
    /// An earlier request has failed since this one was sent, so its own failure would be no news.
    is_outdated: bool,
    /// Its request has stalled while the backend has accepted a later one.
    pub is_overtaken: bool,
}

impl Entry {
    fn is_accepted(&self) -> bool {
        self.accepted_spans > 0 || is_accepted(&self.attempt)
    }

    fn is_settled(&self) -> bool {
        self.ready.batch.traces.is_empty()
    }

    fn has_stalled(&self) -> bool {
        self.attempt.as_ref().is_some_and(|it| it.has_stalled)
    }
}

pub fn is_accepted(attempt: &Option<Attempt>) -> bool {
    attempt.as_ref().is_some_and(|it| it.outcome.failure().is_none())
}

pub struct InFlight {
    batches: Batches<Body>,
    entries: VecDeque<Entry>,
    /// How many entries have spans that are not accepted.
    unaccepted: usize,
    /// That of the next batch.
    next_number: usize,
    /// Each ends with the number of its batch.
    requests: JoinSet<(usize, Client, Attempt)>,
    requests_max: usize,
    /// A client that has never connected, and those that have and are idle.
    unused: Client,
    idle: Vec<Client>,
    health: ShareHealth,
    is_within_a_trace: bool,
    /// Why no batch follows the entries, once that is so.
    end: Option<Result<(), StoreError>>,
}

impl InFlight {
    pub fn new(batches: Batches<Body>, unused: Client, health: ShareHealth) -> Self {
        Self {
            batches,
            entries: VecDeque::new(),
            unaccepted: 0,
            next_number: 0,
            requests: JoinSet::new(),
            requests_max: 1,
            unused,
            idle: Vec::new(),
            health,
            is_within_a_trace: false,
            end: None,
        }
    }

    /// The next batch. No body of over `bytes_max` is sent.
    pub async fn next(&mut self, bytes_max: usize) -> Result<Entry, StoreError> {
        loop {
            match self.entries.front() {
                Some(first) if !first.is_awaited => return Ok(self.take_first()),
                Some(_) => {}
                None => _ = self.end.take().transpose()?,
            }
            self.advance(bytes_max).await;
        }
    }

    /// Awaits `work`, and goes on sending meanwhile.
    pub async fn during<T>(&mut self, bytes_max: usize, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        loop {
            tokio::select! {
                biased;
                outcome = &mut work => return outcome,
                () = self.advance(bytes_max) => {}
            }
        }
    }

    /// Takes in one answer, or sends one batch. This is cancel safe.
    async fn advance(&mut self, bytes_max: usize) {
        let has_room = self.unaccepted < self.requests_max
            && self.entries.len() < ENTRIES_MAX
            && self.end.is_none();
        // With nothing in flight, a batch is handed on unsent instead, so that empty ones still move the checkpoint.
        let is_pausing = !self.entries.is_empty() && !self.unused.pause.is_over();
        tokio::select! {
            biased;
            Some(joined) = self.requests.join_next() => {
                self.note_answer(joined.expect("a panic ends the process"));
            }
            () = self.unused.pause.wait(), if is_pausing => {}
            ready = self.batches.next(), if has_room && !is_pausing => match ready {
                Ok(ready) => self.send(ready, bytes_max),
                Err(error) => self.end = Some(Err(error)),
            },
            else => std::future::pending().await,
        }
    }

    /// Joins the entry at this `place` with its neighbours if they have nothing left to send. The last position covers the others.
    fn join_settled(&mut self, place: usize) {
        for later in [place + 1, place].into_iter().filter(|&it| it > 0) {
            if [later - 1, later]
                .iter()
                .all(|&it| self.entries.get(it).is_some_and(Entry::is_settled))
            {
                let earlier = self.entries.remove(later - 1).expect("it was looked at");
                let joined = &mut self.entries[later - 1];
                joined.accepted_spans += earlier.accepted_spans;
                joined.caught_up_at = joined.caught_up_at.or(earlier.caught_up_at);
            }
        }
    }

    /// Whether a batch gets no further until it is handed on.
    pub fn is_held_up(&self) -> bool {
        self.entries.iter().find(|it| !it.is_settled()).is_some_and(|it| !it.is_awaited)
    }

    /// Sends nothing further, and returns whether some batch is still to be handed on.
    pub fn drains(&mut self) -> bool {
        self.end.get_or_insert(Ok(()));
        !self.entries.is_empty()
    }

    fn send(&mut self, mut ready: Ready<Body>, bytes_max: usize) {
        // The pieces of a trace must arrive in order.
        let may_send = !self.is_within_a_trace && self.unused.pause.is_over();
        let (number, body) = (self.next_number, std::mem::take(&mut ready.encoded));
        self.next_number += 1;
        let body = body.filter(|it| may_send && it.len() <= bytes_max);
        let is_awaited = body.is_some();
        if let Some(body) = body {
            let mut client = self.idle.pop().unwrap_or_else(|| self.unused.clone());
            self.requests.spawn(async move {
                let attempt = client.attempt(body, &Tenant::default()).await;
                (number, client, attempt)
            });
        }
        self.is_within_a_trace = ready.batch.ends_within_a_trace();
        self.end = ready.batch.is_last.then_some(Ok(()));
        self.unaccepted += usize::from(!ready.batch.traces.is_empty());
        let (accepted_spans, attempt, is_outdated, is_overtaken) = Default::default();
        self.entries.push_back(Entry {
            number,
            caught_up_at: ready.batch.caught_up_at,
            ready,
            accepted_spans,
            attempt,
            is_awaited,
            is_outdated,
            is_overtaken,
        });
        self.join_settled(self.entries.len() - 1);
    }

    fn note_answer(&mut self, (number, client, attempt): (usize, Client, Attempt)) {
        let place = self.entries.binary_search_by_key(&number, |it| it.number);
        let place = place.expect("an entry stays until it is answered");
        let entry = &mut self.entries[place];
        // The report of a partial success needs the traces.
        if matches!(attempt.outcome, Outcome::Accepted) {
            entry.accepted_spans = entry.ready.free();
        }
        (entry.attempt, entry.is_awaited) = (Some(attempt), false);
        self.idle.push(client);
        if entry.is_accepted() {
            self.unaccepted -= 1;
            self.requests_max =
                REQUESTS_MAX.min(self.requests_max + usize::from(!entry.is_outdated));
            self.health.note_progress();
            self.join_settled(place);
        } else if entry.has_stalled() {
            // The idle connections may lead to the same dead replica.
            self.idle.clear();
        }
    }

    fn take_first(&mut self) -> Entry {
        let mut first = self.entries.pop_front().expect("it was looked at");
        if first.is_accepted() || first.ready.batch.traces.is_empty() {
            return first;
        }
        self.unaccepted -= 1;
        first.is_overtaken = first.has_stalled() && self.entries.iter().any(Entry::is_accepted);
        if first.attempt.is_some() && !first.is_overtaken {
            self.requests_max = 1;
            self.entries.iter_mut().for_each(|entry| entry.is_outdated = true);
            first.attempt.take_if(|_| first.is_outdated);
        }
        first
    }
}
