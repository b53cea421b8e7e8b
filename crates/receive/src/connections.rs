//! Keeps the number of open connections bounded, without letting any of them lock new clients out.
//!
//! Every connection takes memory, so there is a hard limit, at which new connections wait in the
//! kernel's backlog. Once seven eighths of the limit are in use, the least active connections are
//! asked to close. A connection counts as active when it opens, when one of its requests is
//! accepted, and each time that it has uploaded another [`ACTIVE_BYTES`]. Trickling bytes do not
//! count, so stalled senders are closed along with idle ones. An upload that stays active is not closed for a new connection,
//! or a crowd of senders on slow links would keep breaking each other off.
//!
//! Anyone can open a connection, even without the token. Therefore connections that have never had a
//! request accepted are closed first, as long as they take more than a quarter of the limit. A flood
//! of them then cannot displace the clients that are at work, while a new client still gets a place. Among them,
//! *strangers*, which have shown no credentials either, go first by the same rule. A new connection's grace runs only while it is waited
//! for, and not while it waits for the thread. The [backlog](crate::backlog) can shorten that grace, but only in a *flood*, in which most
//! connections end without having become known. A crowd of senders on slow links is none.
//!
//! The limit counts on most connections being idle. What they really take is up to their clients and to the
//! libraries, so beyond an assured number it is measured, as the process's resident memory. [`Spare`] has two
//! marks for that. Above the first, connections are closed in the same order as above, and halfway to the
//! second no new one is admitted, and those that have sent much, without a token or an accepted request, may not read on.
//! That keeps a flood from the second mark, above which none may.
//!
//! A connection that may not read on is broken off only if no other can be **displaced** for it. Displaced connections
//! close at once, and reading waits until they have. So the memory does not grow meanwhile, and a sender that keeps
//! sending outlasts any number that stall. A new connection displaces others too, or a flood would keep it waiting in the
//! backlog. Those that can be displaced are unproven ones beyond their grace, and uploads that were *overtaken*: they have
//! made no progress while all uploads made several steps on average. Senders that are merely slow together overtake nobody.
//! Those that are displaced may hold next to nothing, so all that ends a little above the second mark.

use std::collections::HashMap;
use std::convert::Infallible;
use std::os::fd::RawFd;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::allocator::{resident_bytes, return_freed_pages};
use crate::evidence::Trail;
use crate::farewell::Farewell;
use crate::limits::Spare;
use crate::ping::Ping;
use crate::sender_queues::Pace;
use crate::uplink::Meter;

/// While it uploads, or has had no request accepted, a connection is safe for this long after it was last active.
pub const GRACE: Duration = Duration::from_millis(250);
/// For so many of its [turns](crate::turns), a new connection keeps its rank, and is safe while it waits. A handshake and a request take four.
pub const SAFE_TURNS: u32 = 8;
/// Within the grace, this makes 4 kB a second.
const ACTIVE_BYTES: usize = 1 << 10;
const PROGRESS_BYTES: usize = 32 << 10;
/// Room for a handshake and a small first request.
const FIRST_REQUEST_BYTES: usize = 16 << 10;
/// An upload is overtaken once this much has come since its last progress, for each upload or each assured connection.
const OVERTAKING_BYTES: u64 = 4 * PROGRESS_BYTES as u64;
/// A table counts as crowded with senders for this long after one of them had to go.
const CROWDED_FOR: Duration = Duration::from_secs(10);
/// How often a full table is searched for connections whose grace has ended.
const RECHECK_INTERVAL: Duration = Duration::from_millis(25);
/// A search takes as long as the table is large. So it is not repeated before that time, or before this share of the table is new.
const NEW_FRACTION_PER_SEARCH: u64 = 128;
/// The memory is measured again after so many reads or new connections, which cannot add more than 5 MiB.
const EVENTS_PER_MEASUREMENT: u32 = 32;
/// Returning freed pages takes milliseconds, so it waits until the process has grown by this much.
const UNRETURNED_BYTES_MAX: usize = 1 << 20;
/// Room is made for a connection only up to this far above the second mark.
const OVERDRAFT_BYTES_MAX: usize = 3 << 20;
/// About what closing a busy connection in HTTP/2 gives back.
const FREED_BYTES: usize = 40 << 10;

pub struct Connections {
    limit: usize,
    spare: Spare,
    table: Mutex<Table>,
    closed: Notify,
}

