//! Pulls the spans of the [rare](super::rare) traces, beside the steps.
//!
//! A look wants a span or two from each of several records, and a record may have thousands. Pulled when the look is due, they
//! would be fetched and decompressed for it alone. So they are *gathered* beforehand, each as a window owns its block, when
//! the collector has that record open anyway. The look then finds all the trace's blocks through the postings, and pulls the rest.
//!
//! # Invariant
//!
//! What is gathered is only a cache. It has all of a trace's entries in each block that it names, or else the trace is dropped from it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use etg_core::{Gaps, Look, Plan, WindowId};
use etg_rpc::protocol::{CallError, Purpose};
use etg_span::{Format, TraceKey};
use etg_stream::LogicalTime;
use etg_table::{BlockId, IndexKind, Posting};
use futures::future::join;
use tokio::sync::mpsc;

use super::indexes::Indexes;
use super::lateness::Lateness;
use super::rare::Outcome;
use super::sampling::{Sample, SampleSink, Sampled, Sampler, pull_sample};
use super::search::{describe, for_each_posting};
use super::wanted::{Want, Wanted};
use crate::Assembler;
use crate::fetch::{Job, Reply, Sink};

/// No more of a rare trace is pulled than its newest so many blocks, or than have so many entries.
const BLOCKS_MAX: usize = 16;
const ENTRIES_MAX: u32 = 4 << 10;
/// The tables of an assembler together keep no more gathered entries than this, which take about 100 bytes each. One trace has no
/// more than the second figure.
const GATHERED_ENTRIES_MAX: usize = 16 << 10;
const GATHERED_TRACE_ENTRIES_MAX: usize = 256;
/// What was gathered of a trace is dropped if no look has taken it within so many reaches.
const GATHERED_REACHES: u64 = 16;
/// No more traces than this are remembered for their second look.
const ORPHANS_MAX: usize = 1_024;

/// What there is to do for rare traces after the window of `plan`.
pub struct Errand {
    pub plan: Arc<Plan>,
    /// What is to be gathered of the blocks that were owned lately.
    pub owned: Wanted,
    /// The looks that are due, and the sorted keys of those of their traces that have no pending row.
    pub looks: Vec<Look>,
    pub keys: Vec<TraceKey>,
    pub indexes: Arc<Indexes>,
    pub gaps: Gaps,
    pub lateness: Lateness,
}

struct GatheredTrace {
    blocks: Vec<BlockId>,
    entries: Sampled,
    since: LogicalTime,
}

/// The newest block of each trace that has lacked a parent at its first look. Most are requests from outside, which never gain
/// another. Their second look would read old blocks again only to find the same.
#[derive(Default)]
struct Orphans(BTreeMap<TraceKey, BlockId>);

impl Orphans {
    fn add(&mut self, traces: impl Iterator<Item = (TraceKey, BlockId)>) {
        self.0.extend(traces);
        while self.0.len() > ORPHANS_MAX {
            let oldest = self.0.iter().min_by_key(|it| it.1).map(|it| *it.0);
            self.0.remove(&oldest.expect("it is not empty"));
        }
    }
}

/// Takes in the spans of owned blocks.
struct Gatherer<'a> {
    traces: &'a mut BTreeMap<TraceKey, GatheredTrace>,
    format: Format,
    plan: &'a Plan,
    /// How many more entries fit.
    room: usize,
    /// These traces may lack some entries of their blocks.
    spoiled: BTreeSet<TraceKey>,
}

/// Does the `errands` of one shard, and adds the answers that its looks find to `sample`.
pub async fn run(
    assembler: &Assembler,
    mut errands: mpsc::Receiver<Errand>,
    sample: &std::sync::Mutex<Sample>,
) -> Infallible {
    let (mut gathered, mut orphans) = (BTreeMap::new(), Orphans::default());
    while let Some(mut errand) = errands.recv().await {
        let owned = std::mem::take(&mut errand.owned).for_purpose(Purpose::Look);
        let gathering = gather(assembler, &errand.plan, owned, &mut gathered);
        let ((), found) = Box::pin(join(gathering, find_blocks(assembler, &errand))).await;
        let Errand { plan, looks, lateness, indexes, .. } = errand;
        drop(indexes);
        // The looks are made again. The failure will show in a step too, if it matters.
        let Ok(mut wanted) = found else {
            sample.lock().unwrap().ended.extend(looks.into_iter().map(|it| (it, Outcome::Failed)));
            continue;
        };
        let mut newest = BTreeMap::from_iter(wanted.each_pair().map(|(block, key)| (key, block)));
        newest.retain(|key, block| orphans.0.remove(key).is_none_or(|it| it < *block));
        let is_due = |key: &TraceKey| looks.iter().any(|it| it.key == key.0);
        let mut known = BTreeMap::from_iter(gathered.extract_if(.., |key, _| is_due(key)));
        known.retain(|key, _| newest.contains_key(key));
        wanted.retain(|block, key| {
            newest.contains_key(&key)
                && known.get(&key).is_none_or(|it| !it.blocks.contains(&block))
        });
        let known = known.into_iter().map(|(key, it)| (key, it.entries)).collect();
        if !looks.is_empty() {
            let look = Sampler::look(assembler, (plan, lateness), looks, (known, wanted), sample);
            let lacking_parents = Box::pin(look).await;
            orphans.add(lacking_parents.iter().filter_map(|key| Some((*key, *newest.get(key)?))));
        }
    }
    std::future::pending().await
}

