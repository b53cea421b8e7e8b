//! Reads a share's traces in batches, and waits for more, or for a store that is unavailable.

use std::time::{Duration, Instant};

use etg_core::WindowId;
use etg_store::{Checkpoint, Next, Output, StoreError};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::sleep;

use super::reader::Reader;
use super::{Sizes, Source};
use crate::contexts::SharedSize;
use crate::count::Count;
use crate::health::ShareHealth;
use crate::loss::Loss;
use crate::position::{Position, count_expired};
use crate::trace::ExportedTrace;
use crate::unavailable::retry_while_unavailable;

/// A batch is also closed when it has been filling for this long.
const BATCH_TIME: Duration = Duration::from_millis(200);
/// A share may keep its turn for this long while others wait.
const TURN_TIME: Duration = Duration::from_millis(100);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How often an idle follower checks that the part it is waiting for has not been lost.
const LOSS_CHECK_INTERVAL: Duration = Duration::from_secs(10);

pub struct Batch {
    /// The traces of the batch. There are none if the store had nothing new.
    pub traces: Vec<ExportedTrace>,
    /// Their size, as [`Sizes::batch_bytes`] counts it.
    pub bytes: usize,
    /// Where to resume after the traces have been delivered.
    pub position: Position,
    /// If the store had nothing more: a time up to which all its output is in this batch or an earlier one.
    pub caught_up_at: Option<Instant>,
    /// Whether the output ends here.
    pub is_last: bool,
}

impl Batch {
    /// Whether the last trace continues in the next batch. If so, the next batch is not empty.
    pub fn ends_within_a_trace(&self) -> bool {
        self.traces.last().is_some_and(|trace| !trace.is_last)
    }
}

pub struct Follower {
    source: Source,
    sizes: Sizes,
    /// The output before the next piece.
    passed: Option<Count>,
    loss: Loss,
    reader: Reader,
    health: ShareHealth,
    is_caught_up: bool,
    /// Its [turn](super::Budget::turns), and when that began.
    turn: Option<(OwnedSemaphorePermit, Instant)>,
    /// Its reader holds nothing.
    is_drained: bool,
}

impl Follower {
    pub async fn new(source: Source, from: Position, sizes: Sizes, health: ShareHealth) -> Self {
        source.router.chosen.resume_at(from.checkpoint.window).await;
        health.set_position(&from);
        let Position { checkpoint, history, passed, sampled, early, loss, .. } = from;
        let output = Output::from_part(source.store.clone(), checkpoint.window, checkpoint.shard);
        let mut reader =
            Reader::new(&source, output, (checkpoint, history, sampled, early), sizes.piece_bytes);
        reader.output_before_min = from.output_before_min;
        Self {
            source,
            sizes,
            passed,
            loss,
            reader,
            health,
            is_caught_up: false,
            turn: None,
            is_drained: true,
        }
    }

    /// Lets another share read, if this one has nothing left in memory. Call it once the last batch is within the budget.
    pub fn end_turn_if_drained(&mut self) {
        self.turn.take_if(|_| self.is_drained);
    }

    async fn take_turn(&mut self) {
        let turns = &self.source.budget.turns;
        if let Some((_, began)) = &self.turn {
            self.reader.is_yielding |=
                began.elapsed() > TURN_TIME && turns.available_permits() == 0;
        } else {
            let turn = turns.clone().acquire_owned().await.expect("it is never closed");
            (self.turn, self.reader.is_yielding) = (Some((turn, Instant::now())), false);
        }
        self.is_drained = false;
    }