#[derive(Default)]
struct Table {
    next_id: u64,
    open: HashMap<u64, Arc<Connection>>,
    /// The highest ID of a closed connection that had a request accepted.
    newest_closed_proven: Option<u64>,
    /// When such a connection was last closed to make room.
    proven_evicted_at: Option<Instant>,
    /// When it was last searched for a new connection's sake, and `next_id` then.
    searched: Option<(Instant, u64)>,
    /// Rises with each connection that ends unknown, and falls with each other, between 0 and the limit.
    ended_unknown: usize,
    /// As last measured, and how much has happened since.
    resident_bytes: usize,
    events: u32,
    /// The least that was measured since freed pages were last returned for being above the second mark.
    least_bytes: usize,
    /// The most that a request has needed and not got, since connections were last closed for memory.
    wanted_bytes: usize,
    /// How many displaced connections have yet to close, and until when at most reading waits for them.
    displaced: usize,
    paused_until: Option<Instant>,
    /// All that the uploads of its connections have brought.
    uploaded_bytes: Arc<AtomicU64>,
}

/// What is known about one open connection.
pub struct Connection {
    activity: Mutex<Activity>,
    evicted: Notify,
    /// Its table's count.
    uploaded_bytes: Arc<AtomicU64>,
    /// Only for reading the kernel's counters.
    pub socket: OnceLock<RawFd>,
    pub admitted_at: Instant,
    pub trail: Trail,
    pub pace: Pace,
    pub meter: Meter,
    pub ping: Ping,
    pub farewell: Farewell,
    /// Since when the bytes that were last read from it may have lain [unread](crate::unread).
    pub unread_since: Mutex<Option<Instant>>,
}

#[derive(Clone, Copy)]
struct Activity {
    last_active: Instant,
    /// [`Table::uploaded_bytes`] when its upload began or last made progress.
    active_at_bytes: u64,
    /// What it has uploaded since then.
    received_bytes: usize,
    /// What it has uploaded in all.
    body_bytes: u64,
    /// Whether some of a body has come since a request was last accepted.
    is_uploading: bool,
    /// When some of a body last came.
    fed_at: Instant,
    /// Whether one of its requests has been accepted.
    is_proven: bool,
    /// Whether one has had a valid token or client certificate.
    has_token: bool,
    /// Whether it was broken off for the receiver's lack of memory.
    is_broken_off: bool,
    /// How many of its requests are waiting for the log.
    appends: usize,
    /// Since when it has waited for a turn, and for how many it has before.
    queued_at: Option<Instant>,
    turns: u32,
    is_evicted: bool,
    is_displaced: bool,
    /// Whether its sender is asked to reconnect, for the [turnover](crate::turnover).
    is_retired: bool,
}

impl Activity {
    fn is_unknown(&self) -> bool {
        self.is_stranger() && self.body_bytes == 0
    }

    /// Whether its grace is over, having begun `since` then. That of an unknown connection is `unknown_grace`.
    fn has_had_grace(&self, since: Instant, now: Instant, unknown_grace: Duration) -> bool {
        let grace = if self.is_unknown() { unknown_grace } else { GRACE };
        self.queued_at.unwrap_or(now) - since >= grace
    }

    /// Whether it has neither had a request accepted, nor shown credentials.
    fn is_stranger(&self) -> bool {
        !self.is_proven && !self.has_token
    }
}

/// How a connection has to close.
pub struct Eviction {
    /// The time that it gets for that.
    pub grace: Duration,
    pub is_displaced: bool,
}

/// A connection's place in the table, which is freed when this is dropped.
pub struct Place {
    connections: Arc<Connections>,
    id: u64,
    pub connection: Arc<Connection>,
}

/// Marks a connection as waiting for the log, until this is dropped.
pub struct Appending<'a>(&'a Connection);

impl Connections {
    pub fn new(limit: usize, spare: Spare) -> Arc<Self> {
        Arc::new(Self { limit, spare, table: Mutex::default(), closed: Notify::new() })
    }

    pub fn count(&self) -> usize {
        self.table.lock().unwrap().open.len()
    }

    /// Whether more are open than the budget is sure to have room for.
    pub fn has_spare(&self) -> bool {
        self.count() > self.spare.assured_connections
    }

    /// Whether a new connection must wait for a place, because most are taken by uploads.
    pub fn is_full_of_uploads(&self) -> bool {
        let table = self.table.lock().unwrap();
        let all = table.open.values().map(|it| it.activity());
        let uploads = all.filter(|it| it.is_uploading && it.last_active.elapsed() < GRACE);
        table.open.len() >= self.limit && uploads.count() > self.limit / 2
    }

