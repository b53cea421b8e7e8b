//! Runs the table of each shard that this assembler is asked about.
//!
//! A call for a part only joins the shard's queue. The work is done here, so a call that is dropped, as all are
//! when the leader changes, costs no table. For each shard three things go on at once:
//!
//! ```text
//! step for window 9  -->  publish the part of window 8  -->  save a checkpoint up to window 7
//! ```
//!
//! Parts are published in order. If one fails, or turns out to differ from the one that another assembler has
//! published, the table is dropped with all that came after, and the next call builds it again.

use std::convert::Infallible;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use etg_core::{Look, Plan, Tallies, WindowId};
use etg_rpc::Throttle;
use etg_rpc::protocol::CallError;
use etg_store::{PartStatus, PartWriter, StoredPlan};
use futures::future::{BoxFuture, try_join_all};
use futures::stream::{FuturesUnordered, Peekable};
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use tokio::sync::{Notify, mpsc};
use tokio::time::Instant;
use tracing::{info, warn};

use super::background::Background;
use super::indexes::{Indexes, RowsSaved};
use super::rare::Outcome;
use super::sampling::{Picked, Sample, Sampler};
use super::saving::Saver;
use super::wanted::Wanted;
use super::{Table, table_of};
use crate::Assembler;
use crate::queues::{Reply, Request, Worker};

/// The sampler may fall behind by so many windows. Further ones go without a sample.
const SAMPLED_WINDOWS_MAX: usize = 4;

/// So many plans of unfinished windows are read at once.
const PLANS_AT_ONCE: usize = 16;

/// The way to a shard's sampler, and what that has found.
struct Sampling {
    picked: mpsc::Sender<Picked>,
    rare: mpsc::Sender<(Arc<Plan>, Vec<Look>, Wanted)>,
    sample: Mutex<Sample>,
}

/// What the publisher is to do next, and who waits for it.
enum Publish<'a> {
    Part {
        part: Box<PartWriter<'a>>,
        published: Published,
        reply: Option<(Reply, Tallies)>,
    },
    /// Answer from the store, as the table has passed this window.
    Existing(WindowId, Reply),
}

/// A table's indexes, the newest plan whose part it has published, and the last saving of rows and the looks left by then.
#[derive(Clone)]
struct Published(Arc<Indexes>, Arc<Plan>, RowsSaved, Vec<Look>);

impl Sampling {
    /// Hands on what `table` has picked in the window of `plan`.
    fn offer(&self, table: &mut Table, plan: &Arc<Plan>) {
        let Sample { has_lack, has_miss, .. } = &mut *self.sample.lock().unwrap();
        table.picker.has_met_lack = *has_lack;
        if std::mem::take(has_miss) {
            table.picker.note_miss();
        }
        if let Err(refused) = self.picked.try_send(table.picker.take(plan))
            && let picked = refused.into_inner()
            && !picked.is_empty()
        {
            table.picker.note_miss();
            table.rare.make_up_for(picked.into_keys());
        }
    }

    /// Tells `table` which looks have ended and which pulls have failed. Their answers go into its next part.
    fn report_to(&self, table: &mut Table) {
        let Sample { ended, failed, .. } = &mut *self.sample.lock().unwrap();
        ended.drain(..).for_each(|(look, outcome)| table.rare.end(look, outcome));
        table.rare.make_up_for(std::mem::take(failed));
    }

    /// Hands on the rare traces that are due after the window of `plan`, unless earlier ones are still waiting.
    async fn offer_rare(&self, table: &mut Table<'_>, plan: &Arc<Plan>) {
        // After a failure the looks are still due. It will show in a step too, if it matters.
        if let Ok(permit) = self.rare.try_reserve()
            && let looks = table.rare.next_batch()
            && !looks.is_empty()
            && let Ok(wanted) = table.find_rare(plan, &looks).await
        {
            if wanted.keys() == 0 {
                return looks.into_iter().for_each(|it| table.rare.end(it, Outcome::Done));
            }
            table.rare.is_looking = true;
            permit.send((plan.clone(), looks, wanted));
        }
    }

    /// Takes the sample's tallies together with those of `table`.
    fn with_tallies_of(&self, table: &mut Table) -> Tallies {
        let sampled = std::mem::take(&mut self.sample.lock().unwrap().tallies);
        std::mem::take(&mut table.tallies).and(sampled)
    }
}

