//! Notices when requests still reach this receiver, but nothing that it sends reaches the senders.
//!
//! A sender that gets no acknowledgement from TCP sends the same data again, after about 0.2, 0.6 and 1.4 s.
//! The kernel counts those segments, although they bring no new byte. That tells such a cut from a client
//! that has vanished, which sends nothing, and from an idle one, whose keep-alive probes are far apart.
//!
//! Replies count as lost once a connection has repeated itself [`REPEATS_MIN`] times, and **no client at
//! all** has acknowledged a byte since the first time. So one client's bad link is not taken for a fault of
//! the receiver. Only connections count that have had a request accepted, so a stranger cannot delay traces.
//!
//! A cut in both directions brings no repeats. So the kernel sends keep-alive probes on all those connections whenever they
//! are idle. One that does not answer is [evidence](crate::evidence) for its own traces. A few are also *sentinels*
//! for the whole receiver. Replies are in doubt as soon as none of them answers, and lost once each has
//! left [`UNANSWERED_MIN`] probes unanswered. That holds for a single one too. Its client may have vanished, but a
//! sender that is cut off looks just the same, and its spans must be awaited. A sentinel that stays silent while any
//! other client is heard is dismissed, so no client can make a fault of a receiver that serves others.
//!
//! Such a cut shows only with the next probe. So while there are sentinels, the receiver confirms time only up to when a
//! client was last heard. That adds about 0.2 s to every trace's wait, and up to 1.4 s while all clients are idle.
//!
//! A sender that has no connection cannot be seen, because its handshake never completes. That is the state of
//! every sender once it has timed out. So replies stay lost until some client is heard to get one, or until
//! nothing has shown the fault for as long as senders retry. A balancer that was cut off is also heard by its
//! [health checks](crate::health_checks). Behind a balancer, the log's return ends a [cut of the whole machine](crate::machine_cut).
//!
//! The same look at all connections finds the gaps by which the [uplink](crate::uplink) is judged.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::os::fd::RawFd;
use std::sync::Arc;
use std::time::Duration;

use etg_log::Replies;
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep, sleep_until};
use tracing::warn;

use crate::connections::Connection;
use crate::machine_cut::MachineCut;
use crate::ping::Traffic;
use crate::receiver::Receiver;
use crate::tcp::{self, PathQuality};
use crate::uplink::{Gap, Survey, Uplink};

const INTERVAL: Duration = Duration::from_millis(200);
/// Between two looks at all connections, it looks so often at so many that are being sent something.
const GLANCES: u32 = 4;
const GLANCED_MAX: usize = 4;
const REPEATS_MIN: u32 = 3;
/// TCP doubles its delay each time. After N repeats, the next must come within N times this.
const REPEAT_GAP: Duration = Duration::from_millis(1250);
const SENTINELS_MAX: usize = 8;
/// While replies are lost, more are appointed, in case the clients of the first have all vanished.
const SENTINELS_WHILE_LOST_MAX: usize = 64;
/// A sentinel is probed this often while it is idle, and closed once so many probes have had no answer.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A connection has stopped answering if a probe has had no answer for this long and two round trips.
const ANSWER_TIME_MAX: Duration = Duration::from_millis(200);
/// By this long after a client was last heard, a probe has been answered or replies are in doubt.
const UNHEARD_MAX: Duration = Duration::from_secs(2);
const PROBES_MAX: i32 = 120;
/// Bare acknowledgements that are this close together answer our probes. A client's own probes are further apart.
const ANSWER_GAP_MAX: Duration = Duration::from_millis(2500);
/// It is silent once so many probes or retransmissions in a row have had none.
const UNANSWERED_MIN: u8 = 3;
/// Retransmissions on a slow link can be far apart. So replies are also lost once they have been in doubt for this long.
const DOUBT_TIME_MAX: Duration = Duration::from_secs(3);

