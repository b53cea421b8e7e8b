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
//! A sender that has no connection yet cannot be seen, because its handshake never completes.

use std::collections::HashMap;
use std::convert::Infallible;
use std::os::fd::RawFd;
use std::time::Duration;

use etg_log::{Appender, Replies};
use tokio::time::{Instant, sleep};
use tracing::warn;

use crate::connections::Connections;

const INTERVAL: Duration = Duration::from_millis(200);
const REPEATS_MIN: u32 = 3;
/// TCP doubles its delay each time. After N repeats, the next must come within N times this.
const REPEAT_GAP: Duration = Duration::from_millis(1250);
/// By then the sender has timed out. Its connection may stay open here, but no longer means anything.
const SENDER_TIMEOUT: Duration = Duration::from_secs(10);

/// What the kernel has counted for one connection.
#[derive(Clone, Copy, Default)]
struct Counters {
    data_segments_in: u32,
    bytes_received: u64,
    bytes_acknowledged: u64,
}

/// A run of segments that have brought nothing new.
#[derive(Clone, Copy)]
struct Repeats {
    count: u32,
    first: Instant,
    last: Instant,
}

impl Repeats {
    fn is_current(&self, now: Instant) -> bool {
        match self.count {
            ..REPEATS_MIN => now - self.last < REPEAT_GAP * self.count,
            _ => now - self.first < SENDER_TIMEOUT,
        }
    }
}

#[derive(Default)]
struct Detector {
    connections: HashMap<u64, (Counters, Option<Repeats>)>,
}

impl Detector {
    /// Takes in the counters of all connections, by their IDs.
    fn observe(&mut self, now: Instant, all: impl Iterator<Item = (u64, Counters)>) -> Replies {
        let (before, mut is_heard) = (std::mem::take(&mut self.connections), false);
        for (id, counters) in all {
            let (last, repeats) = before.get(&id).copied().unwrap_or_default();
            is_heard |= counters.bytes_acknowledged > last.bytes_acknowledged;
            let mut repeats = repeats.filter(|it| it.is_current(now));
            if counters.bytes_received > last.bytes_received {
                repeats = None;
            } else if counters.data_segments_in != last.data_segments_in {
                let repeats = repeats.get_or_insert(Repeats { count: 0, first: now, last: now });
                (repeats.count, repeats.last) = (repeats.count + 1, now);
            }
            self.connections.insert(id, (counters, repeats));
        }
        if is_heard {
            self.connections.values_mut().for_each(|(_, repeats)| *repeats = None);
        }
        let runs = self.connections.values().filter_map(|(_, repeats)| *repeats);
        match runs.clone().map(|it| it.first).min() {
            None => Replies::Arriving,
            Some(_) if runs.clone().any(|it| it.count >= REPEATS_MIN) => Replies::Lost,
            // The request was sent one retransmission earlier, and that may have come just after a look.
            Some(first) => Replies::InDoubt { since: first - 2 * INTERVAL },
        }
    }
}

/// Keeps telling `appender` what becomes of the replies on `connections`.
pub async fn watch(connections: &Connections, appender: &Appender) -> Infallible {
    let (mut detector, mut was_lost) = (Detector::default(), false);
    loop {
        sleep(INTERVAL).await;
        let sockets = connections.proven_sockets().into_iter();
        let all = sockets.filter_map(|(id, socket)| Some((id, counters(socket)?)));
        let replies = detector.observe(Instant::now(), all);
        let is_lost = replies == Replies::Lost;
        if !std::mem::replace(&mut was_lost, is_lost) && is_lost {
            warn!("senders get no packets from this receiver, so traces wait for them to retry");
        }
        appender.set_replies(replies);
    }
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "TCP_INFO has no safe interface")]
fn counters(socket: RawFd) -> Option<Counters> {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` consists of integers, and the kernel writes at most `length` bytes of it. A
    // descriptor that has just been closed or reused gives an error or another socket's counters.
    let (result, info) = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let (level, name) = (libc::IPPROTO_TCP, libc::TCP_INFO);
        (libc::getsockopt(socket, level, name, (&raw mut info).cast(), &raw mut length), info)
    };
    (result == 0).then_some(Counters {
        data_segments_in: info.tcpi_data_segs_in,
        bytes_received: info.tcpi_bytes_received,
        bytes_acknowledged: info.tcpi_bytes_acked,
    })
}

#[cfg(not(target_os = "linux"))]
fn counters(_: RawFd) -> Option<Counters> {
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For how many looks in a minute replies are in doubt and lost, if repeats come at the given looks.
    fn judge(is_repeat: impl Fn(u32) -> bool) -> (usize, usize) {
        let (mut detector, start) = (Detector::default(), Instant::now() + INTERVAL * 2);
        let mut counters = Counters { bytes_received: 1, ..Counters::default() };
        let verdicts = Vec::from_iter((0..300).map(|look| {
            counters.data_segments_in += u32::from(is_repeat(look));
            detector.observe(start + INTERVAL * look, [(0, counters)].into_iter())
        }));
        let in_doubt = verdicts.iter().filter(|it| matches!(it, Replies::InDoubt { .. }));
        (in_doubt.count(), verdicts.iter().filter(|&&it| it == Replies::Lost).count())
    }

    #[test]
    fn retransmissions_are_a_fault_until_the_sender_has_timed_out() {
        assert_eq!(judge(|look| [1, 3, 7, 15, 31, 63, 127].contains(&look)), (6 + 7 + 7, 44));
    }

    /// Those of Windows have one byte of data.
    #[test]
    fn keep_alive_probes_are_no_fault() {
        assert_eq!(judge(|look| look % 75 == 1), (4 * 7, 0));
    }
}
