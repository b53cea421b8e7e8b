//! Logs what traces are waiting for, from the planner's progress and at a bounded rate.

use std::convert::Infallible;
use std::time::Duration;

use etg_assembler::Assembler;
use etg_planner::{Cause, Progress, Task, Wait};
use etg_store::Manifest;
use etg_stream::StreamId;
use tokio::time::{Instant, sleep};
use tracing::{info, warn};

const LOOK_INTERVAL: Duration = Duration::from_millis(500);
/// A task is reported once it has taken this long. Getting past a dead node takes less.
const DELAY_MIN: Duration = Duration::from_secs(1);
/// A delay with one cause is reported again after this long.
const REMINDER_INTERVAL: Duration = Duration::from_secs(10);
/// When to first say that a stream is holding everything up. Then at doubling intervals.
const STALL_MIN: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct WaitLog {
    /// The causes that were reported lately, and when.
    reported: Vec<(Cause, Instant)>,
    /// The sum of the output positions, since when it has stood, and when to say so next.
    stall: Option<(u64, Instant, Duration)>,
}

impl WaitLog {
    pub async fn run(mut self, assembler: &Assembler) -> Infallible {
        loop {
            sleep(LOOK_INTERVAL).await;
            if let Some(progress) = assembler.progress() {
                self.reported.retain(|(_, at)| at.elapsed() < REMINDER_INTERVAL);
                progress.waits.iter().for_each(|wait| self.report_delay(wait, &assembler.manifest));
                self.report_stall(&progress, &assembler.manifest);
            }
        }
    }

    fn report_delay(&mut self, wait: &Wait, manifest: &Manifest) {
        let is_new = |cause| self.reported.iter().all(|&(reported, _)| reported != cause);
        let is_long = Instant::from_std(wait.since).elapsed() >= DELAY_MIN;
        let Some(failure) =
            wait.failure.as_ref().filter(|failure| is_long && is_new(failure.cause))
        else {
            return;
        };
        self.reported.push((failure.cause, Instant::now()));
        match (wait.task, failure.cause) {
            (Task::Index(stream), Cause::OpenTransaction) => {
                let name = manifest.stream_name(stream);
                warn!(
                    stream = name,
                    "traces are waiting: a producer's open transaction holds back stream {name}"
                );
            }
            _ => warn!(reason = failure.reason, "traces are waiting: {}", failure.reason),
        }
    }

    /// With a reach in lines alone, names the stream that keeps the watermark from moving.
    fn report_stall(&mut self, progress: &Progress, manifest: &Manifest) {
        let Some(reach) = progress.settings.bounds.lines_alone() else { return };
        let positions = progress.streams.iter().map(|stream| stream.output_position.0);
        let output = positions.fold(0, u64::wrapping_add);
        self.stall.take_if(|stall| stall.0 != output || progress.windows_open > 0);
        let (_, since, report_after) =
            self.stall.get_or_insert((output, Instant::now(), STALL_MIN));
        let growing =
            (0..).map(StreamId).zip(&progress.streams).filter(|(_, stream)| !stream.has_ended);
        if let Some((id, stream)) = growing.min_by_key(|(_, stream)| stream.totals.positions)
            && since.elapsed() >= *report_after
        {
            *report_after *= 2;
            let (name, position) = (manifest.stream_name(id), stream.totals.positions);
            info!(
                stream = name,
                position,
                window = progress.windows,
                "waiting for stream {name}, silent or slow at {position} lines: traces from position {} on \
                 are known to be whole once every stream is {reach} lines past them, or has ended",
                stream.output_position,
            );
        }
    }
}
