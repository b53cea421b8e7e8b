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
//! Nor does one hang on a link that is merely full, which only earns the collector a [strike](super::strikes). And a source may stall
//! for a moment, for most pings and not for all. So a collector gets a second ping beside the others' last ones.
//!
//! Under load some call is always slow, so every assembler compares all the time. For the pings before, all therefore ask the
//! same few collectors, which share one request among their callers. Only a ping that hangs is followed by requests of its own.
//!
//! Such a collector is a suspect until one of its pings succeeds, and the calls that it has are hedged at
//! once. With a source that answers in milliseconds, all this takes 0.3 s, as it does for a dead collector.

use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join, join_all, select_ok};
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tracing::warn;

use super::peers::Peers;
use super::strikes::STRIKES_FOR_FULL_LINK;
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
        // Other collectors are compared with only after a round in which the usual ones were slow.
        round = if compare(collectors, doubtful, round).await { 0 } else { round + 1 };
        sleep_until(next_round).await;
    }
}

/// Pings the `doubtful` collectors. As soon as a ping begins to hang, all others are pinged too: they may be behind
/// the same link, and should not each cost a call its time. Returns whether the collectors of this `round` were quick.
async fn compare(collectors: &Peers, mut doubtful: Vec<usize>, round: usize) -> bool {
    let before = quickest_ping(collectors, Call::SharedPing, round).await;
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
    before.is_some_and(|before| before * HANG_FACTOR <= collectors.probe_limit())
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
            Err(CallError::Declined(_)) => collectors.add_strikes(node, STRIKES_FOR_FULL_LINK),
            Err(_) => {}
        }
    }
    for node in still_hanging(collectors, hanging, limit, round).await {
        warn!(
            peer = node,
            "collector {node} is cut off from the streams, which others reach; check its network"
        );
        give_up_on(collectors, node);
    }
}

/// Those of the `hanging` collectors whose next ping takes far longer than those of others at the same time.
async fn still_hanging(
    collectors: &Peers,
    mut hanging: Vec<usize>,
    limit: Duration,
    round: usize,
) -> Vec<usize> {
    if hanging.is_empty() {
        return hanging;
    }
    let again =
        |&node: &usize| async move { (node, ping(collectors, node, Call::Ping, limit).await) };
    let mut pings = FuturesUnordered::from_iter(hanging.iter().map(again));
    let mut proof = pin!(async {
        let after = quickest_ping(collectors, Call::Ping, round).await;
        let after = after.filter(|&it| it * HANG_FACTOR <= limit)?;
        sleep(after * (HANG_FACTOR - 1)).await;
        Some(())
    });
    loop {
        tokio::select! {
            biased;
            Some((node, result)) = pings.next() => hanging.retain(|&it| it != node || result == Err(CallError::TimedOut)),
            proof = &mut proof => return proof.map_or_else(Vec::new, |()| hanging),
        }
    }
}

/// Makes `node` a suspect until one of its pings succeeds.
pub fn give_up_on(collectors: &Peers, node: usize) {
    collectors.set_lost_source(node, true);
    collectors.suspect(node, "it is cut off");
    collectors.found_cut_off.notify_waiters();
}

/// How long the quickest of a few collectors takes to ping. Each `round` has other ones.
async fn quickest_ping(
    collectors: &Peers,
    kind: fn(Duration) -> Call,
    round: usize,
) -> Option<Duration> {
    let trusted = Vec::from_iter((0..collectors.count()).filter(|&it| !collectors.is_suspect(it)));
    let count = trusted.len().min(OTHERS_AT_ONCE);
    if count == 0 {
        return None;
    }
    let others = (0..count).map(|it| trusted[(round + it * trusted.len() / count) % trusted.len()]);
    let started = Instant::now();
    let pings = others.map(|node| Box::pin(ping(collectors, node, kind, OTHERS_TIME_MAX)));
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
        Ok(Ok(Answer::LinkIsFull)) => Err(CallError::Declined("its link is full".into())),
        Ok(Err(error)) => Err(error),
        _ => Err(CallError::Unreachable("it does not answer a ping".into())),
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::sync::{Arc, Mutex};

    use async_trait::async_trait;

    use super::*;
    use crate::Node;

    /// Which collector has got each ping, and whether that was shared.
    type Pings = Arc<Mutex<BTreeSet<(usize, bool)>>>;

    struct Collector {
        number: usize,
        is_cut_off: bool,
        /// Until then it is cut off, if at all.
        until: Instant,
        pings: Pings,
    }

    #[async_trait]
    impl Node for Collector {
        async fn call(&self, call: Call) -> Result<Answer, CallError> {
            let (Call::Ping(limit) | Call::SharedPing(limit)) = call else { unreachable!() };
            self.pings.lock().unwrap().insert((self.number, matches!(call, Call::SharedPing(_))));
            let is_cut_off = self.is_cut_off && Instant::now() < self.until;
            sleep(if is_cut_off { limit } else { Duration::from_millis(25) }).await;
            if is_cut_off { Err(CallError::TimedOut) } else { Ok(Answer::Pinged) }
        }
    }

    /// Watches twelve collectors for 5 s, in which all calls to the first are slow.
    async fn watched(cut_off: &[usize]) -> (Peers, Pings) {
        watched_with_cut_until(cut_off, Instant::now() + Duration::from_secs(60)).await
    }

    async fn watched_with_cut_until(cut_off: &[usize], until: Instant) -> (Peers, Pings) {
        let pings = Pings::default();
        let node = |number| {
            let is_cut_off = cut_off.contains(&number);
            Arc::new(Collector { number, is_cut_off, until, pings: pings.clone() }) as Arc<dyn Node>
        };
        let nodes = (0..12).map(node).collect();
        let collectors = Peers::new("collector", nodes, Duration::from_millis(300));
        let be_slow = async {
            loop {
                collectors.mark_slow(0);
                sleep(Duration::from_millis(100)).await;
            }
        };
        _ = timeout(Duration::from_secs(5), join(watch(&collectors), be_slow)).await;
        (collectors, pings)
    }

    #[tokio::test(start_paused = true)]
    async fn a_busy_collector_costs_only_shared_pings_at_the_same_few() {
        let (collectors, pings) = watched(&[]).await;
        assert_eq!(*pings.lock().unwrap(), [(0, true), (4, true), (8, true)].into());
        assert!(!collectors.has_lost_source(0));
    }

    #[tokio::test(start_paused = true)]
    async fn a_stall_that_spares_a_few_collectors_makes_no_suspect_of_the_others() {
        let until = Instant::now() + Duration::from_millis(150);
        let (collectors, _) = watched_with_cut_until(&[0, 1, 2, 3, 5, 6, 7, 9], until).await;
        assert_eq!(collectors.suspects(), [0; 0]);
    }

    #[tokio::test(start_paused = true)]
    async fn it_is_found_if_all_of_those_few_are_cut_off() {
        let (collectors, _) = watched(&[0, 4, 8]).await;
        let lost = Vec::from_iter((0..12).filter(|&it| collectors.has_lost_source(it)));
        assert_eq!(lost, [0, 4, 8]);
    }
}
