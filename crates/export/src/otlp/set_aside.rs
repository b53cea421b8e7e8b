//! The spans that the backend refuses while it accepts others.
//!
//! A backend may refuse them for ever. In the backlog they would then hold up retention for ever, and fill the disk.
//! So they are copied into objects of their own before the checkpoint passes them, and are sent again from there.
//!
//! That happens beside the sending of new traces, so a backend that is slow to refuse these spans, or asks for a pause
//! whenever it sees them, delays no others. Nor does an object whose request hangs delay the other objects: they are
//! sent beside it.
//!
//! A request that hangs may occupy one of the backend's workers. So once an object has hung again by itself, it is a *suspect*,
//! and all suspects together have only two requests in flight. One that has only met a dead replica passes at its next attempt.
//!
//! The exporter goes through an object in *laps*, each of which may take several attempts. When spans are accepted,
//! the object is replaced by one without them. A crash in between only repeats some spans.
//!
//! Another process may run the same share, or the one that it was cut from, while this one is paused or beside it. That one
//! adds and replaces objects too. So the store says what is set aside, and the [`Queue`] is only a copy of its listing.
//!
//! An object with early pieces counts as lost if it vanishes and this process has not sent it: see [`mending`](super::mending).

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, Instant};

use etg_core::{Tenant, WindowId};
use etg_store::{
    CheckpointLog, CopiedTrace, ExporterName, Section, SetAside, Share, Store, StoreError,
};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::sleep;
use tracing::{error, warn};

use super::backlog::{RETRY_BACKOFF_MAX, backoff};
use super::delivery::{Delivery, Origin, Tally};
use super::losses;
use super::request::{Request, Spans};
use crate::ExportError;
use crate::sharing::Job;
use crate::unavailable::retry_while_unavailable;

/// An object takes no more spans once it has so many bytes.
const OBJECT_BYTES: usize = 4 << 20;
/// A further object waits while so many are being sent, or while those have [`OBJECT_BYTES`] together. The latter bounds the
/// memory, and the load on a backend that stalls because it is slow.
const OBJECTS_AT_ONCE: usize = 16;
/// As many [suspects](Entry::is_suspect) may be sent at once.
const SUSPECTS_AT_ONCE: usize = 2;
/// With more objects than this that are no suspects, requests hang often: see [`Queue::is_busy`].
const RARE_OBJECTS_MAX: usize = 1;
/// A checkpoint names at most so many objects with early pieces, in about 200 kB. Further pieces count as lost from the start.
const OBJECTS_WITH_PIECES_MAX: usize = 10_000;
/// What another process sets aside is found within this time.
const LISTING_INTERVAL: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Spans for CopiedTrace {
    fn trace_id(&self) -> String {
        self.id.clone()
    }

    fn tenant(&self) -> &Tenant {
        &self.tenant
    }

    fn count(&self) -> usize {
        self.spans.len()
    }

    fn encode(parts: &[(&Self, Range<usize>)], request: &mut Vec<u8>) {
        let spans = parts.iter().flat_map(|(trace, spans)| &trace.spans[spans.clone()]);
        spans.for_each(|span| request.extend_from_slice(span));
    }
}

#[derive(Clone)]
struct Entry {
    object: SetAside,
    /// How often its spans have failed, as far as this process knows.
    failures: u32,
    /// So many of its first spans have failed in the present lap.
    tried: u64,
    /// When to send it again. `None` is at once.
    due: Option<Instant>,
    /// In how many groups to send it. If its spans have stalled a request, it may waste a timeout to send them together.
    groups: usize,
    /// Its last attempt has stalled, and nothing of it was accepted.
    is_suspect: bool,
    /// It was damaged at its last attempt.
    is_unreadable: bool,
}

impl Entry {
    /// For an `object` that an earlier run or another process has stored.
    fn found(object: SetAside) -> Self {
        let (tried, due, is_suspect, is_unreadable) = Default::default();
        Self { object, failures: 1, tried, due, groups: 1, is_suspect, is_unreadable }
    }
}

/// All that one share of an export has set aside.
pub struct Queue {
    store: Store,
    exporter: ExporterName,
    share: Share,
    /// Takes the reports of rejections.
    log: CheckpointLog,
    entries: RefCell<Vec<Entry>>,
    /// The objects that are being sent, with their bytes. One that is still being read counts as full.
    sending: RefCell<BTreeMap<SetAside, usize>>,
    /// The first and the last window of the early pieces that were lost since the last [inventory](Self::take_inventory).
    lost_pieces: Cell<Option<(WindowId, WindowId)>>,
}

