//! The spans that the backend refuses while it accepts others.
//!
//! A backend may refuse them for ever. In the backlog they would then hold up retention for ever, and fill the disk.
//! So they are copied into objects of their own before the checkpoint passes them, and are sent again from there.
//!
//! That happens beside the sending of new traces, so a backend that is slow to refuse these spans, or asks for a pause
//! whenever it sees them, delays no others. Nor does an object whose request hangs delay the other objects: they are
//! sent beside it. `schedule` has the order.
//!
//! The copies have a limit, so that they cannot fill the disk either. Beyond that, spans stay in a backlog, [unpinned](super::backlog::Terms::is_unpinned).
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

mod kinds;
mod schedule;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Instant;

use etg_core::{Tenant, Version, WindowId};
use etg_store::{
    CheckpointLog, CopiedTrace, ExporterName, Section, SetAside, Share, Store, StoreError,
};
use tracing::{error, warn};

use self::kinds::{Owner, RECENT_FAILURES_MAX, Sending, Track, Turn};
use super::backlog::{RETRY_BACKOFF_MAX, backoff};
use super::delivery::{Delivery, FIRST_GROUPS, Leftover, Origin, Tally};
use super::losses;
use super::request::{Request, Spans};
use crate::ExportError;
use crate::reading::Source;
use crate::sharing::Job;
use crate::unavailable::retry_while_unavailable;

/// An object takes no more spans once it has so many bytes.
const OBJECT_BYTES: usize = 4 << 20;
/// The copies of an export take at most so many bytes, or the store's disk divided by the second number.
const COPIES_BYTES_MAX: u64 = 1 << 30;
const DISK_DIVISOR: u64 = 10;
/// An object counts as at least so large, which bounds their number.
const OBJECT_BYTES_MIN: u64 = 16 << 10;
/// With more objects than this that are no suspects, requests hang often: see [`Queue::is_busy`].
const RARE_OBJECTS_MAX: usize = 1;
/// A checkpoint names at most so many objects with early pieces, in about 200 kB. Further pieces count as lost from the start.
const OBJECTS_WITH_PIECES_MAX: usize = 10_000;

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
    /// Its size in the store.
    bytes: u64,
    owner: Owner,
    turn: Turn,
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
    /// For an `object` of so many `bytes` that an earlier run or another process has stored.
    fn found((object, bytes): (SetAside, u64)) -> Self {
        let (tried, due, is_suspect, is_unreadable) = Default::default();
        let (owner, turn) = (Owner::Unknown, Turn::Refused);
        Self {
            object,
            bytes,
            owner,
            turn,
            failures: 1,
            tried,
            due,
            groups: 1,
            is_suspect,
            is_unreadable,
        }
    }

    /// The same after an attempt, of which so much is `left`.
    fn after(self, tally: &Tally, left: &Leftover<'_, CopiedTrace>) -> Self {
        let failed: u64 = left.failed().map(Request::span_count).sum();
        // If an attempt gets nowhere, its tenant is refused as a whole.
        let is_lap_over = left.untried.is_empty() || failed == 0 && tally.accepted == 0;
        let failures = self.failures + u32::from(is_lap_over);
        Self {
            turn: match self.turn {
                Turn::Recent if failures <= RECENT_FAILURES_MAX => Turn::Recent,
                _ if tally.is_retry_asked => Turn::Deferred,
                _ => Turn::Refused,
            },
            failures,
            tried: if is_lap_over { 0 } else { self.tried + failed },
            due: if is_lap_over {
                Some(Instant::now() + backoff(self.failures, RETRY_BACKOFF_MAX))
            } else {
                self.due
            },
            groups: tally.next_groups(),
            is_suspect: tally.has_stalled && tally.accepted == 0,
            is_unreadable: false,
            ..self
        }
    }
}

/// What is left of the limit on the copies, at one moment.
pub struct Room {
    free_bytes: Option<u64>,
    own_bytes: BTreeMap<Tenant, u64>,
}