    /// Returns the traces that are available now. If the previous batch reached the end of the
    /// available output, this first sleeps for the poll interval.
    pub async fn next_batch(&mut self) -> Result<Batch, StoreError> {
        if std::mem::take(&mut self.is_caught_up) {
            let waited = self.wait_before_polling().await;
            self.skip_if_expired(waited).await?;
        }
        self.take_turn().await;
        let (mut traces, mut bytes, started) = (Vec::new(), 0, Instant::now());
        let (mut contexts, mut last_end) = (SharedSize::default(), Checkpoint::default());
        let (checkpoint, is_last) = loop {
            let next = self.next_trace().await?;
            let Next::Page(trace) = next else {
                self.is_caught_up = !self.reader.is_yielding || matches!(next, Next::End);
                self.is_drained = true;
                break (self.reader.awaited(), matches!(next, Next::End));
            };
            let (end, added_bytes) = (trace.end(), self.sizes.added_by(&trace, &mut contexts));
            if bytes >= self.sizes.batch_bytes && bytes + added_bytes > self.sizes.piece_bytes {
                self.reader.put_back(trace);
                break (last_end, false);
            }
            (bytes, last_end) = (bytes + added_bytes, end);
            self.passed.iter_mut().for_each(|it| it.add(&trace));
            traces.extend(Some(trace).filter(|it| !it.content.is_empty()));
            // A huge resource does not fill a batch by itself, or it would be sent again for each of its traces.
            if bytes >= self.sizes.batch_bytes + contexts.largest_bytes
                || started.elapsed() > BATCH_TIME
            {
                break (end, false);
            }
        };
        let Reader { history, sampled, early, output_before_min, .. } = self.reader;
        let Self { passed, loss, .. } = *self;
        let selection = Some(self.source.router.selection.hash());
        let position = Position {
            checkpoint,
            history,
            passed,
            sampled,
            early,
            output_before_min,
            loss,
            selection,
        };
        self.health.set_position(&position);
        Ok(Batch {
            traces,
            bytes,
            position,
            caught_up_at: self.is_caught_up.then_some(started),
            is_last,
        })
    }

    /// The next trace or piece that retention has left.
    async fn next_trace(&mut self) -> Result<Next<ExportedTrace>, StoreError> {
        loop {
            let next = retry_while_unavailable(async || self.reader.next().await).await;
            let (expired, lost) = std::mem::take(&mut self.reader.expired);
            self.passed = self.passed.map(|it| it.with(expired, u64::saturating_add));
            if !lost.is_zero()
                && !self.source.is_done_by_another(WindowId(self.reader.sampled.sent.0 - 1)).await?
            {
                self.count_expired_sampled(lost);
            }
            if let Some(next) = self.skip_if_expired(next).await? {
                return Ok(next);
            }
        }
    }

    /// Retention has deleted so many sampled traces unread. It is unknown how many of them would have met a condition.
    fn count_expired_sampled(&mut self, lost: Count) {
        if self.source.router.selection.condition.is_some() {
            self.health.count_skipped(None);
            self.loss.add_uncounted(lost.sum());
        } else {
            self.health.count_expired_sampled(lost);
            self.loss.sampled = self.loss.sampled.with(lost, u64::saturating_add);
        }
    }

    /// If retention has passed this exporter, counts the loss, skips to the low watermark and returns `None`.
    async fn skip_if_expired<T>(
        &mut self,
        read: Result<T, StoreError>,
    ) -> Result<Option<T>, StoreError> {
        let Err(StoreError::Expired { .. }) = &read else { return read.map(Some) };
        let Source { store, router, .. } = &self.source;
        let (low_watermark, expired) =
            retry_while_unavailable(async || count_expired(store).await).await?;
        // A share has no count of its own, so only the plans can tell that it has missed nothing.
        let skipped = self.reader.output.awaited().0..low_watermark;
        let skipped_max = expired.map(|it| it.sum().saturating_sub(self.reader.output_before_min));
        let were_quiet = async || store.were_quiet(skipped.clone()).await;
        let is_nothing = self.passed.is_none()
            && (skipped_max == Some(0) || retry_while_unavailable(were_quiet).await?);
        if !is_nothing
            && !self.source.is_done_by_another(WindowId(low_watermark.0.saturating_sub(1))).await?
        {
            self.health.count_skipped(self.passed.zip(expired));
            let loss = &mut self.loss;
            if let Some((passed, expired)) = self.passed.zip(expired) {
                let lost = expired.with(passed, u64::saturating_sub);
                loss.skipped = loss.skipped.with(lost, u64::saturating_add);
            } else {
                loss.add_uncounted(skipped_max.unwrap_or(u64::MAX));
            }
            if self.passed.is_none() || self.passed != expired {
                self.reader.sampled.sent = self.reader.sampled.sent.max(low_watermark);
            }
        }
        self.reader.early.miss_before(low_watermark);
        self.passed = self.source.own(expired);
        router.chosen.resume_at(low_watermark).await;
        self.reader.output_before_min = expired.map_or(self.reader.output_before_min, Count::sum);
        self.reader.output.skip_to(low_watermark);
        Ok(None)
    }

    async fn wait_before_polling(&mut self) -> Result<(), StoreError> {
        let output = &mut self.reader.output;
        retry_while_unavailable(async || output.check_if_due(LOSS_CHECK_INTERVAL).await).await?;
        sleep(POLL_INTERVAL.max(output.poll_interval())).await;
        Ok(())
    }
}