/// What the kernel has counted for one connection.
#[derive(Clone, Copy, Default)]
struct Counters {
    data_segments_in: u32,
    /// Those without data, as long as neither end has begun to close.
    bare_segments_in: Option<u32>,
    bytes_received: u64,
    bytes_acknowledged: u64,
    /// Whether a packet has ever come out of order.
    has_had_gap: bool,
    round_trip_min: Duration,
    path: PathQuality,
    /// Keep-alive probes or retransmissions in a row.
    unanswered: u8,
    /// Since when nothing has come, if a probe or a retransmission is overdue.
    silent_for: Option<Duration>,
    /// When the last data was sent, if the client has acknowledged that.
    heard_after: Option<Instant>,
    traffic: Option<Traffic>,
    /// Whether the other end has closed or reset it, or the kernel has given it up.
    has_ended: bool,
}

/// A connection that was silent at the last look.
struct Silent {
    connection: Arc<Connection>,
    time: Duration,
    /// Whether its packets were lost, and not only its ping was unanswered.
    is_cut_off: bool,
    body_bytes: u64,
}

impl Silent {
    /// It has been silent for this `time`, and `stuck_for` so long if its packets are lost.
    fn new(connection: Arc<Connection>, time: Duration, stuck_for: Option<Duration>) -> Self {
        let (is_cut_off, body_bytes) = (stuck_for.is_some(), connection.body_bytes());
        Self { connection, time, is_cut_off, body_bytes }
    }
}

/// A run of segments that have brought nothing new.
#[derive(Clone, Copy)]
struct Repeats {
    count: u32,
    first: Instant,
    last: Instant,
}

#[derive(Default)]
struct Detector {
    /// For how long senders keep trying.
    patience: Duration,
    connections: HashMap<u64, (Counters, Option<Repeats>)>,
    /// Each with the time of its last bare segment.
    sentinels: HashMap<u64, Option<Instant>>,
    newest_proven: Option<u64>,
    looked_at: Option<Instant>,
    /// Some client has shown after this time that it gets our packets.
    heard_after: Option<Instant>,
    /// Since when every sentinel has been waiting for an answer.
    unanswered_since: Option<Instant>,
    /// While replies are lost: when that last showed.
    lost_at: Option<Instant>,
    /// Since the last look, a client that had fallen silent has resumed its health checks, or a cut of the machine has healed.
    is_checked_again: bool,
}

impl Detector {
    /// Takes in the counters of all connections, by their IDs. `newest_proven` may be closed by now.
    fn observe(
        &mut self,
        now: Instant,
        all: impl Iterator<Item = (u64, Counters)>,
        newest_proven: Option<u64>,
    ) -> Replies {
        let before = std::mem::take(&mut self.connections);
        let last_look = self.looked_at.replace(now).unwrap_or(now);
        let mut is_heard =
            std::mem::replace(&mut self.newest_proven, newest_proven) < newest_proven;
        is_heard |= self.is_checked_again;
        let mut has_fallen_silent = false;
        for (id, counters) in all {
            let (last, repeats) = before.get(&id).copied().unwrap_or_default();
            let [was_silent, is_silent] =
                [last, counters].map(|it| it.unanswered >= UNANSWERED_MIN);
            is_heard |= counters.bytes_acknowledged > last.bytes_acknowledged;
            self.heard_after = self.heard_after.max(counters.heard_after);
            let bare = counters.bare_segments_in.zip(last.bare_segments_in);
            if let Some(at) = self.sentinels.get_mut(&id)
                && bare.is_some_and(|(count, before)| count != before)
            {
                if counters.unanswered == 0 {
                    self.heard_after = self.heard_after.max(Some(last_look));
                }
                let previous = at.replace(now).filter(|_| counters.unanswered == 0);
                let gaps = ANSWER_GAP_MAX / 4..ANSWER_GAP_MAX;
                is_heard |= previous.is_some_and(|previous| gaps.contains(&(now - previous)));
            }
            has_fallen_silent |= is_silent && !was_silent;
            let mut repeats = repeats.filter(|it| now - it.last < REPEAT_GAP * it.count);
            if counters.bytes_received > last.bytes_received {
                repeats = None;
            } else if counters.data_segments_in != last.data_segments_in {
                let repeats = repeats.get_or_insert(Repeats { count: 0, first: now, last: now });
                (repeats.count, repeats.last) = (repeats.count + 1, now);
                if repeats.count >= REPEATS_MIN || self.lost_at.is_some() {
                    self.lost_at = Some(now);
                }
            }
            self.connections.insert(id, (counters, repeats));
        }
        let unanswered = |id: &u64| Some(self.connections.get(id)?.0.unanswered);
        let was_waiting = |id: &u64| before.get(id).is_some_and(|it| it.0.unanswered > 0);
        self.sentinels.retain(|id, _| {
            let is_silent = |count| count >= UNANSWERED_MIN || count > 0 && was_waiting(id);
            unanswered(id).is_some_and(|count| !(is_heard && is_silent(count)))
        });
        let fewest = self.sentinels.keys().filter_map(unanswered).min().unwrap_or(0);
        let since = self.unanswered_since.filter(|_| !is_heard).unwrap_or(now);
        self.unanswered_since = (fewest > 0).then_some(since);
        let overdue_at =
            self.unanswered_since.map(|it| it + DOUBT_TIME_MAX).filter(|&it| it <= now);
        let has_all_silent = has_fallen_silent && fewest >= UNANSWERED_MIN;
        self.lost_at = self.lost_at.max(overdue_at).max(has_all_silent.then_some(now));
        if is_heard {
            self.heard_after = self.heard_after.max(Some(last_look));
            self.connections.values_mut().for_each(|(_, repeats)| *repeats = None);
        }
        self.lost_at = self.lost_at.filter(|&at| !is_heard && now - at < self.patience);
        self.verdict(now)
    }