    /// Each connection that is being served, with its ID and its socket.
    pub fn sockets(&self) -> Vec<(u64, RawFd, Arc<Connection>)> {
        let table = self.table.lock().unwrap();
        table
            .open
            .iter()
            .filter_map(|(&id, connection)| {
                Some((id, *connection.socket.get()?, connection.clone()))
            })
            .collect()
    }

    /// Whether the connection with this ID is open, so that its socket is still its own.
    pub fn is_open(&self, id: u64) -> bool {
        self.table.lock().unwrap().open.contains_key(&id)
    }

    /// The highest ID of a connection that has had a request accepted, whether or not it is still open.
    pub fn newest_proven(&self) -> Option<u64> {
        let table = self.table.lock().unwrap();
        let proven = table.open.iter().filter(|(_, connection)| connection.is_proven());
        proven.map(|(&id, _)| id).max().max(table.newest_closed_proven)
    }

    /// Waits for a place for a new connection. In a flood, unknown ones get only the grace that `flood_grace` gives just then.
    /// `on_evicted` is told how many others must close.
    pub async fn admit_by(
        self: &Arc<Self>,
        flood_grace: impl Fn() -> Duration,
        on_evicted: impl Fn(usize),
    ) -> Place {
        loop {
            let closed = self.closed.notified();
            let grace = {
                let mut table = self.table.lock().unwrap();
                let grace =
                    if table.ended_unknown > self.limit / 2 { flood_grace() } else { GRACE };
                if table.take_search(grace) {
                    on_evicted(table.evict(self.limit - self.limit / 8 - 1, self.limit, grace));
                }
                let is_affordable = table.is_within(self.spare, self.admitting_bytes());
                if table.open.len() < self.limit && is_affordable {
                    let uploaded_bytes = table.uploaded_bytes.clone();
                    let connection = Connection { uploaded_bytes, ..Connection::new() };
                    let (id, connection) = (table.next_id, Arc::new(connection));
                    table.next_id += 1;
                    table.open.insert(id, connection.clone());
                    return Place { connections: self.clone(), id, connection };
                }
                let excess = if is_affordable { self.limit / 8 } else { table.excess(self.spare) };
                table.displace(excess, self.spare, grace);
                grace
            };
            _ = timeout(RECHECK_INTERVAL.min(grace / 2), closed).await;
        }
    }

    fn admitting_bytes(&self) -> usize {
        self.spare.closing_bytes.midpoint(self.spare.breaking_bytes)
    }

    /// Whether a `connection` that has just read something, and `read_bytes` in all, may stay open.
    pub fn may_go_on(&self, connection: &Connection, read_bytes: usize) -> bool {
        let Activity { is_uploading, is_proven, has_token, .. } = connection.activity();
        let is_suspect = read_bytes > FIRST_REQUEST_BYTES && !is_proven && !has_token;
        let bytes_max = if is_suspect { self.admitting_bytes() } else { self.spare.breaking_bytes };
        let mut table = self.table.lock().unwrap();
        let may_go_on = table.is_within(self.spare, bytes_max)
            || (is_uploading || !is_suspect)
                && table.resident_bytes <= self.spare.breaking_bytes + OVERDRAFT_BYTES_MAX
                && table.make_room(self.spare);
        connection.activity.lock().unwrap().is_broken_off |= !may_go_on;
        may_go_on
    }

    /// Whether `connection` must not read just now, as room is being made.
    pub fn is_paused(&self, connection: &Connection) -> bool {
        let table = self.table.lock().unwrap();
        let is_known =
            || Some(connection.activity()).is_some_and(|it| it.is_proven || it.has_token);
        table.is_paused() && (table.resident_bytes > self.spare.breaking_bytes || !is_known())
    }

    /// Whether `bytes` more can be had for a moment. If not, connections are closed to make room for a retry.
    pub fn has_room_for(&self, bytes: usize) -> bool {
        let mut table = self.table.lock().unwrap();
        let has_room = table.is_within(self.spare, self.spare.breaking_bytes.saturating_sub(bytes));
        table.wanted_bytes = table.wanted_bytes.max(if has_room { 0 } else { bytes });
        has_room
    }

