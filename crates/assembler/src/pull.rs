//! Pulls the spans of a set of traces for the window rule, from all that a window reads.
//!
//! The smaller side's fingerprints travel. Usually the wanted traces are few, and each collector is
//! sent a filter of them. In a burst on a large cluster, or in a backlog, there are more wanted traces
//! than one collector has spans. That collector is then first asked for its own fingerprints, and is
//! sent a filter of just those among them that are wanted.

use std::collections::VecDeque;

use bytes::Bytes;
use etg_core::{Gaps, Plan};
use etg_index::{Filter, FingerprintSet};
use etg_rpc::protocol::{Answer, Call, CallError, ListSpans};
use etg_span::Shard;
use tokio::sync::Mutex;

use super::fetch::{Fetcher, Job, MALFORMED, Sink, Target, call_length};
use crate::limits::AssemblerLimits;
use crate::plan_log::{Listing, PlanLog};

/// What the work on one shard of one window needs.
pub struct Puller<'a> {
    pub fetcher: Fetcher<'a>,
    pub plans: &'a PlanLog,
    pub plan: &'a Plan,
    pub shard: Shard,
    pub gaps: &'a Gaps,
    pub limits: &'a AssemblerLimits,
}

impl Puller<'_> {
    /// Gives `sink` every span in the window's read range that may be of a `wanted` trace.
    pub async fn pull(
        &self,
        wanted: &FingerprintSet,
        sink: &mut impl Sink<()>,
    ) -> Result<(), CallError> {
        if wanted.is_empty() {
            return Ok(());
        }
        let (sink, mut targets, mut plans) =
            (Mutex::new(sink), Vec::new(), self.plans.blocks(self.plan));
        while let Some(listing) = plans.next().await? {
            targets.extend(self.targets_in(&listing));
            if size_of_val(&targets[..]) > self.limits.set_bytes {
                drop(listing);
                self.pull_batch(std::mem::take(&mut targets), wanted, &sink).await?;
            }
        }
        self.pull_batch(targets, wanted, &sink).await
    }

    /// What the window reads of the blocks of `listing`.
    pub fn targets_in(&self, listing: &Listing) -> impl Iterator<Item = Target<()>> {
        listing.blocks.iter().filter(|it| !self.gaps.has_lost(&it.indexed.block)).filter_map(
            |entry| {
                let mut target = Target::new(entry, listing.plan.window, ());
                target.slice.lines =
                    entry.lines_at(&self.plan.streams[entry.indexed.block.stream.index()].read)?;
                Some(target)
            },
        )
    }

    async fn pull_batch(
        &self,
        targets: Vec<Target<()>>,
        wanted: &FingerprintSet,
        sink: &Mutex<&mut impl Sink<()>>,
    ) -> Result<(), CallError> {
        let bytes: u64 = targets.iter().map(|it| it.share_of(it.slice.block.counts.bytes)).sum();
        let jobs = self.fetcher.jobs(targets.into_iter());
        let bits = Filter::bits_for(bytes / jobs.len().max(1) as u64);
        let filter =
            wanted.listed().map(|all| Bytes::from(Filter::encode(bits, all.iter().copied())));
        self.fetcher.run_all(jobs, |job| self.run(job, wanted, filter.clone(), sink)).await
    }

    /// Works through a job. `filter` has all that is wanted, if that is small enough to send.
    async fn run(
        &self,
        mut job: Job<()>,
        wanted: &FingerprintSet,
        filter: Option<Bytes>,
        sink: &Mutex<&mut impl Sink<()>>,
    ) -> Result<VecDeque<Target<()>>, CallError> {
        let spans: u64 =
            job.targets.iter().map(|it| it.share_of(it.slice.block.counts.spans)).sum();
        let shard_spans = spans / u64::from(self.plan.shards);
        let filter =
            filter.filter(|_| wanted.listed().is_some_and(|all| all.len() as u64 <= shard_spans));
        let mut is_expected_node = true;
        while is_expected_node && !job.targets.is_empty() {
            let (node, count, filter) = match filter.clone() {
                Some(filter) => (job.node, call_length(&job.targets), Some(filter)),
                None => self.narrow(&job.targets, wanted).await?,
            };
            is_expected_node = match filter {
                Some(filter) => self.fetcher.pull(&mut job, count, filter, sink).await?,
                None => {
                    job.targets.drain(..count);
                    node == job.node
                }
            };
        }
        Ok(job.targets)
    }

    /// Asks for the fingerprints in the first few of `targets`. Returns who answered, for how many of
    /// them, and a filter of those fingerprints that are wanted, if any are.
    async fn narrow(
        &self,
        targets: &VecDeque<Target<()>>,
        wanted: &FingerprintSet,
    ) -> Result<(Option<usize>, usize, Option<Bytes>), CallError> {
        let (count, &Plan { shards, shard_key, .. }) = (call_length(targets), self.plan);
        let slices = targets.iter().take(count).map(|target| target.slice.clone()).collect();
        let list =
            ListSpans { slices, shard: self.shard.index(), shards, shard_key, bits: wanted.bits() };
        match self.fetcher.ask(&targets[0], Call::ListSpans(list)).await? {
            (node, Answer::Fingerprints(held, listed)) if (1..=count).contains(&listed) => {
                Ok((Some(node), listed, wanted.intersect(&held)?.map(Bytes::from)))
            }
            _ => Err(MALFORMED.into()),
        }
    }
}
