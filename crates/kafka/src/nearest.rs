//! Reads a partition from a follower in the client's own rack (KIP-392), as traffic between zones costs money.
//!
//! The rack is `client.rack`, and the brokers' are their `broker.rack`. What a follower has below its high watermark is
//! committed, so it is the same as the leader's. But a follower may lag, so nothing follows from what it lacks. Its reply
//! counts only if it [has the whole interval](has_interval). In any other case the leader is asked, and only that one's reply
//! can show a loss or an open transaction. Ends always come from the leader.

use std::collections::HashMap;
use std::io;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use kafka_protocol::messages::fetch_response::PartitionData;

use crate::metadata::{BrokerAddress, Metadata};

/// A follower that has failed a fetch, or serves none as before Kafka 2.4, is left out for this long.
const AVOIDED_FOR: Duration = Duration::from_secs(30);

/// Chooses the replica to fetch from.
pub struct Nearest {
    rack: Option<String>,
    avoided_until: Mutex<HashMap<BrokerAddress, Instant>>,
}

impl Nearest {
    pub fn new(rack: Option<&str>) -> Self {
        Self { rack: rack.map(Into::into), avoided_until: Mutex::default() }
    }

    /// An in-sync replica of `partition` in the client's rack, or else its leader.
    pub fn replica<'a>(
        &self,
        metadata: &'a Metadata,
        partition: u32,
    ) -> io::Result<&'a BrokerAddress> {
        let (leader, _) = metadata.leader(partition)?;
        let avoided_until = self.avoided_until.lock().unwrap();
        let is_near = |&broker: &&BrokerAddress| {
            metadata.racks.get(broker).is_some_and(|it| Some(it) == self.rack.as_ref())
                && avoided_until.get(broker).is_none_or(|&until| until <= Instant::now())
        };
        let followers = &metadata.partitions[partition as usize].in_sync;
        Ok([leader].into_iter().chain(followers).find(is_near).unwrap_or(leader))
    }

    pub fn avoid(&self, follower: &BrokerAddress) {
        self.avoided_until.lock().unwrap().insert(follower.clone(), Instant::now() + AVOIDED_FOR);
    }
}

/// Whether the replica that has sent `data` goes on from the cursor, and has all records before `until` committed and decided.
pub fn has_interval(data: &PartitionData, until: u64) -> bool {
    data.error_code == 0
        && data.diverging_epoch.end_offset < 0
        && data.high_watermark.min(data.last_stable_offset) >= until as i64
}