impl Room {
    /// Whether further spans of `tenant` may be set aside. One tenant takes no more than it leaves free, so the first cannot use up the
    /// room of all that follow.
    pub fn admits(&self, tenant: &Tenant) -> bool {
        self.free_bytes.is_none_or(|it| it > self.own_bytes.get(tenant).copied().unwrap_or(0))
    }
}

/// All that one share of an export has set aside.
pub struct Queue {
    store: Store,
    exporter: ExporterName,
    share: Share,
    names_tenants: bool,
    /// The room for this share's copies. They have no limit in a store whose retention would wait for an unpinned stretch.
    limit_bytes: Cell<Option<u64>>,
    /// Takes the reports of rejections.
    log: CheckpointLog,
    entries: RefCell<Vec<Entry>>,
    sending: RefCell<BTreeMap<SetAside, Sending>>,
    /// The first and the last window of the early pieces that were lost since the last [inventory](Self::take_inventory).
    lost_pieces: Cell<Option<(WindowId, WindowId)>>,
}

impl Queue {
    /// The checkpoint names the objects that are `expected` to be there.
    pub async fn open(
        Source { store, exporter, share, router, .. }: &Source,
        (log, expected): (CheckpointLog, &[String]),
    ) -> Result<Self, StoreError> {
        let expected = expected.iter().filter_map(|name| SetAside::parse(exporter, name));
        let queue = Self {
            store: store.clone(),
            exporter: exporter.clone(),
            share: *share,
            names_tenants: router.selection.names_tenants,
            limit_bytes: Cell::default(),
            log,
            entries: RefCell::new(expected.map(|it| Entry::found((it.0, 0))).collect()),
            sending: RefCell::default(),
            lost_pieces: Cell::default(),
        };
        queue.list().await.map(|()| queue)
    }

    async fn find_limit(&self) -> Result<Option<u64>, StoreError> {
        if self.store.version() < Some(Version::V16) {
            self.store.check_version().await?;
        }
        let of_disk = self.store.disk().await?.map_or(u64::MAX, |it| it.total_bytes / DISK_DIVISOR);
        let bytes = COPIES_BYTES_MAX.min(of_disk) / u64::from(self.share.count());
        Ok((self.store.version() >= Some(Version::V16)).then_some(bytes))
    }

    /// Whether the copies have a limit, and so stretches may be unpinned.
    pub fn is_limited(&self) -> bool {
        self.limit_bytes.get().is_some()
    }

    pub fn room(&self) -> Room {
        let (mut free_bytes, mut own_bytes) = (self.limit_bytes.get(), BTreeMap::new());
        for Entry { bytes, owner, .. } in self.entries.borrow().iter() {
            let bytes = OBJECT_BYTES_MIN.max(*bytes);
            free_bytes = free_bytes.map(|it| it.saturating_sub(bytes));
            if let Owner::Tenant(tenant) = owner {
                *own_bytes.entry(tenant.clone()).or_default() += bytes;
            }
        }
        Room { free_bytes, own_bytes }
    }

    pub fn objects(&self) -> usize {
        self.entries.borrow().len()
    }

    /// How many spans each tenant has, as far as that is known.
    pub fn spans_by_tenant(&self) -> BTreeMap<Tenant, u64> {
        let mut spans = BTreeMap::new();
        for Entry { object, owner, .. } in self.entries.borrow().iter() {
            if let Owner::Tenant(tenant) = owner {
                *spans.entry(tenant.clone()).or_default() += object.spans;
            }
        }
        spans
    }