    /// Since when a cut could have gone unnoticed so far.
    fn unheard_since(&self, now: Instant) -> Option<Instant> {
        let heard = self.heard_after.filter(|_| !self.sentinels.is_empty())?;
        // A client that keeps sending, and is owed no reply, gets no probes.
        Some(if self.unanswered_since.is_some() { heard } else { heard.max(now - UNHEARD_MAX) })
    }

    fn verdict(&self, now: Instant) -> Replies {
        let runs = self.connections.values().filter_map(|(_, repeats)| *repeats);
        // The request was sent one retransmission earlier, and that may have come just after a look.
        let repeated = runs.map(|it| it.first - 2 * INTERVAL);
        // At its first look a probe may just be on its way. The cut can have come right after the probe before it.
        let unanswered = self.unanswered_since.filter(|&it| it < now && now - it < DOUBT_TIME_MAX);
        match repeated.chain(unanswered.map(|it| it - PROBE_INTERVAL - INTERVAL)).min() {
            _ if self.lost_at.is_some() => Replies::Lost,
            None => Replies::Arriving,
            Some(since) => Replies::InDoubt { since },
        }
    }

    /// Makes `id` a sentinel if there is a vacancy, and returns whether it has.
    fn appoint(&mut self, id: u64) -> bool {
        let count_max =
            if self.lost_at.is_some() { SENTINELS_WHILE_LOST_MAX } else { SENTINELS_MAX };
        let is_silent = self.connections.get(&id).is_some_and(|it| it.0.unanswered > 0);
        let is_new =
            self.sentinels.len() < count_max && !self.sentinels.contains_key(&id) && !is_silent;
        self.sentinels.extend(is_new.then_some((id, None)));
        is_new
    }
}