/// Adds the entries that are wanted of `owned` blocks to `traces`, as far as they fit.
async fn gather(
    assembler: &Assembler,
    plan: &Plan,
    mut owned: Wanted,
    traces: &mut BTreeMap<TraceKey, GatheredTrace>,
) {
    let (now, reach) = (plan.indexed_until, plan.settings.bounds.reach.millis.unwrap_or(0));
    traces.retain(|_, it| now.since(it.since) <= GATHERED_REACHES * reach);
    // A table that is rebuilt owns some blocks again.
    owned.retain(|block, key| {
        let new = || GatheredTrace { blocks: Vec::new(), entries: Sampled::default(), since: now };
        let blocks = &mut traces.entry(key).or_insert_with(new).blocks;
        let is_new = !blocks.contains(&block);
        blocks.extend(is_new.then_some(block));
        is_new
    });
    let entries: usize = traces.values().map(|it| it.entries.entries()).sum();
    let room = (GATHERED_ENTRIES_MAX / assembler.tables.count().max(1)).saturating_sub(entries);
    let (format, spoiled) = (assembler.manifest.input, BTreeSet::new());
    let mut gatherer = Gatherer { traces, format, plan, room, spoiled };
    pull_sample(assembler, owned, true, &mut gatherer).await;
    let Gatherer { traces, spoiled, .. } = gatherer;
    traces.retain(|key, _| !spoiled.contains(key));
}

impl Sink<Want> for Gatherer<'_> {
    async fn make_room_for(&mut self, _: usize) -> Result<(), CallError> {
        Err(no_room())
    }

    async fn take(&mut self, mut reply: Reply<'_, Want>) -> Result<(), CallError> {
        let mut service = None;
        while let Some(pulled) = reply.next()? {
            service.take_if(|_| pulled.has_new_context);
            let key = pulled.entry.map(|it| it.key).filter(|&it| pulled.target.about.has(it));
            let Some(trace) = key.and_then(|it| self.traces.get_mut(&it)) else { continue };
            if self.room == 0 || trace.entries.entries() >= GATHERED_TRACE_ENTRIES_MAX {
                return Err(no_room());
            }
            let added = trace.entries.add(&pulled, (self.format, self.plan), &mut service);
            self.room = self.room.saturating_sub(added);
        }
        Ok(())
    }
}

impl SampleSink for Gatherer<'_> {
    fn leave_out(&mut self, job: &mut Job<Want>, _: &CallError) {
        self.spoiled.extend(job.targets.drain(..).flat_map(|it| it.about.keys));
    }
}

fn no_room() -> CallError {
    CallError::Declined("there is no room to gather the trace".into())
}

/// The blocks that have spans of the traces which `errand` is to look at.
async fn find_blocks(assembler: &Assembler, errand: &Errand) -> Result<Wanted, CallError> {
    let (Errand { plan, keys, indexes, gaps, .. }, mut wanted) = (errand, Wanted::default());
    if keys.is_empty() {
        return Ok(wanted);
    }
    let mut postings = BTreeMap::<_, Vec<Posting>>::new();
    let take = |key, value: &[u8], windows: &Range<WindowId>| {
        let newest = postings.entry(key).or_default();
        for_each_posting(value, windows, |it| newest.push(it))?;
        newest.sort_unstable_by_key(|it| Reverse(it.block));
        newest.truncate(BLOCKS_MAX);
        newest.shrink_to_fit();
        Ok(ControlFlow::Continue(()))
    };
    let index = (IndexKind::Postings, plan.first_plan_needed..plan.window.next());
    _ = indexes.find(assembler, index, keys, take).await?;
    let blocks = postings.values().flatten().map(|it| it.block).collect();
    let blocks = describe(assembler, plan, &blocks).await?;
    for (key, postings) in postings {
        let mut room = ENTRIES_MAX;
        for Posting { block, entries } in postings {
            let Some(entry) = blocks.get(&block) else { continue };
            let is_gone =
                entry.entered.end < plan.reads_from || gaps.has_lost(&entry.indexed.block);
            if !is_gone && entries <= room {
                room -= entries;
                wanted.add(block, entry, [key]);
            }
        }
    }
    Ok(wanted.for_purpose(Purpose::Look))
}
