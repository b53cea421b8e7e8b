//! Sends batches ahead while the backend accepts them, and hands them on in their order.
//!
//! Each acceptance lets one more request be in flight, and any other answer leaves only one. So a backend that is
//! slow gets many requests at once, and one that is unwell gets no more than it would from a single sender.

use std::collections::VecDeque;

use bytes::Bytes;
use etg_store::StoreError;
use tokio::task::JoinHandle;

use super::client::Client;
use super::outcome::Outcome;
use crate::reading::{Batches, Ready};

const REQUESTS_MAX: usize = 32;

/// A batch as one request, unless it is empty or too large for that.
pub type Body = Option<Bytes>;

struct Entry {
    ready: Ready<Body>,
    attempt: Option<JoinHandle<(Client, Outcome)>>,
    /// An earlier request has failed since this one was sent, so its own failure would be no news.
    is_outdated: bool,
}

pub struct InFlight {
    batches: Batches<Body>,
    entries: VecDeque<Entry>,
    requests_max: usize,
    /// A client that has never connected, and those that have and are idle.
    unused: Client,
    idle: Vec<Client>,
    is_within_a_trace: bool,
    /// Why no batch follows the entries, once that is so.
    end: Option<Result<(), StoreError>>,
}

impl InFlight {
    pub fn new(batches: Batches<Body>, unused: Client) -> Self {
        let (entries, idle, is_within_a_trace, end) = Default::default();
        Self { batches, entries, requests_max: 1, unused, idle, is_within_a_trace, end }
    }

    /// The next batch, and what the backend has answered if it was sent. No body of over `bytes_max` is.
    pub async fn next(
        &mut self,
        bytes_max: usize,
    ) -> Result<(Ready<Body>, Option<Outcome>), StoreError> {
        loop {
            let has_room = self.entries.len() < self.requests_max && self.end.is_none();
            if self.entries.is_empty() {
                self.end.take().transpose()?;
            }
            tokio::select! {
                biased;
                answer = first_answer(&mut self.entries) => return Ok(self.take_first(answer)),
                ready = self.batches.next(), if has_room => match ready {
                    Ok(ready) => self.send(ready, bytes_max),
                    Err(error) => self.end = Some(Err(error)),
                },
            }
        }
    }

    /// Sends nothing further, and returns whether some batch is still to be handed on.
    pub fn drains(&mut self) -> bool {
        self.end.get_or_insert(Ok(()));
        !self.entries.is_empty()
    }

    fn send(&mut self, mut ready: Ready<Body>, bytes_max: usize) {
        // The pieces of a trace must arrive in order.
        let body =
            ready.encoded.take().filter(|it| it.len() <= bytes_max && !self.is_within_a_trace);
        let attempt = body.map(|body| {
            let mut client = self.idle.pop().unwrap_or_else(|| self.unused.clone());
            tokio::spawn(async move {
                let outcome = client.send(body).await;
                (client, outcome)
            })
        });
        self.is_within_a_trace = ready.batch.ends_within_a_trace();
        self.end = ready.batch.is_last.then_some(Ok(()));
        self.entries.push_back(Entry { ready, attempt, is_outdated: false });
    }

    fn take_first(&mut self, answer: Option<(Client, Outcome)>) -> (Ready<Body>, Option<Outcome>) {
        let Entry { ready, is_outdated, .. } = self.entries.pop_front().expect("it was awaited");
        let Some((client, outcome)) = answer else { return (ready, None) };
        self.idle.push(client);
        if outcome.failure().is_none() {
            self.requests_max = REQUESTS_MAX.min(self.requests_max + usize::from(!is_outdated));
            return (ready, Some(outcome));
        }
        self.requests_max = 1;
        self.entries.iter_mut().for_each(|entry| entry.is_outdated = true);
        (ready, Some(outcome).filter(|_| !is_outdated))
    }
}

async fn first_answer(entries: &mut VecDeque<Entry>) -> Option<(Client, Outcome)> {
    let Some(first) = entries.front_mut() else { return std::future::pending().await };
    Some(first.attempt.as_mut()?.await.expect("a panic ends the process"))
}