impl Queue {
    /// The checkpoint names the objects that are `expected` to be there.
    pub async fn open(
        store: &Store,
        exporter: &ExporterName,
        share: Share,
        (log, expected): (CheckpointLog, &[String]),
    ) -> Result<Self, StoreError> {
        let expected = expected.iter().filter_map(|name| SetAside::parse(exporter, name));
        let entries = RefCell::new(expected.map(|it| Entry::found(it.0)).collect());
        let (store, exporter) = (store.clone(), exporter.clone());
        let queue = Self {
            store,
            exporter,
            share,
            log,
            entries,
            sending: RefCell::default(),
            lost_pieces: Cell::default(),
        };
        queue.list().await.map(|()| queue)
    }

    /// Brings the entries in line with the objects in the store.
    pub async fn list(&self) -> Result<(), StoreError> {
        let known = || {
            let (entries, sending) = (self.entries.borrow(), self.sending.borrow());
            BTreeSet::from_iter(entries.iter().map(|it| &it.object).chain(sending.keys()).cloned())
        };
        // The listing may lack an object that is added while it is made, and may have one that is deleted.
        let earlier = known();
        let list = async || self.store.list_set_aside(&self.exporter, self.share).await;
        let listed = BTreeSet::from_iter(retry_while_unavailable(list).await?);
        let (gone, new) = (&earlier - &listed, &(&listed - &earlier) - &known());
        let (mut entries, sending) = (self.entries.borrow_mut(), self.sending.borrow());
        let is_lost =
            |it: &mut Entry| gone.contains(&it.object) && !sending.contains_key(&it.object);
        entries.extract_if(.., is_lost).for_each(|it| self.lose_pieces(it.object.pieces));
        entries.extend(new.into_iter().map(Entry::found));
        Ok(())
    }

