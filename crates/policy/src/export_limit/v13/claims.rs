//! What error traces claim of the limit, before the level divides the rest.
//!
//! A rare kind of failure has a leaky bucket, which drains at an equal share of the limit. Its traces pass while that has room.
//! But after a fault, one window can release the traces of half a minute, and the logical clock may have stood still meanwhile.
//! Only the failures' own times tell such a backlog from a flood. So the bucket holds a few traces, and also the kind's share
//! of the time over which its failures are *spread*.
//!
//! Say the share is 4 spans a second, and a window has six traces of 12 spans. If they failed within a second, four pass as
//! rare. If they failed over 25 s, there is room for 100 more spans, and all pass.
//!
//! # Invariants
//!
//! 1. Wrong clocks enlarge a bucket by at most [`SPREAD_SECONDS_MAX`] of its share, and never make it drain faster.
//! 2. However large a storm of errors was, it keeps sampled traces out for under a quarter of [`LOAD_SECONDS_MAX`] afterwards.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Demand;
use crate::export_limit::failure::{Failure, FailureKind};

/// A bucket holds at least so many traces, as rare failures also come in twos and threes.
const TRACES_AT_ONCE: f64 = 4.0;
const SPREAD_SECONDS_MAX: f64 = 120.0;
/// What was borrowed for a backlog is repaid within so many times its length.
const REPAYMENT_FACTOR: f64 = 8.0;
/// The load of errors is averaged over the time in which the limit allows so many spans, up to so many seconds.
const LOAD_SPANS: f64 = 2_000.0;
const LOAD_SECONDS_MAX: f64 = 30.0;
/// A higher load than this counts for no more.
const LOAD_MAX: f64 = 1.25;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Bucket {
    spans: f32,
    /// The times of its failures, in milliseconds, each moved on by the time since it came.
    earliest: u64,
    latest: u64,
}

impl Bucket {
    fn spread_seconds(&self) -> f64 {
        SPREAD_SECONDS_MAX.min((self.latest - self.earliest) as f64 / 1_000.0)
    }
}

/// The claims in one shard. Windows before version 13 have none.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Claims {
    buckets: BTreeMap<FailureKind, Bucket>,
    /// The widest spread that any of them has lately had.
    spread_seconds: f64,
    /// The shard's part of the limit, in spans a second.
    rate: f64,
    /// The part of that which error traces have lately asked for.
    load: f64,
}

impl Claims {
    /// Lets so many milliseconds pass. The shard has this `rate`, and each kind this `share`, both in spans a second.
    pub(super) fn advance(&mut self, millis: u64, rate: f64, share: f64) {
        let seconds = millis as f64 / 1_000.0;
        self.buckets.retain(|_, bucket| {
            bucket.spans -= (share * seconds) as f32;
            (bucket.earliest, bucket.latest) = (bucket.earliest + millis, bucket.latest + millis);
            bucket.spans > 0.0
        });
        let faded = (self.spread_seconds - seconds / REPAYMENT_FACTOR).max(0.0);
        self.spread_seconds =
            self.buckets.values().map(Bucket::spread_seconds).fold(faded, f64::max);
        self.rate = rate;
        self.load *= (1.0 - seconds / self.load_seconds()).max(0.0);
    }

    fn load_seconds(&self) -> f64 {
        (LOAD_SPANS / self.rate).clamp(Demand::HORIZON.as_secs_f64(), LOAD_SECONDS_MAX)
    }

    /// Notes an error trace of so many `spans`, whether or not it passes.
    pub(super) fn add_load(&mut self, spans: f64) {
        self.load = LOAD_MAX.min(self.load + spans / (self.rate * self.load_seconds()));
    }

    /// The part of the limit that error traces have lately left. It may be negative.
    pub(super) fn unclaimed(&self) -> f64 {
        1.0 - self.load
    }

    /// What the limit allows in the time over which failures are spread.
    pub(super) fn backlog_spans(&self) -> f64 {
        self.rate * self.spread_seconds
    }

    /// Notes the time of a `failure`. Returns how full its bucket is for a trace of so many `spans`, and its spread in seconds.
    /// A bucket has room below 1.
    pub(super) fn note(&mut self, failure: Failure, spans: f64, share: f64) -> (f64, f64) {
        let time = (failure.start_nanos / 1_000_000) as u64;
        let empty = Bucket { spans: 0.0, earliest: time, latest: time };
        let bucket = self.buckets.entry(failure.kind).or_insert(empty);
        (bucket.earliest, bucket.latest) = (bucket.earliest.min(time), bucket.latest.max(time));
        let seconds = bucket.spread_seconds();
        self.spread_seconds = self.spread_seconds.max(seconds);
        (f64::from(bucket.spans) / ((TRACES_AT_ONCE - 0.5) * spans + share * seconds), seconds)
    }

    /// Puts a trace of so many `spans` into the bucket of its `kind`.
    pub(super) fn take(&mut self, kind: FailureKind, spans: f64) {
        self.buckets.entry(kind).and_modify(|it| it.spans += spans as f32);
    }
}