/// Keeps telling the `receiver`'s appender and its evidence what becomes of its replies.
pub async fn watch(receiver: &Receiver) -> Infallible {
    let Receiver { connections, appender, uplink, .. } = receiver;
    let mut silent = HashMap::<u64, Silent>::new();
    let (mut detector, mut was_lost) = (Detector::default(), false);
    // The clients that have been silent since replies were last arriving.
    let mut cut_off = HashSet::new();
    let (mut machine_cut, mut has_machine_healed) = (MachineCut::default(), false);
    let mut glanced = Vec::<(u64, RawFd)>::new();
    let hold_time_back =
        |detector: &Detector| appender.set_unheard_since(detector.unheard_since(Instant::now()));
    loop {
        let next_look = Instant::now() + INTERVAL;
        while !glanced.is_empty() && Instant::now() + INTERVAL / GLANCES < next_look {
            sleep(INTERVAL / GLANCES).await;
            glanced.retain(|&(id, _)| connections.is_open(id));
            let heard_after = glanced.iter().filter_map(|it| counters(it.1)?.heard_after).max();
            detector.heard_after = detector.heard_after.max(heard_after);
            hold_time_back(&detector);
        }
        sleep_until(next_look).await;
        let mut in_use = Vec::new();
        let (mut all, mut were_silent) = (Vec::new(), std::mem::take(&mut silent));
        let (proven, unproven) = connections.sockets().into_iter().partition(|it| it.2.is_proven());
        let mut survey = survey_of(receiver, unproven);
        for (id, socket, connection) in proven {
            if !detector.connections.contains_key(&id) {
                keep_alive(socket);
            }
            detector.appoint(id);
            let Some(counters) = counters(socket) else { continue };
            let last = detector.connections.get(&id).map_or(0, |it| it.0.bytes_received);
            let has_gap = add_to(&mut survey, (id, socket), &connection, &counters);
            let is_behind_gap = has_gap && counters.bytes_received == last;
            let stuck_for = stuck_for(uplink, id, &counters, is_behind_gap);
            let silent_for = stuck_for.max(unanswered_for(&connection, socket, &counters));
            // A socket that has ended is not silent, and has not answered either.
            let silent_for = silent_for.filter(|_| !counters.has_ended);
            if !counters.has_ended && (were_silent.remove(&id).is_some() || silent_for.is_some()) {
                receiver.note_probe(&connection, silent_for);
            }
            if connection.is_appending() {
                in_use.push((Reverse(counters.bytes_received.saturating_sub(last)), (id, socket)));
            }
            silent.extend(silent_for.map(|it| (id, Silent::new(connection, it, stuck_for))));
            all.push((id, counters));
        }
        note_closed(receiver, &mut machine_cut, were_silent.into_values());
        cut_off.extend(silent.values().filter_map(|it| it.connection.trail.address.get().copied()));
        let resumed = detector.looked_at.map(|it| receiver.health_checks.resumed_after(it));
        detector.is_checked_again = resumed.iter().flatten().any(|it| cut_off.contains(it))
            || has_machine_healed && silent.is_empty() && receiver.is_balanced();
        detector.patience = receiver.sender_patience();
        let replies =
            detector.observe(Instant::now(), all.into_iter(), connections.newest_proven());
        if replies == Replies::Arriving {
            cut_off.clear();
        }
        let reaches_log = appender.reason_not_ready().is_none();
        has_machine_healed = machine_cut.has_healed(replies, reaches_log, Instant::now());
        let is_lost = replies == Replies::Lost;
        if !std::mem::replace(&mut was_lost, is_lost) && is_lost {
            warn!("senders get no packets from this receiver, so traces wait for them to retry");
        }
        appender.set_replies(replies);
        uplink.on_survey(&Survey { is_cut_off: is_lost, ..survey });
        receiver.look_at_queues(Handle::current().metrics().worker_total_busy_duration(0));
        hold_time_back(&detector);
        in_use.sort_unstable();
        glanced = in_use.into_iter().map(|it| it.1).take(GLANCED_MAX).collect();
    }
}

/// Takes in the connections that have `closed` after a silence of some length. If neither the `receiver` nor its kernel has given one up,
/// its client can be reached again.
fn note_closed(
    receiver: &Receiver,
    machine_cut: &mut MachineCut,
    closed: impl Iterator<Item = Silent>,
) {
    for Silent { connection, time, is_cut_off, body_bytes } in closed {
        // The rest of an upload shows as well that packets were held up on their way.
        let was_cut_off = is_cut_off || connection.body_bytes() > body_bytes;
        let has_timed_out = is_cut_off && time >= PROBE_INTERVAL * (PROBES_MAX as u32 - 1);
        if has_timed_out || !receiver.on_silence_ended(&connection, time, was_cut_off) {
            machine_cut.on_client_given_up();
        }
    }
}

/// Adds what the `counters` of a `connection` show to the `survey`. Returns whether it has a gap.
fn add_to(
    survey: &mut Survey,
    (id, socket): (u64, RawFd),
    connection: &Connection,
    counters: &Counters,
) -> bool {
    let Some(&address) = connection.trail.address.get() else { return false };
    if counters.path.is_congested() {
        let longest = survey.congested.entry(address).or_default();
        *longest = counters.path.peak_queueing.max(*longest);
    }
    let has_gap = counters.has_had_gap && tcp::has_gap(socket);
    survey.gaps.extend(has_gap.then_some(Gap {
        connection: id,
        address,
        position: counters.bytes_received,
        round_trip: counters.round_trip_min,
        is_silent: counters.silent_for.is_some(),
    }));
    has_gap
}

