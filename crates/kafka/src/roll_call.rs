//! Finds the brokers at which producers may be stuck, although every partition of the topic can be written.
//!
//! A producer needs more than the topic's present leaders. It has a transaction coordinator, its spans can queue behind its writes
//! to other topics, and a request that it has sent to a broker which then falls silent hangs until it times out, whoever leads by
//! then. So each query for the partitions' ends also asks **every** broker, and no partition has an end while one is *missed*:
//!
//! - A broker that has closed its connections is missed until Kafka stops listing it, by when others have its roles.
//! - A silent one is missed for [`REQUEST_TIMEOUT`] beyond that, unless it answers or closes its connections before.
//!
//! For example, a broker is paused at 0 s, and Kafka drops it at 9 s. Traces wait until 69 s, and then for the producers' retries.
//!
//! # Invariants
//!
//! - An absence ends only with an answer. A broker that is no longer missed thus delays no query, however long it stays away.
//! - A client that has not seen an absence begin counts it from its own first look. Any other collector may overrule that, as it
//!   may one that alone cannot reach a broker. None may overrule a client that has seen a broker fall silent, once Kafka agrees.
//! - No broker is known only from memory. A client that is new, or was not asked for long, first asks Kafka which it has dropped.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use etg_source::SourceError;
use futures::future::join_all;
use tokio::net::lookup_host;
use tokio::time::timeout;

use crate::broker::Presence;
use crate::client::{Client, ELECTION_MAX};
use crate::metadata::{BrokerAddress, Metadata};

/// How long a producer waits for an answer by default: librdkafka's limit, which is twice that of Java's client. One that waits
/// longer, or first writes to the broker after Kafka has dropped it, is not waited for.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
/// A name that takes longer to resolve is taken to exist.
const LOOKUP_TIME_MAX: Duration = Duration::from_secs(1);

/// The brokers that one client knows of.
#[derive(Default)]
pub struct Roll {
    entries: BTreeMap<BrokerAddress, Entry>,
    called_at: Option<Instant>,
    /// It also has the brokers that Kafka had dropped before the present run of calls.
    is_complete: bool,
}

#[derive(Default)]
struct Entry {
    /// When Kafka last listed it as alive.
    listed_at: Option<Instant>,
    absent_since: Option<Instant>,
    /// It is still absent, but no producer is taken to wait for it any more.
    is_excused: bool,
}

impl Client {
    /// Fails while any broker is missed.
    pub(crate) async fn call_roll(
        &self,
        roll: &Mutex<Roll>,
        metadata: &Metadata,
    ) -> Result<(), SourceError> {
        let dead = BTreeSet::from_iter(metadata.partitions.iter().flat_map(|it| &it.dead_ids));
        let dead =
            join_all(dead.into_iter().map(|&id| self.address_of(id, metadata.brokers.first())));
        let named = dead.await.into_iter().flatten().chain(metadata.brokers.iter().cloned());
        let is_complete = roll.lock().unwrap().begin(named, Instant::now());
        if !is_complete {
            let dropped = self.dropped_brokers(metadata).await?;
            let dropped = join_all(dropped.into_iter().map(if_it_exists)).await;
            roll.lock().unwrap().complete_with(dropped.into_iter().flatten());
        }
        let called = roll.lock().unwrap().brokers();
        let ask = async |(address, is_excused): (BrokerAddress, bool)| {
            let broker = self.broker(&address);
            match is_excused && broker.has_failed() {
                true => drop(tokio::spawn(broker.clone().probe())),
                false => broker.clone().probe().await,
            }
            (address, broker.presence())
        };
        let found = join_all(called.into_iter().map(ask)).await;
        let (now, mut roll, mut outcome) = (Instant::now(), roll.lock().unwrap(), Ok(()));
        for (broker, presence) in found {
            let noted = roll.note(&broker, presence, metadata.brokers.contains(&broker), now);
            if outcome.is_ok() || matches!(noted, Err(SourceError::WritesHang(_))) {
                outcome = noted;
            }
        }
        outcome
    }
}

/// `broker`, unless its name no longer resolves. Kafka remembers a broker that was removed for good, and that must not delay each start.
async fn if_it_exists(broker: BrokerAddress) -> Option<BrokerAddress> {
    let is_unknown = matches!(timeout(LOOKUP_TIME_MAX, lookup_host(&*broker)).await, Ok(Err(_)));
    (!is_unknown).then_some(broker)
}

