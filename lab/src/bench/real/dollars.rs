//! What a month like the second half of the traffic would cost, at the list prices of a large cloud.
//!
//! Only what is used counts: CPU time and not cores, and each node's peak of memory and not its budget.

use std::collections::{BTreeMap, BTreeSet};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::links::{self, Flow, Sockets};
use super::usage::{LAB, READER, Usage};
use crate::bench::bucket::{Class, Counts};

const MONTH_SECONDS: f64 = 730.0 * 3_600.0;
const CORE_MONTH_DOLLARS: f64 = 30.0;
const MEMORY_BYTE_MONTH_DOLLARS: f64 = 2.5e-9;
/// A cent for each GB at either end.
const BYTE_BETWEEN_ZONES_DOLLARS: f64 = 0.02e-9;

/// Counts requests and bytes over the second half of the traffic.
pub struct Meter {
    length: Duration,
    /// The bucket's counts at the beginning and at the end of that time.
    readings: Vec<(Duration, Counts)>,
    sockets: Option<JoinHandle<Result<Sockets>>>,
}

/// What a meter has counted.
#[derive(Deserialize, Serialize)]
pub struct Metered {
    period: [Duration; 2],
    /// Requests a second, and bytes a second.
    rates: BTreeMap<Class, [f64; 2]>,
    sockets: Sockets,
}

#[derive(Serialize)]
pub struct Bill {
    /// One for each role.
    pub items: Vec<Item>,
    pub total: Item,
    /// Of the total, for each million spans a second. An idle cluster has none.
    pub per_million: Option<f64>,
    /// Those of `etg cat` too, which is in no item, as it only serves the measurement.
    pub requests: Vec<Requests>,
    pub flows: Vec<Flow>,
}

/// In dollars a month.
#[derive(Serialize)]
pub struct Item {
    pub role: String,
    pub cpu: f64,
    pub memory: f64,
    pub requests: f64,
    /// For what this role sends to other zones.
    pub zones: f64,
}

#[derive(Serialize)]
pub struct Requests {
    #[serde(flatten)]
    pub class: Class,
    pub per_second: f64,
    pub bytes_per_second: f64,
    pub dollars: f64,
}

impl Item {
    pub fn sum(&self) -> f64 {
        self.cpu + self.memory + self.requests + self.zones
    }
}

impl Meter {
    pub fn new(length: Duration) -> Self {
        Self { length, readings: Vec::new(), sockets: None }
    }

    /// To be called after each sample of `usage`.
    pub fn tick(&mut self, opening: Instant, usage: &Usage, counts: impl FnOnce() -> Counts) {
        let now = usage.at(Duration::MAX).at;
        if [self.length / 2, self.length].get(self.readings.len()).is_some_and(|&due| now >= due) {
            self.readings.push((now, counts()));
            let nodes = usage.watched.iter();
            let places =
                nodes.filter_map(|it| Some((it.node.pid, (it.node.role.clone(), it.zone?))));
            self.sockets
                .get_or_insert_with(|| links::measure(places.collect(), opening + self.length));
        }
    }

    pub fn finish(self) -> Result<Metered> {
        let [(start, before), (end, after)] =
            self.readings.as_array().context("the run was too short")?;
        let sockets =
            self.sockets.context("the run was too short")?.join().expect("`ss` is only read");
        let rates = after.by_class.iter().map(|(class, count)| {
            let earlier = before.by_class.get(class).copied().unwrap_or_default();
            let new = [count.requests - earlier.requests, count.bytes - earlier.bytes];
            (class.clone(), new.map(|it| it as f64 / (*end - *start).as_secs_f64()))
        });
        let sockets = sockets.context("cannot count the bytes between nodes")?;
        Ok(Metered { period: [self.length / 2, self.length], rates: rates.collect(), sockets })
    }
}

impl Metered {
    pub fn add(&mut self, other: Self) {
        self.sockets.extend(other.sockets);
        for (class, [requests, bytes]) in other.rates {
            let sums = self.rates.entry(class).or_default();
            *sums = [sums[0] + requests, sums[1] + bytes];
        }
    }

    pub fn bill(&self, usage: &Usage) -> Bill {
        let ([from, to], flows) =
            (self.period.map(|time| usage.at(time)), links::flows(&self.sockets));
        let seconds = (to.at - from.at).as_secs_f64();
        let requests = self.rates.iter().map(|(class, &[per_second, bytes_per_second])| {
            let dollars = per_second * MONTH_SECONDS * class.kind.price();
            Requests { class: class.clone(), per_second, bytes_per_second, dollars }
        });
        let requests = Vec::from_iter(requests.filter(|it| it.per_second > 0.0));
        let item = |role: &str, counts: &dyn Fn(&str) -> bool| {
            let nodes = usage.watched.iter().filter(|it| counts(&it.node.role));
            let sent = flows.iter().filter(|it| counts(&it.from));
            Item {
                role: role.into(),
                cpu: to.cpu_since(from, counts).as_secs_f64() / seconds * CORE_MONTH_DOLLARS,
                memory: nodes.map(|it| it.peak_bytes).sum::<u64>() as f64
                    * MEMORY_BYTE_MONTH_DOLLARS,
                requests: requests
                    .iter()
                    .filter(|it| counts(&it.class.role))
                    .fold(0.0, |sum, it| sum + it.dollars),
                zones: sent.fold(0.0, |sum, it| sum + dollars_between_zones(it)),
            }
        };
        let is_billed = |role: &str| role != READER && role != LAB;
        let roles = usage.watched.iter().map(|it| it.node.role.as_str()).filter(|it| is_billed(it));
        let items = BTreeSet::from_iter(roles).into_iter().map(|role| item(role, &|it| it == role));
        let (items, total) = (items.collect(), item("ALL", &is_billed));
        let millions = (to.accepted_spans - from.accepted_spans) as f64 / seconds / 1e6;
        let per_million = (millions > 0.0).then(|| total.sum() / millions);
        Bill { items, total, per_million, requests, flows }
    }
}

pub fn dollars_between_zones(flow: &Flow) -> f64 {
    flow.between_zones_per_second * MONTH_SECONDS * BYTE_BETWEEN_ZONES_DOLLARS
}
