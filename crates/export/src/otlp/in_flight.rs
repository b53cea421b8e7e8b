//! Sends batches ahead while the backend accepts them, and hands them on in their order. [Tenants](super::tenants) go another way.
//!
//! Each acceptance lets one more request be in flight, and any other answer leaves only one. So a backend that is
//! slow gets many requests at once, and one that is unwell gets no more than it would from a single sender.
//!
//! A batch that is accepted gives its place up at once, even if an earlier one has no answer yet. So a request that hangs
//! holds the checkpoint back until its timeout, but no later trace. A pause that the backend asks for begins with
//! that answer, and not only when its batch is handed on.

use std::collections::VecDeque;
use std::pin::pin;

use bytes::Bytes;
use etg_core::Tenant;
use etg_store::StoreError;
use tokio::task::JoinSet;

use super::client::{Attempt, Client};
use crate::health::ShareHealth;
use crate::reading::{Batches, Ready};

pub const REQUESTS_MAX: usize = 32;
/// Beyond so many batches, or the memory for batches, new traces wait for the answer to the oldest request.
const ENTRIES_MAX: usize = 4_096;

/// A batch as one request. It has none if it is empty or too large.
pub type Body = Option<Bytes>;

/// A batch, and what has become of it.
pub struct Entry {
    pub ready: Ready<Body>,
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
        is_accepted(&self.attempt)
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
    /// How many batches were handed on, which is the number of the first entry.
    handed_on: usize,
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
            handed_on: 0,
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

    /// Sends nothing further, and returns whether some batch is still to be handed on.
    pub fn drains(&mut self) -> bool {
        self.end.get_or_insert(Ok(()));
        !self.entries.is_empty()
    }

    fn send(&mut self, mut ready: Ready<Body>, bytes_max: usize) {
        // The pieces of a trace must arrive in order.
        let may_send = !self.is_within_a_trace && self.unused.pause.is_over();
        let (number, body) =
            (self.handed_on + self.entries.len(), std::mem::take(&mut ready.encoded));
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
        let (attempt, is_outdated, is_overtaken) = Default::default();
        self.entries.push_back(Entry { ready, attempt, is_awaited, is_outdated, is_overtaken });
    }

    fn note_answer(&mut self, (number, client, attempt): (usize, Client, Attempt)) {
        let entry = &mut self.entries[number - self.handed_on];
        (entry.attempt, entry.is_awaited) = (Some(attempt), false);
        self.idle.push(client);
        if entry.is_accepted() {
            self.unaccepted -= 1;
            self.requests_max =
                REQUESTS_MAX.min(self.requests_max + usize::from(!entry.is_outdated));
            self.health.note_progress();
        } else if entry.has_stalled() {
            // The idle connections may lead to the same dead replica.
            self.idle.clear();
        }
    }

    fn take_first(&mut self) -> Entry {
        let mut first = self.entries.pop_front().expect("it was looked at");
        self.handed_on += 1;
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
