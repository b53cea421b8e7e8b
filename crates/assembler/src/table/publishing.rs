//! Publishes the parts of one shard, in order, while its table takes the next steps.
//!
//! Pages show nothing to readers, so those of several parts are stored at once. Only a part's own object waits for its turn.
//! If a part fails, or turns out to differ from the one that another assembler has published, no later one gets a turn.

use std::sync::{Arc, Mutex};

use etg_core::{Look, PartSummary, Plan, Tallies, WindowId};
use etg_rpc::protocol::CallError;
use etg_span::Shard;
use etg_store::{PartStatus, PartWriter};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use tokio::sync::{Notify, mpsc, oneshot};

use super::followed::Followed;
use super::indexes::{Indexes, RowsSaved};
use crate::Assembler;
use crate::queues::Reply;

/// So many parts of one shard may be storing their pages, if the assembler has the memory.
const PARTS_AT_ONCE: usize = 3;

/// What the publisher is to do next, and who waits for it.
pub enum Publish<'a> {
    Part {
        part: Part<'a>,
        stepped: Stepped,
        reply: Option<(Reply, Tallies)>,
    },
    /// Answer from the store, as the table has passed this window.
    Existing(WindowId, Reply),
}

/// What a step has made.
pub enum Part<'a> {
    Whole(Box<PartWriter<'a>>),
    /// A standby has only the `digest`. The leader may have told it of the part which is `published`.
    Digest {
        digest: u64,
        published: Option<Box<PartSummary>>,
    },
}

/// What a checkpoint needs of a table as it stood after some window.
#[derive(Clone)]
pub struct Stepped {
    pub indexes: Arc<Indexes>,
    pub plan: Arc<Plan>,
    pub rows: RowsSaved,
    pub looks: Vec<Look>,
    pub strata: Option<etg_store::Strata>,
    pub followed: Followed,
    pub is_standby: bool,
}

pub struct Publisher<'a> {
    assembler: &'a Assembler,
    shard: Shard,
    /// The newest window whose part is published, until it is [taken](Self::next_published).
    newest: Mutex<Option<Stepped>>,
    has_changed: Notify,
}

impl<'a> Publisher<'a> {
    pub fn new(assembler: &'a Assembler, shard: Shard) -> Self {
        Self { assembler, shard, newest: Mutex::default(), has_changed: Notify::new() }
    }

    /// Returns once a further part is published.
    pub async fn next_published(&self) -> Stepped {
        loop {
            self.has_changed.notified().await;
            if let Some(stepped) = self.newest.lock().unwrap().take() {
                return stepped;
            }
        }
    }

    pub async fn run(&self, mut queued: mpsc::Receiver<Publish<'a>>) -> Result<(), CallError> {
        let (first, mut last) = oneshot::channel();
        _ = first.send(());
        let in_turn = |next| {
            let (done, next_turn) = oneshot::channel();
            let turn = std::mem::replace(&mut last, next_turn);
            self.publish(next, turn).map_ok(|()| _ = done.send(()))
        };
        let queued = stream::poll_fn(|context| queued.poll_recv(context)).map(Ok);
        let at_once = self.assembler.limits.parts.min(PARTS_AT_ONCE);
        queued.try_for_each_concurrent(at_once, in_turn).boxed().await
    }

    async fn publish(
        &self,
        next: Publish<'a>,
        turn: oneshot::Receiver<()>,
    ) -> Result<(), CallError> {
        let (part, stepped, reply) = match next {
            Publish::Part { part, stepped, reply } => (part, stepped, reply),
            Publish::Existing(window, reply) => {
                await_turn(turn).await;
                return self.stored(window).await.map(|it| _ = reply.send(it));
            }
        };
        let Assembler { watchdog, stages, .. } = self.assembler;
        let (digest, (summary, is_own)) = match part {
            Part::Whole(part) => {
                let digest = part.digest();
                let sealed = stages.time("store_pages", watchdog.during(part.seal())).await?;
                await_turn(turn).await;
                (digest, stages.time("publish", watchdog.during(sealed.publish())).await?)
            }
            Part::Digest { digest, published } => {
                let summary = match published {
                    Some(summary) => *summary,
                    None => self.stored(stepped.plan.window).await?.0,
                };
                await_turn(turn).await;
                (digest, (summary, false))
            }
        };
        // The other assembler's part may lack the rows that this one had.
        stepped.indexes.state.lock().unwrap().epoch +=
            u32::from(!is_own && stepped.rows.is_in_parts);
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
        *self.newest.lock().unwrap() = Some(stepped);
        self.has_changed.notify_one();
        Ok(())
    }

    /// The summary and the answers of a part that is in the store.
    async fn stored(&self, window: WindowId) -> Result<(PartSummary, Tallies), CallError> {
        let Assembler { store, watchdog, .. } = self.assembler;
        match watchdog.during(store.part_with_answers(window, self.shard)).await? {
            (PartStatus::Written(summary), answers) => Ok((summary, answers.into())),
            _ => Err(CallError::Declined(format!(
                "the part of window {window} is gone, or is damaged"
            ))),
        }
    }
}

/// Returns once all earlier parts are published, and never if one has failed.
async fn await_turn(turn: oneshot::Receiver<()>) {
    if turn.await.is_err() {
        std::future::pending().await
    }
}