    /// Closes spare connections while memory is short. `on_evicted` is told how many.
    pub async fn keep_within_memory(&self, on_evicted: impl Fn(usize)) -> Infallible {
        loop {
            // Those that were asked last time have closed by then.
            sleep(GRACE + RECHECK_INTERVAL).await;
            let mut table = self.table.lock().unwrap();
            let bytes_max = self.spare.closing_bytes.saturating_sub(table.wanted_bytes);
            (table.events, table.wanted_bytes) = (0, 0);
            if !table.is_within(self.spare, bytes_max) {
                return_freed_pages();
                table.measure();
                let excess = table.resident_bytes.saturating_sub(bytes_max).div_ceil(FREED_BYTES);
                let (open, assured) = (table.open.len(), self.spare.assured_connections);
                let target = open.saturating_sub(excess).max(assured - assured / 8);
                on_evicted(table.evict(target, open, GRACE));
            }
        }
    }

    /// Returns once no connection is open.
    pub async fn all_closed(&self) {
        loop {
            let closed = self.closed.notified();
            if self.count() == 0 {
                return;
            }
            closed.await;
        }
    }
}

impl Table {
    /// Where the memory cannot be measured, there are no spare connections.
    fn measure(&mut self) {
        self.resident_bytes = resident_bytes().unwrap_or(usize::MAX);
    }

    /// Whether there is no spare connection, or the process has no more than `bytes_max`.
    fn is_within(&mut self, spare: Spare, bytes_max: usize) -> bool {
        if self.open.len() <= spare.assured_connections {
            self.events = 0;
            return true;
        } else if self.events == 0 {
            self.measure();
            self.least_bytes = self.least_bytes.min(self.resident_bytes);
            // A connection is broken off only after a read, which has touched fresh pages. Those must not add up.
            if self.resident_bytes
                > spare.breaking_bytes.max(self.least_bytes.saturating_add(UNRETURNED_BYTES_MAX))
            {
                return_freed_pages();
                self.measure();
                self.least_bytes = self.resident_bytes;
            }
        }
        self.events = (self.events + 1) % EVENTS_PER_MEASUREMENT;
        self.resident_bytes <= bytes_max
    }

    /// Whether it is time to search for connections to close, if unknown ones have this `grace`.
    fn take_search(&mut self, grace: Duration) -> bool {
        let is_due = self.searched.is_none_or(|(at, id)| {
            self.next_id - id >= self.open.len() as u64 / NEW_FRACTION_PER_SEARCH
                || at.elapsed() >= RECHECK_INTERVAL.min(grace / 2)
        });
        self.searched = is_due.then(|| (Instant::now(), self.next_id)).or(self.searched);
        is_due
    }

    fn is_paused(&self) -> bool {
        self.paused_until.is_some_and(|until| Instant::now() < until)
    }

    /// How many connections must go to get the memory down to the first mark.
    fn excess(&self, spare: Spare) -> usize {
        let excess = self.resident_bytes.saturating_sub(spare.closing_bytes).div_ceil(FREED_BYTES);
        let kept = spare.assured_connections - spare.assured_connections / 8;
        excess.min(self.open.len().saturating_sub(kept))
    }

    /// Displaces that many, and pauses reading until they are gone. Returns false if none can be displaced, not even
    /// once its grace is over.
    fn make_room(&mut self, spare: Spare) -> bool {
        if !self.is_paused() {
            self.displace(self.excess(spare), spare, GRACE);
            let can_wait = self.displaced > 0 || self.open.values().any(|it| !it.is_proven());
            self.paused_until = can_wait.then(|| Instant::now() + RECHECK_INTERVAL);
        }
        self.paused_until.is_some()
    }

    /// Displaces up to `count` connections, the least active first, unless others are still on their way out.
    fn displace(&mut self, count: usize, spare: Spare, unknown_grace: Duration) {
        if self.displaced > 0 {
            return;
        }
        let strangers = self.open.values().filter(|it| it.activity().is_stranger()).count();
        let is_flooded = strangers > self.open.len() / 4;
        let may_go = |it: &Activity| if is_flooded { it.is_stranger() } else { !it.is_proven };
        let all = self.open.values().map(|connection| (connection, connection.activity()));
        let mut all = Vec::from_iter(all.filter(|(_, it)| !it.is_evicted && it.appends == 0));
        let uploads = all.iter().filter(|(_, it)| it.is_uploading).count();
        let uploads = uploads.max(spare.assured_connections) as u64;
        let overtaken_before =
            self.uploaded_bytes.load(Relaxed).saturating_sub(uploads * OVERTAKING_BYTES);
        let now = Instant::now();
        all.retain(|(_, it)| {
            it.is_uploading && it.active_at_bytes < overtaken_before
                || may_go(it) && it.has_had_grace(it.last_active.max(it.fed_at), now, unknown_grace)
        });
        all.sort_unstable_by_key(|(_, it)| it.last_active);
        for (connection, _) in all.into_iter().take(count) {
            connection.activity.lock().unwrap().is_displaced = true;
            connection.evict();
            self.displaced += 1;
        }
    }

