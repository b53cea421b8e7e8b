//! Finds the collectors that are cut off from their source.
//!
//! When a collector's packets to a bucket or to the brokers are dropped, its calls hang while it still
//! answers probes. That looks just like a source that is slow for everyone, where handing the work to
//! others would only make them read it all again. The two can be told apart only by comparison.
//!
//! So when calls to a collector are slow, it is asked to *ping*: to make one cheap request to its source.
//! It has lost its source if that hangs, while other collectors' pings succeed
//! **both before and after**, and in a fraction of the time. A source that turns slow or recovers in
//! between fails one of those, so no collector is blamed for it. Pings bypass the queues of work and are
//! timed by the collector, so neither its load nor the network between the nodes can make one hang.
//!
//! Such a collector is a suspect until one of its pings succeeds, and the calls that it has are hedged at
//! once. With a source that answers in milliseconds, all this takes 0.3 s, as it does for a dead collector.

use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use futures::future::{join, join_all, select_ok};
use tokio::time::{Instant, sleep_until, timeout};
use tracing::warn;

use super::peers::Peers;
use crate::protocol::{Answer, Call, CallError};

/// Collectors are compared no more often than this.
const ROUND_INTERVAL: Duration = Duration::from_millis(500);
/// So many collectors from all over the list are compared with, as neighbours may share a machine.
const OTHERS_AT_ONCE: usize = 3;
/// A source that takes longer for all of them is too slow for any comparison.
const OTHERS_TIME_MAX: Duration = Duration::from_secs(1);
/// A ping hangs once it has taken this many times as long as those of others.
const HANG_FACTOR: u32 = 4;

/// Compares the `collectors` whenever a call to one is slow, and while any has lost its source.
pub async fn watch(collectors: &Peers) -> Infallible {
    let (all, mut round) = (|| 0..collectors.count(), 0);
    loop {
        if !all().any(|node| collectors.has_lost_source(node)) {
            collectors.found_slow.notified().await;
        }
        let next_round = Instant::now() + ROUND_INTERVAL;
        let is_doubtful =
            |&node: &usize| collectors.take_slow(node) || collectors.has_lost_source(node);
        let doubtful = Vec::from_iter(all().filter(is_doubtful));
        if doubtful.is_empty() || collectors.count() == 1 {
            continue;
        }
        compare(collectors, doubtful, round).await;
        round += 1;
        sleep_until(next_round).await;
    }
}

/// Pings the `doubtful` collectors. As soon as a ping begins to hang, all others are pinged too: they may be behind
/// the same link, and should not each cost a call its time.
async fn compare(collectors: &Peers, mut doubtful: Vec<usize>, round: usize) {
    let before = quickest_ping(collectors, round).await;
    let limit = collectors.probe_limit().max(before.unwrap_or_default() * HANG_FACTOR);
    doubtful.retain(|&node| before.is_some() || collectors.has_lost_source(node));
    let (lost, slow) = doubtful.iter().partition(|&&node| collectors.has_lost_source(node));
    let slow_and_others = async {
        let mut slow = pin!(judge(collectors, slow, limit, round));
        if timeout(limit / 2, &mut slow).await.is_err() {
            let others = (0..collectors.count()).filter(|node| !doubtful.contains(node));
            join(slow, judge(collectors, others.collect(), limit, round)).await;
        }
    };
    join(judge(collectors, lost, limit, round), slow_and_others).await;
}

/// Pings `nodes`, and records which have lost their source. Others must just have pinged well within `limit`.
async fn judge(collectors: &Peers, nodes: Vec<usize>, limit: Duration, round: usize) {
    let pings =
        join_all(nodes.iter().map(|&node| ping(collectors, node, Call::SharedPing, limit))).await;
    let mut hanging = Vec::new();
    for (node, result) in nodes.into_iter().zip(pings) {
        match result {
            Ok(()) => collectors.set_lost_source(node, false),
            Err(CallError::TimedOut) if !collectors.has_lost_source(node) => hanging.push(node),
            Err(_) => {}
        }
    }
    let is_proven = !hanging.is_empty()
        && quickest_ping(collectors, round).await.is_some_and(|after| after * HANG_FACTOR <= limit);
    for node in hanging.into_iter().filter(|_| is_proven) {
        warn!(
            peer = node,
            "collector {node} is cut off from the streams, which others reach; check its network"
        );
        give_up_on(collectors, node);
    }
}

/// Makes `node` a suspect until one of its pings succeeds.
pub fn give_up_on(collectors: &Peers, node: usize) {
    collectors.set_lost_source(node, true);
    collectors.suspect(node, "it is cut off");
    collectors.found_cut_off.notify_waiters();
}

/// How long the quickest of a few collectors takes to ping. Each round asks others.
async fn quickest_ping(collectors: &Peers, round: usize) -> Option<Duration> {
    let trusted = Vec::from_iter((0..collectors.count()).filter(|&it| !collectors.is_suspect(it)));
    let count = trusted.len().min(OTHERS_AT_ONCE);
    if count == 0 {
        return None;
    }
    let others = (0..count).map(|it| trusted[(round + it * trusted.len() / count) % trusted.len()]);
    let started = Instant::now();
    let pings = others.map(|node| Box::pin(ping(collectors, node, Call::Ping, OTHERS_TIME_MAX)));
    select_ok(pings).await.ok().map(|_| started.elapsed())
}

/// Fails with [`CallError::TimedOut`] only if the collector itself says so.
async fn ping(
    collectors: &Peers,
    node: usize,
    kind: fn(Duration) -> Call,
    limit: Duration,
) -> Result<(), CallError> {
    let call = collectors.call(node, kind(limit));
    match timeout(limit + collectors.silence(), call).await {
        Ok(Ok(Answer::Pinged)) => Ok(()),
        Ok(Err(error)) => Err(error),
        _ => Err(CallError::Unreachable("it does not answer a ping".into())),
    }
}