/// A survey of those `unproven` connections that come from a sender's address. One that retries over HTTP/1 has no other.
fn survey_of(receiver: &Receiver, mut unproven: Vec<(u64, RawFd, Arc<Connection>)>) -> Survey {
    unproven.retain(|it| it.2.trail.address.get().is_some_and(|it| receiver.uplink.knows(it)));
    let mut survey = Survey::default();
    for (id, socket, connection) in unproven {
        let has_gap =
            counters(socket).is_some_and(|it| add_to(&mut survey, (id, socket), &connection, &it));
        // Only probes show that its client has given it up, as that news waits behind the gap.
        if has_gap && receiver.uplink.gap_age(id).is_none() {
            keep_alive(socket);
        }
    }
    survey
}

/// For how long nothing has come on `connection`, if its [ping](crate::ping) is overdue. The answer may also be behind what this receiver
/// has yet to read.
fn unanswered_for(connection: &Connection, socket: RawFd, counters: &Counters) -> Option<Duration> {
    let traffic = counters.traffic?;
    (connection.ping.look(traffic, connection.is_appending()) && tcp::is_all_read(socket))
        .then_some(traffic.pause)
}

/// For how long the sender on the connection with this `id` has got nothing through. If it `is_behind_gap`, it may as well be cut off.
fn stuck_for(
    uplink: &Uplink,
    id: u64,
    counters: &Counters,
    is_behind_gap: bool,
) -> Option<Duration> {
    let gap_age = if is_behind_gap { uplink.gap_age(id) } else { None };
    counters.silent_for.max(gap_age.filter(|&it| it > PROBE_INTERVAL + ANSWER_TIME_MAX))
}

#[cfg(target_os = "linux")]
fn counters(socket: RawFd) -> Option<Counters> {
    const ESTABLISHED: u8 = 1;
    /// The states in which only our half is closed, as by a ping.
    const FIN_WAIT: [u8; 2] = [4, 5];
    /// The kernel counts these times in ticks of up to 10 ms. If the processor that counts them stalls, as a
    /// virtual one can, another takes over only after five.
    const LAG_MILLIS: u64 = 50;
    let (now, info) = (Instant::now(), tcp::info(socket)?);
    let sent_ago = Duration::from_millis(u64::from(info.tcpi_last_data_sent) + LAG_MILLIS);
    let is_acknowledged =
        info.tcpi_state == ESTABLISHED && info.tcpi_unacked == 0 && info.tcpi_bytes_acked > 0;
    let unanswered = info.tcpi_probes.max(info.tcpi_retransmits);
    let unheard =
        Duration::from_millis(info.tcpi_last_ack_recv.min(info.tcpi_last_data_recv).into());
    let overdue =
        PROBE_INTERVAL + ANSWER_TIME_MAX + 2 * Duration::from_micros(info.tcpi_rtt.into());
    Some(Counters {
        data_segments_in: info.tcpi_data_segs_in,
        bare_segments_in: (info.tcpi_state == ESTABLISHED)
            .then_some(info.tcpi_segs_in.wrapping_sub(info.tcpi_data_segs_in)),
        bytes_received: info.tcpi_bytes_received,
        bytes_acknowledged: info.tcpi_bytes_acked,
        has_had_gap: info.tcpi_rcv_ooopack > 0,
        path: tcp::quality_of(&info),
        round_trip_min: Duration::from_micros(info.tcpi_min_rtt.min(info.tcpi_rtt).into()),
        unanswered,
        silent_for: (unanswered > 0 && unheard > overdue).then_some(unheard),
        heard_after: now.checked_sub(sent_ago).filter(|_| is_acknowledged),
        traffic: Some(Traffic {
            bytes_received: info.tcpi_bytes_received,
            pause: Duration::from_millis(info.tcpi_last_data_recv.into()),
            round_trip: Duration::from_micros(info.tcpi_rtt.into()),
            is_reachable: unanswered == 0 && unheard < PROBE_INTERVAL / 2,
        }),
        has_ended: info.tcpi_state != ESTABLISHED && !FIN_WAIT.contains(&info.tcpi_state),
    })
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "the socket belongs to its connection's task")]
fn keep_alive(socket: RawFd) {
    for (level, name, value) in [
        (libc::IPPROTO_TCP, libc::TCP_KEEPIDLE, PROBE_INTERVAL.as_secs() as i32),
        (libc::IPPROTO_TCP, libc::TCP_KEEPINTVL, PROBE_INTERVAL.as_secs() as i32),
        (libc::IPPROTO_TCP, libc::TCP_KEEPCNT, PROBES_MAX),
        (libc::SOL_SOCKET, libc::SO_KEEPALIVE, 1),
    ] {
        let length = size_of_val(&value) as libc::socklen_t;
        // SAFETY: the kernel reads `length` bytes of `value`. A descriptor that has just been closed or reused
        // gives an error, or has another socket probed.
        unsafe { libc::setsockopt(socket, level, name, (&raw const value).cast(), length) };
    }
}