    /// Asks connections to close until `target` of `limit` remain, as far as their grace allows. Returns how
    /// many were asked.
    fn evict(&self, target: usize, limit: usize, unknown_grace: Duration) -> usize {
        if self.open.len() <= target {
            return 0;
        }
        let all = self.open.values().map(|connection| (connection, connection.activity()));
        let mut staying: Vec<_> = all.filter(|(_, activity)| !activity.is_evicted).collect();
        let excess = staying.len().saturating_sub(target);
        let is_unproven = |(_, activity): &(_, Activity)| !activity.is_proven;
        if staying.iter().filter(|(_, it)| it.is_stranger()).count() > limit / 4 {
            staying.retain(|(_, it)| it.is_stranger());
        } else if staying.iter().filter(|entry| is_unproven(entry)).count() > limit / 4 {
            staying.retain(is_unproven);
        }
        let now = Instant::now();
        staying.retain(|(_, it)| {
            it.is_proven && !it.is_uploading || it.has_had_grace(it.last_active, now, unknown_grace)
        });
        if excess < staying.len() {
            staying.select_nth_unstable_by_key(excess, |(_, activity)| activity.last_active);
            staying.truncate(excess);
        }
        staying.iter().for_each(|(connection, _)| connection.evict());
        staying.len()
    }
}

impl Connection {
    /// Whether this receiver has closed it, or has asked its client to.
    pub fn is_ended_by_us(&self) -> bool {
        self.is_given_up() || self.trail.is_dismissed() || self.ping.has_closed()
    }

    /// Whether it is a Collector's and has [broken](crate::farewell), if it ends now.
    pub fn has_broken(&self) -> bool {
        const AGE_MIN: Duration = Duration::from_millis(etg_core::SenderFact::STEADY_MILLIS_MIN);
        self.farewell.is_missing()
            && self.admitted_at.elapsed() >= AGE_MIN
            && !self.ping.was_just_sent()
    }

    pub fn new() -> Self {
        let activity = Activity {
            last_active: Instant::now(),
            active_at_bytes: 0,
            received_bytes: 0,
            body_bytes: 0,
            is_uploading: false,
            fed_at: Instant::now(),
            is_proven: false,
            has_token: false,
            is_broken_off: false,
            appends: 0,
            queued_at: None,
            turns: 0,
            is_evicted: false,
            is_displaced: false,
            is_retired: false,
        };
        let (evicted, uploaded_bytes, socket, trail, pace, unread_since) = Default::default();
        Self {
            activity: Mutex::new(activity),
            evicted,
            uploaded_bytes,
            socket,
            trail,
            pace,
            meter: Meter::default(),
            ping: Ping::default(),
            farewell: Farewell::default(),
            unread_since,
            admitted_at: Instant::now(),
        }
    }

    /// Asks the connection to close, once it has answered the requests that it has begun.
    pub fn evict(&self) {
        self.activity.lock().unwrap().is_evicted = true;
        self.evicted.notify_one();
    }

    /// Has its sender asked to reconnect, once the requests that it has begun are answered.
    pub fn retire(&self) {
        self.activity.lock().unwrap().is_retired = true;
    }

    /// Whether it was [retired](Self::retire).
    pub fn is_retired(&self) -> bool {
        self.activity().is_retired
    }

    /// Returns when the connection has to close.
    pub async fn evicted(&self) -> Eviction {
        self.evicted.notified().await;
        let Activity { is_proven, is_displaced, .. } = self.activity();
        Eviction {
            grace: if is_proven && !is_displaced { GRACE } else { Duration::ZERO },
            is_displaced,
        }
    }

    /// Records that a request was accepted.
    pub fn record_accepted(&self) {
        let mut activity = self.activity.lock().unwrap();
        (activity.last_active, activity.received_bytes) = (Instant::now(), 0);
        (activity.is_uploading, activity.is_proven) = (false, true);
    }

    /// Records that a request has had a valid token or client certificate.
    pub fn record_token(&self) {
        self.activity.lock().unwrap().has_token = true;
    }

