//! Finds the traces in some blocks that a sampling policy may keep.
//!
//! Most triggers show in one span, and collectors simply name those traces. But a slow trace may consist of short spans in
//! different blocks. So while a duration is a trigger, collectors also send the *times* of every trace in every record.
//! Those of the new blocks are compared with each other and with those of earlier blocks, and the collectors are then asked
//! for the IDs of the few traces that turn out slow. What is found does not depend on the memory or on the order of replies.

use std::collections::VecDeque;

use etg_core::{Settings, Shedding};
use etg_lsm::Arena;
use etg_rpc::protocol::{Answer, Call, CallError, ListTriggers, Synopses, Triggers};
use etg_span::TraceId;
use etg_synopsis::{Analyser, read_times};
use tokio::sync::Mutex;

use crate::fetch::{Fetcher, Job, MALFORMED, Target, advance, call_length};
use crate::times::{Comparison, RUN_LENGTH, Run, key_of, pack};

/// So many slow traces fit one request.
const CALL_SLOW_MAX: usize = 16 << 10;

/// Takes the triggers that are found.
pub trait TriggerSink<T>: Send {
    /// Takes some traces, each with what the caller knows about a block in which it has a trigger. A pair may come again.
    fn take(
        &mut self,
        triggers: Vec<(TraceId, T)>,
    ) -> impl Future<Output = Result<(), CallError>> + Send;
}

/// A sink for a caller that wants only the times.
pub struct Ignored;

impl<T: Send> TriggerSink<T> for Ignored {
    async fn take(&mut self, _: Vec<(TraceId, T)>) -> Result<(), CallError> {
        Ok(())
    }
}

/// The search of some blocks.
pub struct TriggerSearch<'a, T> {
    pub fetcher: &'a Fetcher<'a>,
    /// They must have policies.
    pub settings: &'a Settings,
    /// The number of the shard whose traces are wanted, and the number of shards.
    pub shard: (u32, u32),
    pub shedding: Shedding,
    pub targets: Vec<Target<T>>,
}

impl<T: Clone + Send + Sync> TriggerSearch<'_, T> {
    /// The shortest duration that is a trigger, if any is.
    pub fn slow_from_millis(&self) -> Result<Option<u64>, CallError> {
        Ok(Analyser::of(&self.settings.analysis)?.policies().and_then(|it| it.slow_from_millis()))
    }

    /// Gives `sink` the triggers that single spans show. Returns where it has put the times in `arena`.
    pub async fn list(
        &self,
        arena: &mut Arena,
        sink: &mut impl TriggerSink<T>,
    ) -> Result<Vec<Run>, CallError> {
        self.ask(&[], arena, sink).await
    }

    /// Gives `sink` the triggers that follow from the blocks' `own` times, together with the `earlier` ones.
    pub async fn find_slow(
        &self,
        arena: &mut Arena,
        (own, earlier): (Vec<Run>, Vec<Run>),
        memory_bytes: usize,
        sink: &mut impl TriggerSink<T>,
    ) -> Result<(), CallError> {
        let Some(millis_min) = self.slow_from_millis()? else { return Ok(()) };
        let (mut comparison, mut slow) = (Comparison::new(own, earlier, memory_bytes), Vec::new());
        // Each call has the collectors go through all the blocks, so it is made for as many traces as fit.
        while let Some(traces) = comparison.next_pass(arena).await? {
            for (key, times) in traces {
                slow.extend((times.millis() >= millis_min).then_some((key, times.millis())));
                if slow.len() == CALL_SLOW_MAX {
                    self.ask(&std::mem::take(&mut slow), arena, sink).await?;
                }
            }
        }
        if !slow.is_empty() {
            self.ask(&slow, arena, sink).await?;
        }
        Ok(())
    }

    async fn ask(
        &self,
        slow: &[(u64, u64)],
        arena: &mut Arena,
        sink: &mut impl TriggerSink<T>,
    ) -> Result<Vec<Run>, CallError> {
        let (jobs, shared) = (
            self.fetcher.jobs(self.targets.iter().cloned()),
            Mutex::new((arena, sink, Vec::new())),
        );
        self.fetcher.run_all(jobs, |job| self.run(job, slow, &shared)).await?;
        Ok(shared.into_inner().2)
    }

    async fn run(
        &self,
        mut job: Job<T>,
        slow: &[(u64, u64)],
        shared: &Mutex<(&mut Arena, &mut impl TriggerSink<T>, Vec<Run>)>,
    ) -> Result<VecDeque<Target<T>>, CallError> {
        loop {
            let count = call_length(&job.targets);
            let synopses = Synopses {
                slices: job.targets.iter().take(count).map(|it| it.slice.clone()).collect(),
                analysis: self.settings.analysis.clone(),
                error_rules: self.settings.error_rules.clone(),
                bytes_max: job.reply_bytes / 4,
                counted_bytes: None,
            };
            let call = Call::ListTriggers(ListTriggers {
                synopses,
                shard: self.shard,
                slow: slow.into(),
                shedding: self.shedding,
            });
            let (node, Answer::Triggers(Triggers { traces, times, resume })) =
                self.fetcher.ask(&job.targets[0], call).await?
            else {
                return Err(MALFORMED.into());
            };
            let with_block = |(slice, id): (u32, _)| {
                Some((TraceId::of_otlp(id)?, job.targets.get(slice as usize)?.about.clone()))
            };
            let triggers =
                traces.into_iter().map(with_block).collect::<Option<Vec<_>>>().ok_or(MALFORMED)?;
            advance(&mut job.targets, count, 0, resume.map(|place| (place, 0)))?;
            let ((arena, sink, runs), mut stored) = (&mut *shared.lock().await, Vec::new());
            read_times(&times, |key, range| stored.push(pack(key, range)))?;
            stored.sort_unstable_by_key(key_of);
            for sorted in stored.chunks(RUN_LENGTH) {
                runs.push(Run::append(arena, sorted)?);
            }
            sink.take(triggers).await?;
            if job.targets.is_empty() || Some(node) != job.node {
                return Ok(job.targets);
            }
        }
    }
}
