//! An assembler's watch over the whole: the planner's own, or a copy of it while standing by.
//!
//! It runs beside the work and only reads the planner's board, so the work never waits for it.

mod arrears;
mod books;
mod verdict;

use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use etg_cluster::protocol::wire;
use etg_cluster::{Assembler, Halt, Node, Planner};
use etg_core::{Position, StreamId, TraceId};
use etg_store::{Manifest, Store, StoreError};
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use tracing::debug;

use self::books::Books;
use crate::Condition;
use crate::report::{self, Addresses, ClusterInfo, Detail, Overview, now_millis};

const LOOK_INTERVAL: Duration = Duration::from_millis(250);
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const ASK_INTERVAL: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(1);
/// The note is written this often while there is news, and when there is none.
const NOTE_INTERVALS: [Duration; 2] = [Duration::from_secs(10), Duration::from_secs(300)];
const LAST_NOTE_PATIENCE: Duration = Duration::from_secs(2);
/// A planner that is without a fault for so many seconds shows that an earlier halt was put right.
const LOOKS_TO_CLEAR_HALT: u32 = 3;

/// The nodes, as one assembler knows them.
#[derive(Clone, Default)]
pub struct Members {
    /// The collectors' addresses.
    pub collectors: Vec<String>,
    /// The assemblers' addresses.
    pub assemblers: Vec<String>,
    /// Whether they are called with TLS.
    pub uses_tls: bool,
    /// The assemblers other than this one.
    pub colleagues: Vec<Arc<dyn Node>>,
}

/// Knows the age of the oldest error not yet output, and what it is waiting for.
pub struct Watch {
    assembler: Arc<Assembler>,
    store: Store,
    pub(crate) manifest: Manifest,
    members: Mutex<Members>,
    avoided_assemblers: Mutex<Vec<usize>>,
    /// Opened once the store and the other assemblers were asked. Until then we would only guess.
    books: Mutex<Option<Books>>,
}

impl Watch {
    /// The watch of `assembler`, which works for `store`.
    pub fn new(assembler: Arc<Assembler>, store: Store, manifest: Manifest) -> Self {
        let (members, avoided_assemblers, books) = Default::default();
        Self { assembler, store, manifest, members, avoided_assemblers, books }
    }

    /// Runs `planner` and watches it. How it ended is left in the store, for `etg status`.
    pub async fn over(&self, planner: &Planner, members: Members) -> Result<(), Halt> {
        *self.members.lock().unwrap() = members;
        let result = tokio::select! {
            biased;
            result = planner.run() => result,
            never = self.keep(planner) => match never {},
        };
        if let Err(halt) = &result {
            _ = timeout(LAST_NOTE_PATIENCE, self.store.write_halt(&halt.to_string())).await;
        }
        _ = timeout(LAST_NOTE_PATIENCE, self.write_last_cluster_info()).await;
        result
    }

    async fn keep(&self, planner: &Planner) -> Infallible {
        while self.open_books().await.is_err() {
            sleep(ASK_INTERVAL).await;
        }
        tokio::join!(
            self.keep_looking(planner),
            self.keep_asking(),
            self.keep_noting(),
            self.keep_clearing()
        )
        .0
    }

    async fn open_books(&self) -> Result<(), StoreError> {
        if self.books.lock().unwrap().is_none() {
            let mut books = Books::open(self.store.cluster_info().await?.as_ref());
            let asked = Instant::now();
            let overviews = self.ask_colleagues(None, false).await;
            overviews.into_iter().for_each(|(_, overview)| books.hear(overview, asked));
            *self.books.lock().unwrap() = Some(books);
        }
        Ok(())
    }

    fn with_books<T>(&self, work: impl FnOnce(&mut Books) -> T) -> Option<T> {
        self.books.lock().unwrap().as_mut().map(work)
    }

    fn look(&self) {
        let (progress, is_stuck) = (self.assembler.progress(), self.assembler.is_stuck());
        self.with_books(|books| books.look(progress, is_stuck, &self.manifest));
    }

    async fn keep_looking(&self, planner: &Planner) -> Infallible {
        let mut sampled = Instant::now();
        loop {
            self.look();
            *self.avoided_assemblers.lock().unwrap() = planner.avoided_assemblers();
            if sampled.elapsed() >= SAMPLE_INTERVAL {
                sampled = Instant::now();
                self.with_books(Books::sample);
            }
            let is_planning = self.with_books(|books| books.is_planning()) == Some(true);
            sleep(if is_planning { LOOK_INTERVAL } else { SAMPLE_INTERVAL }).await;
        }
    }

    /// A planner asks collectors what its scans do not tell. The others ask the planner.
    async fn keep_asking(&self) -> Infallible {
        let (mut planner, mut last_term) = (None, None);
        loop {
            sleep(ASK_INTERVAL).await;
            let term = self.with_books(|books| books.term()).flatten();
            if term.is_some() {
                self.ask_collectors().await;
                // One that was paused or cut off must hear what its stand-in has output meanwhile.
                if std::mem::replace(&mut last_term, term) == term {
                    continue;
                }
                planner = None;
            }
            let asked = Instant::now();
            for (colleague, overview) in self.ask_colleagues(planner.take(), true).await {
                planner = planner.or(overview.is_planning.then_some(colleague));
                self.with_books(|books| books.hear(overview, asked));
            }
        }
    }