    fn lose_pieces(&self, windows: Option<(WindowId, WindowId)>) {
        let all = self.lost_pieces.get().into_iter().chain(windows);
        self.lost_pieces.set(all.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1))));
    }

    pub fn has_lost_pieces(&self) -> bool {
        self.lost_pieces.get().is_some()
    }

    /// The sorted names of the objects that have early pieces, and the windows of those that were lost since the last call.
    pub fn take_inventory(&self) -> (Vec<String>, Option<(WindowId, WindowId)>) {
        let entries = self.entries.borrow();
        let objects = entries.iter().map(|it| &it.object).filter(|it| it.pieces.is_some());
        let mut names = Vec::from_iter(objects.map(|it| it.file_name().to_owned()));
        names.sort_unstable();
        (names, self.lost_pieces.take())
    }

    pub fn spans(&self) -> u64 {
        self.entries.borrow().iter().map(|entry| entry.object.spans).sum()
    }

    /// Whether several objects are waiting that have not been found to hang the backend, as while one of its replicas is dead.
    pub fn is_busy(&self) -> bool {
        self.entries.borrow().iter().filter(|it| !it.is_suspect).count() > RARE_OBJECTS_MAX
    }

    pub fn make_all_due(&self) {
        self.entries.borrow_mut().iter_mut().for_each(|entry| (entry.tried, entry.due) = (0, None));
    }

    /// Makes `entry` the newest, and the only one of its object.
    fn put(&self, entry: Entry) {
        self.forget(&entry.object);
        self.entries.borrow_mut().push(entry);
    }

    fn forget(&self, object: &SetAside) {
        self.entries.borrow_mut().retain(|entry| entry.object != *object);
    }

    /// Stores the spans of `requests`. It does not wait for a store that has no room, because only further sending
    /// can make some. After a failure it has taken none of them.
    pub async fn add(&self, requests: &[Request<'_>], groups: usize) -> Result<(), StoreError> {
        let traces = requests.iter().flat_map(|it| &it.parts).map(|it| it.0);
        let windows = traces.filter(|it| it.section == Section::Arriving).map(|it| it.start.window);
        let mut pieces = windows.clone().min().zip(windows.max());
        let named = || self.entries.borrow().iter().filter(|it| it.object.pieces.is_some()).count();
        self.lose_pieces(pieces.take_if(|_| named() >= OBJECTS_WITH_PIECES_MAX));
        let mut objects = Vec::new();
        let written = self.write(requests, pieces, &mut objects).await;
        for object in objects {
            let due = Some(Instant::now() + backoff(0, RETRY_BACKOFF_MAX));
            match written {
                Ok(()) => self.put(Entry { due, groups, ..Entry::found(object) }),
                // A copy that stays is sent twice at worst.
                Err(_) => _ = self.store.delete_set_aside(&object).await,
            }
        }
        written
    }

    async fn write(
        &self,
        requests: &[Request<'_, impl Spans>],
        pieces: Option<(WindowId, WindowId)>,
        objects: &mut Vec<SetAside>,
    ) -> Result<(), StoreError> {
        let (mut traces, mut bytes) = (Vec::<CopiedTrace>::new(), 0);
        for (trace, spans) in requests.iter().flat_map(|request| &request.parts) {
            for number in spans.clone() {
                if bytes >= OBJECT_BYTES {
                    objects.push(
                        self.store
                            .write_set_aside(&self.exporter, self.share, &traces, pieces)
                            .await?,
                    );
                    (traces, bytes) = (Vec::new(), 0);
                }
                let mut span = Vec::new();
                Spans::encode(&[(*trace, number..number + 1)], &mut span);
                bytes += span.len();
                // An early piece may have another tenant than its released trace.
                let is_same = |it: &&mut CopiedTrace| {
                    it.id == trace.trace_id() && it.tenant == *trace.tenant()
                };
                match traces.last_mut().filter(is_same) {
                    Some(last) => last.spans.push(span),
                    None => traces.push(CopiedTrace {
                        id: trace.trace_id(),
                        tenant: trace.tenant().clone(),
                        spans: vec![span],
                    }),
                }
            }
        }
        if !traces.is_empty() {
            objects.push(
                self.store.write_set_aside(&self.exporter, self.share, &traces, pieces).await?,
            );
        }
        Ok(())
    }

    /// Sends the objects again as they fall due, until the exporter `is_over` with new traces.
    pub async fn keep_retrying(
        &self,
        delivery: Delivery,
        job: &Job,
        is_over: &Cell<bool>,
    ) -> Result<(), ExportError> {
        let (mut listed_at, mut rests_until) = (Instant::now(), Instant::now());
        let twins = |of: &Delivery, count| Vec::from_iter((0..count).map(|_| of.twin()));
        // The deliveries for other objects, and those for suspects.
        let mut idle = [
            twins(&delivery, OBJECTS_AT_ONCE),
            twins(&delivery.limited_to(SUSPECTS_AT_ONCE), SUSPECTS_AT_ONCE),
        ];
        let mut attempts = FuturesUnordered::new();
        while !(is_over.get() && attempts.is_empty()) {
            let now = Instant::now();
            if now - listed_at > LISTING_INTERVAL {
                listed_at = now;
                self.list().await?;
            }
            if !is_over.get()
                && rests_until <= now
                && let Some(entry) =
                    self.take_due(now, |it| !idle[usize::from(it.is_suspect)].is_empty())
            {
                let kind = usize::from(entry.is_suspect);
                let mut delivery = idle[kind].pop().expect("one is idle");
                attempts.push(async move {
                    (self.send(entry, &mut delivery, job).await, (kind, delivery), now)
                });
            }
            tokio::select! {
                Some((tally, (kind, delivery), began)) = attempts.next() => {
                    let tally = tally?;
                    // A stall has been a rest already, and says nothing about the other objects.
                    let rest = delivery.rest_after_retry(&tally, began).filter(|_| !tally.has_stalled);
                    rests_until = rests_until.max(Instant::now() + rest.unwrap_or_default());
                    idle[kind].push(delivery);
                }
                () = sleep(POLL_INTERVAL) => {}
            }
        }
        Ok(())
    }

    /// Makes one attempt with an object that is due at `now`, if there is one.
    pub async fn retry(
        &self,
        now: Instant,
        delivery: &mut Delivery,
        job: &Job,
    ) -> Result<Option<Tally>, ExportError> {
        let Some(entry) = self.take_due(now, |_| true) else { return Ok(None) };
        self.send(entry, delivery, job).await.map(Some)
    }

    /// Makes one attempt with an entry that was [taken](Self::take_due), and gives it back.
    async fn send(
        &self,
        entry: Entry,
        delivery: &mut Delivery,
        job: &Job,
    ) -> Result<Tally, ExportError> {
        let object = entry.object.clone();
        let tally = self.attempt(entry, delivery, job).await;
        self.sending.borrow_mut().remove(&object);
        tally
    }

    async fn attempt(
        &self,
        Entry { object, failures, tried, groups, is_suspect, is_unreadable, .. }: Entry,
        delivery: &mut Delivery,
        job: &Job,
    ) -> Result<Tally, ExportError> {
        let read = async || self.store.read_set_aside(&object).await;
        let traces = match retry_while_unavailable(read).await {
            Ok(Some(traces)) => traces,
            Ok(None) => {
                warn!(
                    "{object} is gone: an operator has given it up, or another exporter has sent it"
                );
                self.lose_pieces(object.pieces);
                self.forget(&object);
                // It may have been replaced.
                self.list().await?;
                return Ok(Tally::default());
            }
            // A later read may succeed, or an operator may restore it. So only an operator gives it up.
            Err(StoreError::Damaged { .. }) => {
                delivery.last_failure = format!("nothing, as {object} cannot be read");
                if !is_unreadable {
                    self.lose_pieces(object.pieces);
                    error!(
                        "{object} cannot be read; restore it, or delete it to give its {} spans up",
                        object.spans
                    );
                }
                let due = Some(Instant::now() + RETRY_BACKOFF_MAX);
                self.put(Entry { due, is_unreadable: true, ..Entry::found(object) });
                return Ok(Tally::default());
            }
            Err(error) => return Err(error.into()),
        };
        let bytes = traces.iter().flat_map(|trace| &trace.spans).map(Vec::len).sum();
        self.sending.borrow_mut().insert(object.clone(), bytes);
        let [mut kept, untried] = split(&traces, tried).map(Vec::from_iter);
        let (mut tally, mut unsent) = (Tally::default(), Vec::new());
        for request in untried {
            // Repeated failures have a trace halved. If those stall, that takes minutes, so it is left until the object is a suspect.
            let origin = Origin::SetAside(if groups > 1 && !is_suspect { 1 } else { failures });
            let leftover;
            (tally, leftover) = match groups {
                1 => delivery.deliver(delivery.divide(&request, Vec::new()), origin).await?,
                _ => delivery.deliver_scattered(request, origin, groups).await?,
            };
            kept.extend(leftover.failed);
            unsent = leftover.untried;
        }
        let (tried, is_lap_over) = (kept.iter().map(Request::span_count).sum(), unsent.is_empty());
        let mut objects = Vec::new();
        kept.extend(unsent);
        delivery.rejections.save(&self.log).await?;
        if tally.accepted > 0 {
            // The object may be for another target by now.
            job.claim.confirm().await?;
        }
        // Without room for the replacement, the accepted spans are sent again with the others.
        if tally.accepted > 0 && self.write(&kept, object.pieces, &mut objects).await.is_ok() {
            // A checkpoint that is saved during the deletion must name what is left.
            objects.iter().for_each(|it| {
                self.put(Entry {
                    due: Some(Instant::now() + RETRY_BACKOFF_MAX),
                    ..Entry::found(it.clone())
                })
            });
            self.delete(&object, job).await?;
        } else {
            objects.push(object);
        }
        let due = is_lap_over.then(|| Instant::now() + backoff(failures, RETRY_BACKOFF_MAX));
        let (failures, tried) = if is_lap_over { (failures + 1, 0) } else { (failures, tried) };
        let (groups, is_suspect) = (tally.next_groups(), tally.has_stalled && tally.accepted == 0);
        for object in objects {
            self.put(Entry { failures, tried, due, groups, is_suspect, ..Entry::found(object) });
        }
        Ok(tally)
    }

    /// Marks an object that is due at `now` as being sent, if one `may_go` and there is room. Those that have failed least go first,
    /// and of those the newest.
    fn take_due(&self, now: Instant, may_go: impl Fn(&Entry) -> bool) -> Option<Entry> {
        let (entries, mut sending) = (self.entries.borrow(), self.sending.borrow_mut());
        if sending.values().sum::<usize>() >= OBJECT_BYTES {
            return None;
        }
        let is_due =
            |it: &&Entry| it.due <= Some(now) && !sending.contains_key(&it.object) && may_go(it);
        let entry = entries.iter().rev().filter(is_due).min_by_key(|it| it.failures)?;
        sending.insert(entry.object.clone(), OBJECT_BYTES);
        Some(entry.clone())
    }

    /// Nothing would show a later run that spans of `object` were lost, so that is recorded first.
    async fn delete(&self, object: &SetAside, job: &Job) -> Result<(), StoreError> {
        retry_while_unavailable(async || losses::record(job).await).await?;
        self.forget(object);
        retry_while_unavailable(async || self.store.delete_set_aside(object).await).await
    }
}

/// Whether `request` may be set aside as it is. Each span is copied with its resource, so many traces that
/// [share a large one](crate::contexts) must be split further first.
pub fn fits(request: &Request<'_>) -> bool {
    request.parts.len() == 1 || request.whole_bytes() <= 4 * OBJECT_BYTES
}

/// The first so many spans of `traces` and the others, each as a request if there are any.
fn split(traces: &[CopiedTrace], mut spans: u64) -> [Option<Request<'_, CopiedTrace>>; 2] {
    let mut sides = [Vec::new(), Vec::new()];
    for trace in traces {
        let middle = trace.count().min(spans as usize);
        spans -= middle as u64;
        for (side, range) in sides.iter_mut().zip([0..middle, middle..trace.count()]) {
            side.extend((!range.is_empty()).then_some((trace, range)));
        }
    }
    sides.map(|parts| (!parts.is_empty()).then_some(Request { parts, spans_before: 0 }))
}