#[cfg(not(target_os = "linux"))]
fn keep_alive(_: RawFd) {}

#[cfg(not(target_os = "linux"))]
fn counters(_: RawFd) -> Option<Counters> {
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    fn detector() -> Detector {
        Detector { patience: Duration::from_secs(300), ..Detector::default() }
    }

    /// For how many looks in a minute replies are in doubt and lost, if repeats come at the given looks.
    fn judge(is_repeat: impl Fn(u32) -> bool) -> (usize, usize) {
        let (mut detector, start) = (detector(), Instant::now() + INTERVAL * 2);
        let mut counters = Counters { bytes_received: 1, ..Counters::default() };
        let verdicts = Vec::from_iter((0..300).map(|look| {
            counters.data_segments_in += u32::from(is_repeat(look));
            detector.observe(start + INTERVAL * look, [(0, counters)].into_iter(), Some(0))
        }));
        let in_doubt = verdicts.iter().filter(|it| matches!(it, Replies::InDoubt { .. }));
        (in_doubt.count(), verdicts.iter().filter(|&&it| it == Replies::Lost).count())
    }

    #[test]
    fn retransmissions_are_a_fault_that_outlasts_the_senders_timeout() {
        assert_eq!(judge(|look| [1, 3, 7, 15, 31, 63, 127].contains(&look)), (6, 300 - 7));
    }

    /// A detector of `count` idle sentinels, after they have left so many probes `unanswered`.
    fn after_silence(count: u64, unanswered: u8, start: Instant) -> (Detector, Replies) {
        let mut detector = detector();
        let mut observe = |unanswered| {
            (0..count).for_each(|id| _ = detector.appoint(id));
            let all = (0..count).map(|id| (id, Counters { unanswered, ..Counters::default() }));
            detector.observe(start, all, Some(count))
        };
        observe(0);
        let replies = observe(unanswered);
        (detector, replies)
    }

    #[test]
    fn clients_that_all_fall_silent_are_a_fault() {
        let replies = |count, unanswered| after_silence(count, unanswered, Instant::now()).1;
        assert_eq!([replies(0, 9), replies(1, 1), replies(2, 1)], [Replies::Arriving; 3]);
        assert_eq!([replies(1, 3), replies(2, 3), replies(100, 3)], [Replies::Lost; 3]);
    }

    /// The verdicts on a lone sentinel whose probes have no answer from the fifth look on. Another client opens a
    /// connection, delivers and closes it just before the look `heard_at`.
    fn judge_lone_sentinel(heard_at: u32, start: Instant) -> Vec<Replies> {
        let mut detector = detector();
        Vec::from_iter((0..30).map(|look| {
            detector.appoint(0);
            let counters = Counters { unanswered: (look / 5) as u8, ..Counters::default() };
            let newest_proven = Some(u64::from(look >= heard_at));
            detector.observe(start + INTERVAL * look, [(0, counters)].into_iter(), newest_proven)
        }))
    }

    #[test]
    fn time_is_held_back_from_the_first_probe_that_has_no_answer() {
        let start = Instant::now() + INTERVAL;
        let verdicts = judge_lone_sentinel(u32::MAX, start);
        assert_eq!(verdicts[..6], [Replies::Arriving; 6]);
        assert_eq!(verdicts[6..15], [Replies::InDoubt { since: start - INTERVAL }; 9]);
        assert_eq!(verdicts[15..], [Replies::Lost; 15]);
    }

    #[test]
    fn no_time_is_confirmed_beyond_the_last_answer_to_a_probe() {
        let (mut detector, start) = (detector(), Instant::now() + UNHEARD_MAX);
        detector.appoint(0);
        for look in 0..20 {
            let counters = Counters { bare_segments_in: Some(look / 5), ..Counters::default() };
            let now = start + INTERVAL * look;
            detector.observe(now, [(0, counters)].into_iter(), Some(0));
            let before_answer = start + INTERVAL * (look / 5 * 5).saturating_sub(1);
            assert_eq!(detector.unheard_since(now), Some(before_answer));
        }
        detector.observe(start + INTERVAL * 20, [].into_iter(), Some(0));
        assert_eq!(detector.unheard_since(start + INTERVAL * 20), None);
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn a_client_is_heard_up_to_the_last_reply_that_it_has_acknowledged() {
        use std::io::Write;
        use std::net::{TcpListener, TcpStream};
        use std::os::fd::AsRawFd;

        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let _client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut socket, opened_at) = (listener.accept().unwrap().0, Instant::now());
        std::thread::sleep(INTERVAL);
        socket.write_all(b"reply").unwrap();
        let replied_at = Instant::now();
        std::thread::sleep(INTERVAL);
        let look = || counters(socket.as_raw_fd()).filter(|it| it.heard_after.is_some());
        let (counters, mut detector) = (std::iter::repeat_with(look).flatten().next(), detector());
        detector.appoint(0);
        detector.observe(opened_at, [(0, Counters::default())].into_iter(), Some(0));
        detector.observe(replied_at + INTERVAL, counters.into_iter().map(|it| (0, it)), Some(0));
        let heard_after = detector.heard_after.unwrap();
        assert!((opened_at + INTERVAL / 2..=replied_at).contains(&heard_after));
    }

    #[test]
    fn a_silent_client_is_no_fault_once_another_has_been_heard() {
        for heard_at in 6..30 {
            let verdicts = judge_lone_sentinel(heard_at, Instant::now() + INTERVAL);
            assert!(verdicts[heard_at as usize..].iter().all(|&it| it == Replies::Arriving));
        }
    }

    #[test]
    fn the_fault_ends_only_with_a_client_that_hears_or_when_senders_have_given_up() {
        let start = Instant::now();
        let after = |seconds, open: &[(u64, Counters)], newest_proven| {
            let now = start + Duration::from_secs(seconds);
            after_silence(2, 3, start).0.observe(now, open.iter().copied(), Some(newest_proven))
        };
        assert_eq!(after(299, &[], 2), Replies::Lost);
        assert_eq!([after(300, &[], 2), after(1, &[], 3)], [Replies::Arriving; 2]);
    }

    #[test]
    fn it_lasts_for_as_long_as_senders_are_declared_to_try() {
        let (start, patience) = (Instant::now(), Duration::from_secs(3_600));
        let mut detector = Detector { patience, ..after_silence(2, 3, start).0 };
        let mut after = |time| detector.observe(start + time, [].into_iter(), Some(2));
        assert_eq!(
            [after(patience - INTERVAL), after(patience)],
            [Replies::Lost, Replies::Arriving]
        );
    }

    #[test]
    fn answers_to_probes_end_the_fault_and_a_clients_own_probes_do_not() {
        let after_bare_segments = |apart_seconds: u32| {
            let start = Instant::now();
            let mut detector = after_silence(2, 3, start).0;
            let observe = |count: u32| {
                let counters = Counters { bare_segments_in: Some(count), ..Counters::default() };
                let now = start + Duration::from_secs((count * apart_seconds).into());
                detector.observe(now, [(0, counters)].into_iter(), Some(2))
            };
            Vec::from_iter((1..5).map(observe)).pop()
        };
        assert_eq!([1, 15].map(after_bare_segments), [Replies::Arriving, Replies::Lost].map(Some));
    }

    /// Those of Windows have one byte of data.
    #[test]
    fn keep_alive_probes_are_no_fault() {
        assert_eq!(judge(|look| look % 75 == 1), (4 * 7, 0));
    }
}