    async fn ask_colleagues(&self, only: Option<usize>, is_brief: bool) -> Vec<(usize, Overview)> {
        let colleagues = self.members.lock().unwrap().colleagues.clone();
        let ask = async |index: usize| {
            let question = wire::Report { is_brief, ..Default::default() };
            Some((
                index,
                report::ask(&*colleagues[index], question, PATIENCE).await.ok()?.overview?,
            ))
        };
        let chosen = (0..colleagues.len()).filter(|&index| only.is_none_or(|only| only == index));
        join_all(chosen.map(ask)).await.into_iter().flatten().collect()
    }

    async fn ask_collectors(&self) {
        let measure = async |stream| {
            let asked = Instant::now();
            if let Some(extent) = self.assembler.measure(stream).await {
                self.with_books(|books| books.note_end(stream, extent, asked));
            }
        };
        let check = async |(stream, end)| {
            if let Ok(Ok(ids)) = timeout(PATIENCE, self.assembler.waiting_errors(stream, end)).await
            {
                self.with_books(|books| books.note_checked(stream, end, !ids.is_empty()));
            }
        };
        let (unseen, doubts) =
            self.with_books(|books| (books.to_measure(), books.to_check())).unwrap_or_default();
        join_all(unseen.into_iter().map(measure)).await;
        join_all(doubts.into_iter().map(check)).await;
    }

    async fn keep_noting(&self) -> Infallible {
        let mut noted = None::<(Instant, _)>;
        loop {
            let counts = self.with_books(|books| books.is_planning().then_some(books.counts));
            match counts.flatten() {
                Some(counts) => {
                    let is_due = |&(at, before): &(Instant, _)| {
                        at.elapsed() >= NOTE_INTERVALS[usize::from(before == counts)]
                    };
                    if noted.as_ref().is_none_or(is_due) && self.write_cluster_info().await {
                        noted = Some((Instant::now(), counts));
                    }
                }
                None => noted = None,
            }
            sleep(ASK_INTERVAL).await;
        }
    }

    /// A stand-in meets the same halt within moments, unless a fault keeps it from getting that far.
    async fn keep_clearing(&self) -> Infallible {
        let (mut well_looks, mut is_cleared) = (0, false);
        loop {
            sleep(ASK_INTERVAL).await;
            let is_planning = self.with_books(|books| books.is_planning()) == Some(true);
            is_cleared &= is_planning;
            let is_well = is_planning
                && !is_cleared
                && self.overview(true).is_some_and(|own| {
                    let condition = own.verdict.condition;
                    condition.is_well()
                        || condition.is_delay() && condition != Condition::Assembling
                });
            well_looks = if is_well { well_looks + 1 } else { 0 };
            if well_looks >= LOOKS_TO_CLEAR_HALT {
                is_cleared = self.store.forget_halt().await.is_ok();
            }
        }
    }

    async fn write_last_cluster_info(&self) {
        if self.assembler.progress().term > 0 && self.open_books().await.is_ok() {
            self.look();
            self.write_cluster_info().await;
        }
    }

    async fn write_cluster_info(&self) -> bool {
        let Some(overview) = self.overview(true) else { return false };
        let age_millis = (overview.oldest_error_seconds * 1e3) as u64;
        let note = ClusterInfo {
            addresses: self.addresses(),
            output_until_millis: now_millis().saturating_sub(age_millis),
        };
        let written = self.store.write_cluster_info(&note).await;
        written.inspect_err(|error| debug!("the planner's note is not written: {error}")).is_ok()
    }

    fn addresses(&self) -> Addresses {
        let Members { collectors, assemblers, uses_tls, .. } = self.members.lock().unwrap().clone();
        Addresses { collectors, assemblers, uses_tls }
    }

    pub(crate) fn overview(&self, is_brief: bool) -> Option<Overview> {
        self.look();
        self.with_books(|books| {
            let streams = books.streams(&self.manifest);
            let verdict = books.verdict(&self.manifest, &streams);
            let detail = (!is_brief).then(|| Detail {
                addresses: self.addresses(),
                avoided_collectors: self.assembler.avoided_collectors(),
                avoided_assemblers: self.avoided_assemblers.lock().unwrap().clone(),
                streams,
                history: books.history.clone().into(),
            });
            Overview {
                is_planning: books.is_planning(),
                oldest_error_seconds: books.oldest_error_seconds(),
                counts: books.counts,
                verdict,
                detail: detail.unwrap_or_default(),
            }
        })
    }

    /// A stream in which an error span of `trace` was read and is not yet output.
    pub(crate) async fn find(&self, trace: TraceId) -> Option<StreamId> {
        let streams = (0..self.assembler.progress().streams.len() as u32).map(StreamId);
        // One at a time, as a person's question must not crowd out the work.
        for stream in streams {
            let ids = self.assembler.waiting_errors(stream, Position(u64::MAX)).await;
            if ids.is_ok_and(|ids| ids.iter().any(|id| id.equals_padded(trace))) {
                return Some(stream);
            }
        }
        None
    }
}