impl Assembler {
    /// Does the work on the tables of traces. It must be running for as long as this assembler takes calls.
    ///
    /// Each shard's work is one future, which `execute` may move to another thread. Dropping what that returns must end the work.
    /// The simulator returns the future itself, so that all shards share the caller's thread.
    pub async fn run_tables<F: Future<Output = ()>>(
        self: &Arc<Self>,
        execute: impl Fn(BoxFuture<'static, ()>) -> F,
    ) -> Infallible {
        let mut workers = FuturesUnordered::new();
        loop {
            let unstarted = std::mem::take(&mut *self.tables.unstarted.lock().unwrap());
            for (worker, requests) in unstarted {
                let assembler = self.clone();
                workers
                    .push(execute(Box::pin(async move { worker.run(&assembler, requests).await })));
            }
            tokio::select! {
                biased;
                () = self.tables.has_unstarted.notified() => {}
                Some(()) = workers.next() => {}
            }
        }
    }
}

impl Worker {
    async fn run(self, assembler: &Assembler, requests: mpsc::UnboundedReceiver<Request>) {
        let (picked, to_sample) = mpsc::channel(SAMPLED_WINDOWS_MAX);
        let (rare, to_look_at) = mpsc::channel(1);
        let sampling = Sampling { picked, rare, sample: Mutex::default() };
        tokio::select! {
            biased;
            () = self.keep_table(assembler, requests, &sampling) => {}
            never = Sampler::run(assembler, to_sample, &sampling.sample) => match never {},
            never = Sampler::run_on_rare(assembler, to_look_at, &sampling.sample) => match never {},
        }
    }

    /// Works through the `requests`, and starts again with a new table after each failure.
    async fn keep_table(
        &self,
        assembler: &Assembler,
        mut requests: mpsc::UnboundedReceiver<Request>,
        sampling: &Sampling,
    ) {
        let damaged_in = Mutex::default();
        let mut requests = stream::poll_fn(|context| requests.poll_recv(context)).peekable();
        loop {
            let ((to_publish, queued), published) =
                (mpsc::channel(1), (Mutex::default(), Notify::new()));
            let work = async {
                let background = Background::default();
                let beside = (sampling, &background);
                let steps =
                    self.step_all(assembler, &mut requests, to_publish, &damaged_in, beside);
                let steps = background.beside(steps);
                futures::try_join!(steps, self.publish_all(assembler, queued, &published)).map(drop)
            };
            let failure = tokio::select! {
                biased;
                result = work => match result {
                    Ok(()) => return,
                    Err(error) => error,
                },
                error = self.save_all(assembler, &published, &damaged_in) => error,
            };
            *self.failure.lock().unwrap() = Some(failure);
        }
    }

    async fn step_all<'a>(
        &self,
        assembler: &'a Assembler,
        requests: &mut Peekable<impl Stream<Item = Request> + Unpin>,
        to_publish: mpsc::Sender<Publish<'a>>,
        damaged_in: &Mutex<Option<u64>>,
        (sampling, background): (&Sampling, &Background<'a>),
    ) -> Result<(), CallError> {
        let mut table = None::<Table>;
        while let Some(Request { plan, gaps, reply }) = requests.next().await {
            if reply.is_closed() {
                continue;
            }
            let (window, mut reply) = (plan.window, Some(reply));
            table.take_if(|table| table.gaps != gaps);
            for plan in self.unwritten(assembler, plan, &mut table).await? {
                let permit = assembler.parts.acquire().await;
                let (is_new, newest, started) = (table.is_none(), plan.shared(), Instant::now());
                let table = match &mut table {
                    Some(table) => table,
                    None => {
                        let damaged_in = *damaged_in.lock().unwrap();
                        table.insert(
                            Table::open(assembler, &plan, self.shard, gaps.clone(), damaged_in)
                                .await?,
                        )
                    }
                };
                if let Some(Some(next)) = Pin::new(&mut *requests).peek().now_or_never() {
                    table.foresee(&next.plan);
                }
                let step = async {
                    if is_new {
                        table.background = background.clone();
                        assembler.stages.time("takeover", table.rebuild(&newest)).await?;
                    }
                    sampling.report_to(table);
                    assembler.stages.time("step", table.step(plan)).await
                };
                let mut part =
                    step.await.inspect_err(|_| note_damage(&table.indexes, damaged_in))?;
                drop(permit);
                table.set_answers(&mut part, sampling.sample.lock().unwrap().tallies.clone());
                if is_new && table_of(&newest).follows > WindowId(0) {
                    let (shard, rows) = (self.shard.index(), table.holds.rows());
                    info!(
                        "this assembler has taken shard {shard} over at window {}, with {rows} pending traces, in {:.1?}",
                        newest.window,
                        started.elapsed()
                    );
                }
                let reply = reply.take_if(|_| newest.window == window);
                let reply = reply.map(|reply| (reply, sampling.with_tallies_of(table)));
                sampling.offer(table, &newest);
                _ = to_publish
                    .send(Publish::Part {
                        part: Box::new(part),
                        published: Published(
                            table.indexes.clone(),
                            newest.clone(),
                            table.rows_saved,
                            table.rare.left(),
                        ),
                        reply,
                    })
                    .await;
                sampling.offer_rare(table, &newest).await;
            }
            if let Some(reply) = reply {
                _ = to_publish.send(Publish::Existing(window, reply)).await;
            }
        }
        Ok(())
    }