    /// Brings the entries in line with the objects in the store.
    pub async fn list(&self) -> Result<(), StoreError> {
        self.limit_bytes.set(retry_while_unavailable(async || self.find_limit().await).await?);
        let known = || {
            let (entries, sending) = (self.entries.borrow(), self.sending.borrow());
            BTreeSet::from_iter(entries.iter().map(|it| &it.object).chain(sending.keys()).cloned())
        };
        // The listing may lack an object that is added while it is made, and may have one that is deleted.
        let earlier = known();
        let list = async || self.store.list_set_aside(&self.exporter, self.share).await;
        let sizes = BTreeMap::from_iter(retry_while_unavailable(list).await?);
        let listed = BTreeSet::from_iter(sizes.keys().cloned());
        let (gone, new) = (&earlier - &listed, &(&listed - &earlier) - &known());
        let (mut entries, sending) = (self.entries.borrow_mut(), self.sending.borrow());
        let is_lost =
            |it: &mut Entry| gone.contains(&it.object) && !sending.contains_key(&it.object);
        entries.extract_if(.., is_lost).for_each(|it| self.lose_pieces(it.object.pieces));
        entries.extend(new.into_iter().map(|it| Entry::found((it, 0))));
        entries
            .iter_mut()
            .for_each(|it| it.bytes = sizes.get(&it.object).copied().unwrap_or(it.bytes));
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

    /// Stores the spans of `requests`, to be sent in so many `groups`. It does not wait for a store that has no room, because only further
    /// sending can make some. After a failure it has taken none of them.
    pub async fn add(&self, requests: &[Request<'_>], groups: usize) -> Result<(), StoreError> {
        self.add_apart([requests], groups).await
    }

    /// As [`Self::add`], but no object has the spans of two of these `sets`.
    pub async fn add_apart<const N: usize>(
        &self,
        sets: [&[Request<'_>]; N],
        groups: usize,
    ) -> Result<(), StoreError> {
        let mut apart = BTreeMap::<_, Vec<_>>::new();
        for (number, set) in sets.into_iter().enumerate() {
            for request in set.iter().flat_map(|it| it.divided(self.names_tenants)) {
                let owner = if self.names_tenants {
                    Owner::Tenant(request.tenant().clone())
                } else {
                    Owner::Any
                };
                apart.entry((number, owner)).or_default().push(request);
            }
        }
        let (mut entries, mut written) = (Vec::new(), Ok(()));
        for ((_, owner), requests) in apart {
            let traces = requests.iter().flat_map(|it| &it.parts).map(|it| it.0);
            let windows =
                traces.filter(|it| it.section == Section::Arriving).map(|it| it.start.window);
            let mut pieces = windows.clone().min().zip(windows.max());
            let named =
                || self.entries.borrow().iter().filter(|it| it.object.pieces.is_some()).count();
            self.lose_pieces(pieces.take_if(|_| named() >= OBJECTS_WITH_PIECES_MAX));
            let mut objects = Vec::new();
            written = self.write(&requests, pieces, &mut objects).await;
            let (turn, due) = (Turn::Recent, Some(Instant::now() + backoff(0, RETRY_BACKOFF_MAX)));
            let entry = |it| Entry { owner: owner.clone(), turn, due, groups, ..Entry::found(it) };
            entries.extend(objects.into_iter().map(entry));
            if written.is_err() {
                break;
            }
        }
        for entry in entries {
            match written {
                Ok(()) => self.put(entry),
                // A copy that stays is sent twice at worst.
                Err(_) => _ = self.store.delete_set_aside(&entry.object).await,
            }
        }
        written
    }

    async fn write(
        &self,
        requests: &[Request<'_, impl Spans>],
        pieces: Option<(WindowId, WindowId)>,
        objects: &mut Vec<(SetAside, u64)>,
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

    /// Makes one attempt with an object that is due at `now`, if there is one.
    pub async fn retry(
        &self,
        now: Instant,
        delivery: &mut Delivery,
        job: &Job,
    ) -> Result<Option<Tally>, ExportError> {
        let Some(entry) = self.take_due(now, |_| Some(Track::Usual)) else { return Ok(None) };
        self.send(entry, delivery, job).await.map(Some)
    }

    /// Makes one attempt with an entry that was [taken](Self::take_due), and gives it back.
    async fn send(
        &self,
        (entry, track): (Entry, Track),
        delivery: &mut Delivery,
        job: &Job,
    ) -> Result<Tally, ExportError> {
        let object = entry.object.clone();
        let tally = match self.read(&entry, delivery).await? {
            Some(traces) => self.attempt((entry, track), &traces, delivery, job).await,
            None => Ok(Tally::default()),
        };
        self.sending.borrow_mut().remove(&object);
        tally
    }

    /// The traces of an `entry`, if they can be sent now.
    async fn read(
        &self,
        entry: &Entry,
        delivery: &mut Delivery,
    ) -> Result<Option<Vec<CopiedTrace>>, StoreError> {
        let object = &entry.object;
        match retry_while_unavailable(async || self.store.read_set_aside(object).await).await {
            // Its tenant may be paused, or have another probe on its way.
            Ok(Some(traces)) if entry.owner == Owner::Unknown => {
                let tenants = BTreeSet::from_iter(traces.iter().map(|it| &it.tenant));
                let only = tenants.first().filter(|_| self.names_tenants && tenants.len() == 1);
                let owner = only.map_or(Owner::Any, |&it| Owner::Tenant(it.clone()));
                self.put(Entry { owner, ..entry.clone() });
            }
            Ok(Some(traces)) => return Ok(Some(traces)),
            Ok(None) => {
                warn!(
                    "{object} is gone: an operator has given it up, or another exporter has sent it"
                );
                self.lose_pieces(object.pieces);
                self.forget(object);
                // It may have been replaced.
                self.list().await?;
            }
            // A later read may succeed, or an operator may restore it. So only an operator gives it up.
            Err(StoreError::Damaged { .. }) => {
                delivery.last_failure = format!("nothing, as {object} cannot be read");
                if !entry.is_unreadable {
                    self.lose_pieces(object.pieces);
                    error!(
                        "{object} cannot be read; restore it, or delete it to give its {} spans up",
                        object.spans
                    );
                }
                let due = Some(Instant::now() + RETRY_BACKOFF_MAX);
                self.put(Entry { due, is_unreadable: true, ..entry.clone() });
            }
            Err(error) => return Err(error),
        }
        Ok(None)
    }

    async fn attempt(
        &self,
        (entry, track): (Entry, Track),
        traces: &[CopiedTrace],
        delivery: &mut Delivery,
        job: &Job,
    ) -> Result<Tally, ExportError> {
        let Entry { ref object, failures, tried, groups, is_suspect, .. } = entry;
        let bytes = traces.iter().flat_map(|trace| &trace.spans).map(Vec::len).sum();
        self.sending.borrow_mut().entry(object.clone()).and_modify(|it| it.bytes = Some(bytes));
        let [earlier, Some(request)] = split(traces, tried) else {
            self.put(Entry { tried: 0, ..entry });
            return Ok(Tally::default());
        };
        // Repeated failures have a trace halved. If those stall, that takes minutes, so it is left until the object is a suspect.
        let origin = Origin::SetAside(if groups > 1 && !is_suspect { 1 } else { failures });
        let (tally, left) = match groups {
            1 => delivery.deliver(delivery.divide(&request), origin).await?,
            _ if track == Track::Probe => {
                delivery.deliver_scattered(request, origin, FIRST_GROUPS).await?
            }
            _ => delivery.deliver_scattered(request, origin, groups).await?,
        };
        let next = entry.clone().after(&tally, &left);
        let Leftover { refused, deferred, untried } = left;
        let kept =
            Vec::from_iter(earlier.into_iter().chain(refused).chain(deferred).chain(untried));
        delivery.rejections.save(&self.log).await?;
        if tally.accepted > 0 {
            // The object may be for another target by now.
            job.claim.confirm().await?;
        }
        let mut objects = Vec::new();
        // Without room for the replacement, the accepted spans are sent again with the others.
        if tally.accepted > 0 && self.write(&kept, object.pieces, &mut objects).await.is_ok() {
            let entries =
                objects.into_iter().map(|(object, bytes)| Entry { object, bytes, ..next.clone() });
            // A checkpoint that is saved during the deletion must name what is left.
            entries.for_each(|it| self.put(it));
            self.delete(object, job).await?;
        } else {
            self.put(next);
        }
        Ok(tally)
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