impl Roll {
    /// Begins a call for which the metadata has `named` these brokers. Returns whether the roll is complete.
    fn begin(&mut self, named: impl IntoIterator<Item = BrokerAddress>, now: Instant) -> bool {
        let named = BTreeSet::from_iter(named);
        self.entries.retain(|broker, it| !it.is_excused || named.contains(broker));
        // Any broker may have come back and failed anew since then.
        if self.called_at.replace(now).is_some_and(|last| now - last > REQUEST_TIMEOUT) {
            (self.entries, self.is_complete) = Default::default();
        }
        self.add(named);
        self.is_complete
    }

    fn complete_with(&mut self, dropped: impl IntoIterator<Item = BrokerAddress>) {
        self.add(dropped);
        self.is_complete = true;
    }

    fn add(&mut self, brokers: impl IntoIterator<Item = BrokerAddress>) {
        brokers.into_iter().for_each(|broker| _ = self.entries.entry(broker).or_default());
    }

    /// The brokers to ask, and whether each is excused.
    fn brokers(&self) -> Vec<(BrokerAddress, bool)> {
        self.entries.iter().map(|(broker, it)| (broker.clone(), it.is_excused)).collect()
    }

    /// Takes in what `broker` has done. Fails if it is missed.
    fn note(
        &mut self,
        broker: &BrokerAddress,
        presence: Presence,
        is_listed: bool,
        now: Instant,
    ) -> Result<(), SourceError> {
        let Some(entry) = self.entries.get_mut(broker) else { return Ok(()) };
        entry.listed_at = is_listed.then_some(now).or(entry.listed_at);
        if presence == Presence::Answers {
            (entry.absent_since, entry.is_excused) = (None, false);
            return Ok(());
        }
        let since = *entry.absent_since.get_or_insert(now);
        // One that Kafka keeps listing still reaches the controller, and may be out of reach only for collectors.
        let dropped_at = entry.listed_at.unwrap_or(since).clamp(since, since + ELECTION_MAX);
        entry.is_excused |= match presence {
            Presence::Closed => !is_listed || now > dropped_at,
            _ => now > dropped_at + REQUEST_TIMEOUT,
        };
        let reason = format!(
            "broker {broker} does not answer, and producers may be waiting for it; resume or restart it, \
             or wait until their requests have timed out"
        );
        match presence {
            _ if entry.is_excused => Ok(()),
            // An orderly stop can look like this for a moment.
            Presence::Closed => Err(SourceError::Election(reason)),
            _ if !is_listed && entry.listed_at.is_some() => Err(SourceError::WritesHang(reason)),
            _ => Err(SourceError::Unavailable(reason)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Presence::{Answers, Closed, Silent};
    use super::*;

    /// The seconds in which a broker is missed that has no replica, and that Kafka lists before the second `dropped`.
    fn missed(dropped: u64, presence: impl Fn(u64) -> Presence) -> Vec<u64> {
        let (start, mut roll, broker) = (Instant::now(), Roll::default(), BrokerAddress::from("a"));
        let is_missed = |&second: &u64| {
            let (now, is_listed) = (start + Duration::from_secs(second), second < dropped);
            roll.begin(is_listed.then(|| broker.clone()), now);
            roll.note(&broker, presence(second), is_listed, now).is_err()
        };
        (0..300).filter(is_missed).collect()
    }

    #[test]
    fn a_broker_is_missed_for_as_long_as_a_producer_can_be_stuck_there() {
        let from = |first, presence| move |second| if second < first { Answers } else { presence };
        assert_eq!(missed(20, from(10, Closed)), Vec::from_iter(10..20));
        assert_eq!(missed(20, from(10, Silent)), Vec::from_iter(10..80));
        assert!(missed(10, from(10, Closed)).is_empty(), "it has stopped in order");
        for end in [Answers, Closed] {
            let presence = |second| if second < 30 { from(10, Silent)(second) } else { end };
            assert_eq!(missed(20, presence), Vec::from_iter(10..30));
        }
    }

    #[test]
    fn one_that_stays_listed_costs_one_wait_for_each_absence() {
        assert_eq!(missed(300, |_| Closed), Vec::from_iter(0..=30));
        let presence = |second| if second == 150 { Answers } else { Silent };
        assert_eq!(missed(300, presence), Vec::from_iter((0..=90).chain(151..=241)));
    }

    #[test]
    fn a_silent_broker_is_missed_while_a_producer_with_a_long_timeout_can_hang_there() {
        let missed = missed(20, |second| if second < 10 { Answers } else { Silent });
        assert!(missed.contains(&180), "the wait ends while a request may still hang");
    }
}
