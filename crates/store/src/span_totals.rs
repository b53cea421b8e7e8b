//! The span metrics of a store: a chain of checkpoints, each with the totals up to some window.
//!
//! | Object | Holds |
//! |---|---|
//! | `metrics/N.totals` | Checkpoint N: the series, with a [`CountedUntil`] in its header |
//! | `metrics/N-HASH.requests` | The sorted IDs of some requests that were counted by checkpoint N, by which their copies are known |
//!
//! # Invariants
//!
//! 1. Checkpoint N+1 has the totals of checkpoint N, and those of the plans since. It is created only if absent, so two
//!    leaders still make a single chain, along which no count falls.
//! 2. The checkpoint with the highest number counts. A leader that has slept may create a deleted number again, but learns
//!    that from the listing which it makes afterwards.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use etg_core::{Plan, RestartPoint, SpanMetrics, WindowId};
use etg_metrics::Totals;
use etg_span::RequestId;
use etg_stream::LogicalTime;
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use tracing::warn;

use crate::content::Content;
use crate::envelope::Envelope;
use crate::names::{METRICS, number_of};
use crate::{Store, StoreError};

/// A list of requests has at most this many ranges of time, so that a few hosts with wrong clocks each get their own.
const TIME_RANGES_MAX: usize = 8;

/// How far the spans of a store are counted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CountedUntil {
    /// The checkpoint's place in the chain, from 1.
    pub number: u64,
    /// The blocks are counted that the plans before this window list.
    pub window: WindowId,
    /// Where those blocks end in each stream.
    pub streams: Vec<RestartPoint>,
    /// Whether the last of those plans has span metrics. If not, nothing need be kept for them.
    pub is_counting: bool,
    /// The revision of the settings after that of the last plan.
    pub next_revision: u64,
    /// How many gaps the store had. A later one may have set counted windows aside.
    pub gaps: usize,
    /// The records before these places were counted before a rewind. Plans that are made anew list them again.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub before_rewind: Vec<RestartPoint>,
    /// What `streams` was at some earlier times, oldest first. The requests of all later records are still remembered.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub earlier_streams: Vec<(LogicalTime, Vec<RestartPoint>)>,
    /// When the latest counted request has ended, in seconds on its host's clock. Checkpoints before version 15 do not say.
    #[serde(default)]
    pub latest_end: Option<u32>,
    /// What `latest_end` was at each of the times in `earlier_streams`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub earlier_latest_ends: Vec<(LogicalTime, u32)>,
    /// No request that was counted before the places in `before_rewind` has ended later than this, if that is known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub latest_end_before_rewind: Option<u32>,
    /// The requests that are remembered, oldest first.
    pub requests: Vec<RequestList>,
}

/// Names a stored list of requests.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestList {
    written_for: u64,
    /// Tells its content from that of other lists.
    pub checksum: u64,
    /// The newest plan that had been counted when it was stored, and the time of that plan.
    pub counted_in: (WindowId, LogicalTime),
    /// The first and last second of some ranges in which all its requests have ended. Without any, that is not known.
    #[serde(default)]
    ended_seconds: Vec<(u32, u32)>,
}

impl RequestList {
    /// False only if it has none of the `sorted` requests.
    pub fn may_have(&self, sorted: &[RequestId]) -> bool {
        self.ended_seconds.is_empty()
            || self.ended_seconds.iter().any(|&(first, last)| {
                let next = sorted.get(sorted.partition_point(|it| it.ended_seconds < first));
                next.is_some_and(|it| it.ended_seconds <= last)
            })
    }
}

/// The times of some `sorted` requests, divided at their widest gaps.
fn time_ranges(sorted: &[RequestId]) -> Vec<(u32, u32)> {
    let mut seconds = Vec::from_iter(sorted.iter().map(|it| it.ended_seconds));
    seconds.dedup();
    let mut gaps = Vec::from_iter(seconds.windows(2).map(|it| it[1] - it[0]));
    gaps.sort_unstable_by_key(|&it| Reverse(it));
    let bridged = gaps.get(TIME_RANGES_MAX - 1).copied().unwrap_or(1);
    seconds.chunk_by(|a, b| b - a <= bridged).map(|it| (it[0], it[it.len() - 1])).collect()
}

#[derive(Serialize, Deserialize)]
struct Header {
    until: CountedUntil,
    settings: SpanMetrics,
    since_millis: u64,
    uncounted_spans: u64,
}

fn checkpoint_name(number: u64) -> Path {
    format!("{METRICS}/{number:012}.totals").into()
}

fn list_name(list: &RequestList) -> Path {
    format!("{METRICS}/{:012}-{:016x}.requests", list.written_for, list.checksum).into()
}