    /// Records that it has sent nothing since it was `opened_at`, which was before it got its place.
    pub fn record_silent_since(&self, opened_at: Instant) {
        let mut activity = self.activity.lock().unwrap();
        (activity.last_active, activity.fed_at) = (opened_at, opened_at);
    }

    /// Whether it has neither shown credentials, nor begun an upload where it needs none.
    pub fn is_unknown(&self) -> bool {
        self.activity().is_unknown()
    }

    /// Stops its grace from running, unless it has had its [`SAFE_TURNS`].
    pub fn begin_wait_for_turn(&self) {
        let mut activity = self.activity.lock().unwrap();
        if activity.turns < SAFE_TURNS {
            activity.queued_at.get_or_insert_with(Instant::now);
        }
    }

    pub fn end_wait_for_turn(&self) {
        let mut activity = self.activity.lock().unwrap();
        if let Some(queued_at) = activity.queued_at.take() {
            let now = Instant::now();
            let later = |at: Instant| now.min(at + (now - queued_at));
            (activity.last_active, activity.fed_at) =
                (later(activity.last_active), later(activity.fed_at));
            activity.turns += 1;
        }
    }

    /// Whether [`Connections::may_go_on`] has said no.
    pub fn is_broken_off(&self) -> bool {
        self.activity().is_broken_off
    }

    /// Whether the receiver is closing it, or has.
    pub fn is_given_up(&self) -> bool {
        let Activity { is_evicted, is_broken_off, .. } = self.activity();
        is_evicted || is_broken_off
    }

    /// How many bytes of bodies have arrived on it.
    pub fn body_bytes(&self) -> u64 {
        self.activity.lock().unwrap().body_bytes
    }

    /// Records that `bytes` of a body have arrived.
    pub fn record_received(&self, bytes: usize) {
        let mut activity = self.activity.lock().unwrap();
        let uploaded_bytes = self.uploaded_bytes.fetch_add(bytes as u64, Relaxed);
        if !std::mem::replace(&mut activity.is_uploading, true) {
            activity.active_at_bytes = uploaded_bytes;
        }
        activity.body_bytes += bytes as u64;
        let before = activity.received_bytes;
        (activity.fed_at, activity.received_bytes) = (Instant::now(), before + bytes);
        if before / ACTIVE_BYTES < activity.received_bytes / ACTIVE_BYTES {
            activity.last_active = Instant::now();
        }
        if activity.received_bytes >= PROGRESS_BYTES {
            activity.received_bytes = 0;
            activity.active_at_bytes = uploaded_bytes + bytes as u64;
        }
    }

    /// Whether a request of this connection has ever been accepted.
    pub fn is_proven(&self) -> bool {
        self.activity().is_proven
    }

    pub fn begin_append(&self) -> Appending<'_> {
        self.activity.lock().unwrap().appends += 1;
        Appending(self)
    }

    /// Whether a request is waiting for the log. To close the connection now would make the client
    /// send that request again.
    pub fn is_appending(&self) -> bool {
        self.activity().appends > 0
    }

    fn activity(&self) -> Activity {
        *self.activity.lock().unwrap()
    }
}

impl Drop for Appending<'_> {
    fn drop(&mut self) {
        self.0.activity.lock().unwrap().appends -= 1;
    }
}

