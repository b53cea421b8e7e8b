//! Checks at each cut that the streams which have ended have not grown, so that nothing in them is skipped.

use etg_source::Change;
use etg_stream::{StreamEnd, StreamId};
use futures::future::join_all;
use tracing::warn;

use super::driver::Driver;
use super::halt::Halt;

impl Driver<'_> {
    /// The present ends of `ended` streams, as far as a collector tells them promptly. Their machine may be gone for good.
    pub async fn look_at_ended(&self, ended: &[StreamId]) -> Vec<(StreamId, StreamEnd)> {
        let collectors = self.collectors();
        let groups = collectors.in_groups(ended);
        join_all(groups.iter().map(|group| collectors.ends_if_prompt(group))).await.concat()
    }

    /// Leaves an ended stream ended that was `found` without its `.done` file, unless no copy has one. Each copy gets its own, and
    /// one may just be late.
    pub async fn confirm_reopening(&self, found: &mut [(StreamId, StreamEnd)]) {
        let reopened = self.with_planner(|planner| {
            Vec::from_iter(found.iter_mut().filter(|it| planner.withdraws_final_end(it.0, it.1)))
        });
        let mut confirmations = Vec::new();
        for (stream, end) in reopened {
            confirmations.push(async move {
                let (copies, are_all_seen) = self.collectors().ends_of_copies(&[*stream]).await;
                let is_one_unseen = !are_all_seen && !copies.is_empty();
                end.is_final = is_one_unseen || copies.iter().any(|(.., it)| it.is_final);
            });
        }
        join_all(confirmations).await;
    }

    /// Halts if a stream is `found` to have grown after its end, unless the planner can open it again.
    pub fn check_growth(&self, found: &[(StreamId, StreamEnd)]) -> Result<(), Halt> {
        let manifest = &self.assembler.manifest;
        let grown = self.with_planner(|planner| {
            Vec::from_iter(found.iter().filter(|it| planner.is_past_final_end(it.0, it.1)))
        });
        for &(stream, end) in grown {
            let (name, change) = (manifest.stream_name(stream), Change::GrownAfterEnd);
            let problem = match end.is_final {
                // A run that stops at the end of a topic or a pattern is meant to leave out what comes later.
                true if manifest.has_record_offsets() || manifest.pattern.is_some() => continue,
                true => change.with_remedy(false),
                false => {
                    warn!(
                        "stream {name} {change}, and is open again; traces that were output meanwhile lack its spans"
                    );
                    continue;
                }
            };
            return Err(Halt::StreamChanged(format!("stream {name} {problem}")));
        }
        Ok(())
    }
}