fn checkpoints(names: &[Path]) -> impl Iterator<Item = u64> {
    names.iter().filter(|name| name.extension() == Some("totals")).filter_map(number_of)
}

fn decode(object: Envelope) -> Option<(CountedUntil, Totals)> {
    let Header { until, settings, since_millis, uncounted_spans } = object.header()?;
    let mut totals = Totals::decode(settings, &object.content()?).ok()?;
    (totals.since_millis, totals.uncounted_spans) = (since_millis, uncounted_spans);
    Some((until, totals))
}

impl Store {
    /// The span metrics since the store was made, unless none were saved yet.
    pub async fn span_totals(&self) -> Result<Option<Totals>, StoreError> {
        Ok(self.newest_totals(false).await?.map(|it| it.1))
    }

    /// The checkpoint from which counting goes on, if there is any. In place of a damaged one, it is the one before under
    /// the same number.
    pub async fn resume_counting(&self) -> Result<Option<(CountedUntil, Totals)>, StoreError> {
        self.newest_totals(true).await
    }

    /// The first window that retention must keep for the span metrics, if any, in a store with this `newest` plan.
    pub(crate) async fn uncounted_from(
        &self,
        newest: &Plan,
    ) -> Result<Option<WindowId>, StoreError> {
        let is_on = newest.settings.analysis.span_metrics.is_some();
        if !is_on && newest.revision.is_first() {
            return Ok(None);
        }
        let (until, _) = self.resume_counting().await?.unwrap_or_default();
        Ok((is_on || until.is_counting).then_some(until.window))
    }

    async fn newest_totals(
        &self,
        may_fall_back: bool,
    ) -> Result<Option<(CountedUntil, Totals)>, StoreError> {
        loop {
            let Some(number) = checkpoints(&self.list(Some(&METRICS.into())).await?).max() else {
                return self.check_present().map(|()| None);
            };
            let found = match self.get_as(&checkpoint_name(number), decode).await {
                Err(damage @ StoreError::Damaged { .. }) if may_fall_back => {
                    let before =
                        match self.get_as(&checkpoint_name(number.saturating_sub(1)), decode).await
                        {
                            Err(StoreError::Damaged { .. }) => None,
                            before => before?,
                        };
                    let from = if before.is_some() { "the checkpoint before" } else { "zero" };
                    warn!("the span metrics go on from {from}: {damage}");
                    Some(before.unwrap_or_default())
                }
                found => found?,
            };
            if let Some((until, totals)) = found {
                return Ok(Some((CountedUntil { number, ..until }, totals)));
            }
        }
    }

    /// Appends a checkpoint, and deletes what only those before the last need. Returns false if another checkpoint has its
    /// number, or a higher one.
    pub async fn save_totals(
        &self,
        until: &CountedUntil,
        totals: &Totals,
    ) -> Result<bool, StoreError> {
        let Totals { since_millis, uncounted_spans, .. } = *totals;
        let header = Header {
            until: until.clone(),
            settings: totals.settings().clone(),
            since_millis,
            uncounted_spans,
        };
        let mut content = Content::default();
        content.push(&totals.encode());
        if !self.create(&checkpoint_name(until.number), &Envelope::new(&header, content)).await? {
            return Ok(false);
        }
        let mut names = self.list(Some(&METRICS.into())).await?;
        if checkpoints(&names).max() != Some(until.number) {
            return Ok(false);
        }
        let needed = BTreeSet::from_iter(until.requests.iter().map(list_name));
        names.retain(|name| {
            number_of(name).is_some_and(|it| it + 1 < until.number) && !needed.contains(name)
        });
        self.delete_all(names).await.map(|_| true)
    }

    /// Stores some sorted `requests` for the checkpoint with the number `written_for`.
    pub async fn save_requests(
        &self,
        written_for: u64,
        counted_in: (WindowId, LogicalTime),
        requests: &[RequestId],
    ) -> Result<RequestList, StoreError> {
        let object = Envelope::of_bytes(&postcard::to_stdvec(requests).expect("it is plain data"));
        let (checksum, ended_seconds) = (object.checksum(), time_ranges(requests));
        let list = RequestList { written_for, checksum, counted_in, ended_seconds };
        self.create(&list_name(&list), &object).await.map(|_| list)
    }

    /// The requests of `list`.
    pub async fn requests(&self, list: &RequestList) -> Result<Vec<RequestId>, StoreError> {
        let name = list_name(list);
        let found =
            self.get_as(&name, |object| postcard::from_bytes(&object.content()?).ok()).await?;
        found.ok_or_else(|| StoreError::damaged(&name, "missing"))
    }
}
