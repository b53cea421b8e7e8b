//! All that one machine saw of a run. The records of several add up to one, which is then judged.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::client::Tally;
use super::dollars::Metered;
use super::effort::Effort;
use super::fault::Blow;
use super::histograms::Histograms;
use super::ledger::Expected;
use super::outputs::Arrived;
use super::rereading::ReadCounts;
use super::usage::Usage;
use crate::bench::bucket::Troubles;

#[derive(Deserialize, Serialize)]
pub struct Record {
    /// The failing traces that this machine has sent.
    pub expected: Expected,
    pub arrived: Vec<Arrived>,
    pub tally: Tally,
    pub usage: Usage,
    pub blow: Option<Blow>,
    /// When the cluster was let loose on a backlog.
    pub released_at: Option<Duration>,
    pub fetched_times: Option<f64>,
    pub stored_bytes: BTreeMap<String, u64>,
    pub takeovers: Option<usize>,
    pub metered: Option<Metered>,
    pub bucket: Option<Troubles>,
    pub histograms: Histograms,
    pub read_counts: ReadCounts,
    /// One for each machine.
    pub efforts: Vec<Effort>,
}

impl Record {
    pub fn add(mut self, other: Self) -> Self {
        self.expected.extend(other.expected);
        for arrived in other.arrived {
            match self.arrived.binary_search_by_key(&arrived.place, |it| it.place) {
                Ok(index) => self.arrived[index].add(arrived),
                Err(index) => self.arrived.insert(index, arrived),
            }
        }
        self.tally.add(other.tally);
        self.usage.add(other.usage);
        for (prefix, bytes) in other.stored_bytes {
            *self.stored_bytes.entry(prefix).or_default() += bytes;
        }
        self.takeovers = self.takeovers.zip(other.takeovers).map(|(a, b)| a + b);
        self.metered.iter_mut().zip(other.metered).for_each(|(sum, it)| sum.add(it));
        self.bucket.iter_mut().zip(other.bucket).for_each(|(sum, it)| sum.add(it));
        self.histograms.merge(other.histograms);
        self.read_counts.merge(other.read_counts);
        self.efforts.extend(other.efforts);
        self
    }
}