impl Place {
    /// Whether its client has shown that it is no stranger, or the table is so crowded with senders that it likely is none.
    pub fn may_be_a_sender(&self) -> bool {
        let Activity { is_proven, has_token, .. } = self.connection.activity();
        let evicted_at = self.connections.table.lock().unwrap().proven_evicted_at;
        is_proven || has_token || evicted_at.is_some_and(|it| it.elapsed() < CROWDED_FOR)
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut table = self.connections.table.lock().unwrap();
        table.open.remove(&self.id);
        table.ended_unknown = match self.connection.is_unknown() {
            true => self.connections.limit.min(table.ended_unknown + 1),
            false => table.ended_unknown.saturating_sub(1),
        };
        let proven = self.connection.is_proven().then_some(self.id);
        table.newest_closed_proven = table.newest_closed_proven.max(proven);
        if proven.is_some() && self.connection.is_given_up() {
            table.proven_evicted_at = Some(Instant::now());
        }
        if self.connection.activity().is_displaced {
            table.displaced -= 1;
            if table.displaced == 0 && table.open.len() > self.connections.spare.assured_connections
            {
                return_freed_pages();
            }
            if table.displaced == 0 {
                (table.events, table.paused_until) = (0, None);
            }
        }
        self.connections.closed.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NO_SPARE: Spare = Spare { assured_connections: 16, closing_bytes: 0, breaking_bytes: 0 };

    impl Connections {
        async fn admit(self: &Arc<Self>, on_evicted: impl Fn(usize)) -> Place {
            self.admit_by(|| GRACE, on_evicted).await
        }
    }

    async fn open(connections: &Arc<Connections>, count: usize) -> Vec<Place> {
        let mut places = Vec::new();
        for _ in 0..count {
            places.push(connections.admit(drop).await);
            tokio::time::advance(GRACE).await;
        }
        places
    }

    fn evicted(places: &[Place]) -> Vec<u64> {
        let evicted = places.iter().filter(|place| place.connection.activity().is_evicted);
        evicted.map(|place| place.id).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn the_least_active_connection_makes_room() {
        let connections = Connections::new(16, NO_SPARE);
        let places = open(&connections, 14).await;
        for place in places.iter().rev() {
            place.connection.record_accepted();
            tokio::time::advance(GRACE).await;
        }
        assert!(evicted(&places).is_empty());
        open(&connections, 1).await;
        assert_eq!(evicted(&places), [13]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_large_table_is_not_searched_for_each_new_connection() {
        let connections = Connections::new(4_096, Spare { assured_connections: 4_096, ..NO_SPARE });
        let (mut places, searches) = (open(&connections, 3_584).await, std::cell::Cell::new(0));
        for _ in 0..280 {
            places.push(connections.admit(|_| searches.set(searches.get() + 1)).await);
        }
        assert!(searches.get() <= 10 && evicted(&places).len() >= 250, "{searches:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_first_upload_is_safe_while_it_makes_progress_but_a_trickle_is_not() {
        let connections = Connections::new(16, NO_SPARE);
        let places = open(&connections, 14).await;
        places[0].connection.record_received(PROGRESS_BYTES);
        places[1].connection.record_received(1);
        open(&connections, 1).await;
        assert_eq!(evicted(&places), [1]);
    }

    /// A full table of new connections, 100 ms after so many others have ended with a token and so many without.
    async fn new_after(senders: usize, strangers: usize) -> (Arc<Connections>, Vec<Place>) {
        let (connections, mut places) = (Connections::new(16, NO_SPARE), Vec::new());
        for number in 0..strangers + senders {
            let place = connections.admit(drop).await;
            (number >= strangers).then(|| place.connection.record_token());
        }
        for _ in 0..16 {
            places.push(connections.admit(drop).await);
        }
        tokio::time::advance(Duration::from_millis(100)).await;
        (connections, places)
    }

    #[tokio::test(start_paused = true)]
    async fn the_grace_is_shortened_in_a_flood_but_not_for_a_crowd_of_senders() {
        for (senders, strangers, is_flood) in [(0, 16, true), (16, 0, false), (10, 1_000, false)] {
            let (connections, places) = new_after(senders, strangers).await;
            _ = timeout(GRACE / 10, connections.admit_by(|| GRACE / 10, drop)).await;
            assert_eq!(!evicted(&places).is_empty(), is_flood);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_connection_uses_up_no_grace_while_it_waits_for_its_first_turns() {
        let (connections, places) = new_after(0, 0).await;
        for turn in 0..=SAFE_TURNS {
            assert!(evicted(&places).is_empty(), "it is closed in turn {turn}");
            places.iter().for_each(|it| it.connection.begin_wait_for_turn());
            _ = timeout(GRACE, connections.admit(drop)).await;
            places.iter().for_each(|it| it.connection.end_wait_for_turn());
        }
        assert!(!evicted(&places).is_empty());
    }

    /// Three connections that have long been stalled take nearly all the memory.
    async fn short_of_memory() -> Arc<Connections> {
        let spare = Spare { assured_connections: 2, closing_bytes: 0, breaking_bytes: 1_000 };
        let connections = Connections::new(16, spare);
        let open = (0..3).map(|id| (id, Arc::new(Connection::new()))).collect();
        *connections.table.lock().unwrap() =
            Table { open, resident_bytes: 900, events: 1, ..Table::default() };
        tokio::time::advance(10 * GRACE).await;
        connections
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_connections_give_way_to_a_new_sender_without_a_token() {
        let (connections, sender) = (short_of_memory().await, Connection::new());
        sender.record_received(300_000);
        assert!(connections.may_go_on(&sender, 300_000), "the sender is broken off");
    }

    /// A full table, each of whose connections has uploaded so many `bytes` in turn, a millisecond apart.
    async fn uploading(bytes: usize) -> (Arc<Connections>, Vec<Place>) {
        let connections = Connections::new(64, Spare { assured_connections: 64, ..NO_SPARE });
        let mut places = Vec::new();
        for _ in 0..64 {
            places.push(connections.admit(drop).await);
            places[places.len() - 1].connection.record_received(bytes);
            tokio::time::advance(Duration::from_millis(1)).await;
        }
        (connections, places)
    }

    #[tokio::test(start_paused = true)]
    async fn nothing_is_read_or_admitted_until_the_uploads_that_have_stalled_longest_are_gone() {
        let (connections, mut places) = uploading(400_000).await;
        places[0].connection.record_received(PROGRESS_BYTES);
        assert!(timeout(RECHECK_INTERVAL, connections.admit(drop)).await.is_err());
        assert_eq!(evicted(&places), Vec::from_iter(1..=8));
        assert!(places[1].connection.is_given_up());

        assert!(connections.table.lock().unwrap().make_room(NO_SPARE));
        assert!(connections.is_paused(&places[0].connection));
        places.retain(|it| !it.connection.activity().is_evicted);
        assert!(!connections.is_paused(&places[0].connection));
    }

    #[tokio::test(start_paused = true)]
    async fn senders_that_are_slow_together_are_not_displaced() {
        let (connections, places) = uploading(20_000).await;
        for _ in 0..20 {
            assert!(timeout(GRACE / 5, connections.admit(drop)).await.is_err());
            places.iter().for_each(|it| it.connection.record_received(20_000));
        }
        assert!(evicted(&places).is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_on_slow_links_is_not_closed_for_those_who_come_next() {
        let (connections, places) = uploading(2_000).await;
        places.iter().step_by(2).for_each(|it| it.connection.record_accepted());
        for _ in 0..10 {
            places.iter().for_each(|it| it.connection.record_received(2_000));
            assert!(timeout(GRACE / 2, connections.admit(drop)).await.is_err());
        }
        assert!(evicted(&places).is_empty() && connections.is_full_of_uploads());
    }

    #[tokio::test(start_paused = true)]
    async fn strangers_that_send_much_are_broken_off_before_anyone_else() {
        let connections = short_of_memory().await;
        let (client, stranger) = (Connection::new(), Connection::new());
        client.record_accepted();
        assert!(connections.may_go_on(&client, 400_000) && connections.may_go_on(&stranger, 2_000));
        assert!(!connections.may_go_on(&stranger, 400_000));
        assert!(stranger.is_broken_off() && !client.is_broken_off());
        let newcomer = Connection::new();
        newcomer.record_token();
        assert!(connections.may_go_on(&newcomer, 400_000));
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_of_strangers_displaces_only_strangers() {
        let connections = Connections::new(16, NO_SPARE);
        let clients = open(&connections, 6).await;
        clients.iter().for_each(|place| place.connection.record_accepted());
        tokio::time::advance(GRACE).await;
        let strangers = open(&connections, 10).await;
        assert!(evicted(&clients).is_empty());
        assert_eq!(evicted(&strangers), [6, 7]);
    }

    #[tokio::test(start_paused = true)]
    async fn nor_does_it_cost_a_first_upload_that_has_shown_the_token_and_pauses() {
        let connections = Connections::new(16, NO_SPARE);
        let sender = open(&connections, 1).await;
        sender[0].connection.record_token();
        sender[0].connection.record_received(1);
        let strangers = open(&connections, 15).await;
        assert_eq!((evicted(&sender), evicted(&strangers)), (vec![], vec![1, 2]));
        connections.table.lock().unwrap().displace(16, NO_SPARE, GRACE);
        assert!(evicted(&sender).is_empty() && evicted(&strangers).len() == 15);
    }

    #[tokio::test(start_paused = true)]
    async fn a_new_connection_is_taken_for_a_sender_only_while_senders_crowd_each_other_out() {
        let connections = Connections::new(16, NO_SPARE);
        let mut places = open(&connections, 2).await;
        places[1].connection.record_accepted();
        places[1].connection.evict();
        assert!(!places[0].may_be_a_sender() && places.pop().unwrap().may_be_a_sender());
        assert!(places[0].may_be_a_sender());
        tokio::time::advance(CROWDED_FOR).await;
        assert!(!places[0].may_be_a_sender());
    }
}