    /// The plans, up to `plan`, whose parts of the shard are yet to be made. `table` is dropped unless the first of
    /// them is the next that it needs.
    async fn unwritten(
        &self,
        assembler: &Assembler,
        plan: StoredPlan,
        table: &mut Option<Table<'_>>,
    ) -> Result<Vec<StoredPlan>, CallError> {
        let (Assembler { store, watchdog, .. }, next) =
            (assembler, table.as_ref().map(|it| it.next));
        if next > Some(plan.window) {
            return Ok(Vec::new());
        }
        let oldest =
            plan.finished_below.max(table_of(&plan).sharding.since).max(next.unwrap_or_default());
        let earlier = stream::iter((oldest.0..table_of(&plan).follows.0).rev().map(WindowId));
        let mut earlier =
            earlier.map(|it| store.existing_outline(it)).buffered(PLANS_AT_ONCE).boxed();
        let mut plans = vec![plan];
        while let Some(before) =
            watchdog.during(earlier.try_next()).await?.filter(|it| !it.is_stand_in())
        {
            plans.extend((before.shards > 0).then_some(before));
        }
        plans.reverse();
        table.take_if(|table| table.next < table_of(&plans[0]).follows);
        if table.is_none() {
            let exist =
                try_join_all(plans.iter().map(|plan| store.has_part(plan.window, self.shard)));
            plans.drain(..watchdog.during(exist).await?.into_iter().take_while(|&it| it).count());
        }
        Ok(plans)
    }

    async fn publish_all(
        &self,
        assembler: &Assembler,
        mut queued: mpsc::Receiver<Publish<'_>>,
        (newest, has_changed): &(Mutex<Option<Published>>, Notify),
    ) -> Result<(), CallError> {
        let Assembler { store, watchdog, .. } = assembler;
        while let Some(next) = queued.recv().await {
            match next {
                Publish::Part { part, published, reply } => {
                    let digest = part.digest();
                    let (summary, is_own) =
                        assembler.stages.time("publish", watchdog.during(part.publish())).await?;
                    // The other assembler's part may lack the rows that this one had.
                    let Published(indexes, _, rows, _) = &published;
                    indexes.state.lock().unwrap().epoch += u32::from(!is_own && rows.is_in_parts);
                    if let Some((reply, tallies)) = reply {
                        // The caller may have hung up, and will then find the part in the store.
                        let tallies = if is_own { tallies } else { tallies.answers_alone() };
                        reply.send((summary, tallies)).ok();
                    }
                    if summary.digest != digest {
                        return Err(CallError::Declined(
                            "its part differs from the one that was published".into(),
                        ));
                    }
                    *newest.lock().unwrap() = Some(published);
                    has_changed.notify_one();
                }
                Publish::Existing(window, reply) => {
                    match watchdog.during(store.part_with_answers(window, self.shard)).await? {
                        (PartStatus::Written(summary), answers) => {
                            _ = reply.send((summary, answers.into()))
                        }
                        _ => {
                            return Err(CallError::Declined(format!(
                                "the part of window {window} is gone, or is damaged"
                            )));
                        }
                    }
                }
            }
        }
        Ok(())
    }

    /// Saves checkpoints as parts are published. It returns only if the table's files turn out to be damaged.
    async fn save_all(
        &self,
        assembler: &Assembler,
        (newest, has_changed): &(Mutex<Option<Published>>, Notify),
        damaged_in: &Mutex<Option<u64>>,
    ) -> CallError {
        let (mut earlier, mut has_swept, warnings) =
            (None::<Arc<Plan>>, false, Throttle::new(1, Duration::from_secs(60)));
        loop {
            has_changed.notified().await;
            let Some(Published(indexes, plan, rows, looks)) = newest.lock().unwrap().take() else {
                continue;
            };
            let saver = Saver {
                assembler,
                indexes: &indexes,
                shard: self.shard,
                plan: &plan,
                earlier: earlier.get_or_insert(plan.clone()),
                rows,
                looks,
            };
            if !saver.is_due() {
                continue;
            }
            match saver.save().await {
                Ok(()) => earlier = Some(plan.clone()),
                Err(error) if indexes.damaged_in.get().is_some() => {
                    note_damage(&indexes, damaged_in);
                    return error;
                }
                Err(error) if warnings.allows() => warn!(
                    "cannot save the table of shard {}, so a takeover would take longer: {error}",
                    self.shard.index()
                ),
                Err(_) => {}
            }
            let table = table_of(&plan);
            if !has_swept && self.shard.index() == 0 && table.earlier_sharding.is_none() {
                has_swept =
                    assembler.store.delete_tables_before(table.sharding.since).await.is_ok();
            }
        }
    }
}

fn note_damage(indexes: &Indexes, damaged_in: &Mutex<Option<u64>>) {
    if let Some(&number) = indexes.damaged_in.get() {
        *damaged_in.lock().unwrap() = Some(number);
    }
}
