//! The windows that have a plan but not yet all their parts.

use std::collections::VecDeque;

use etg_core::{Front, PartSummary, Plan, WindowId};
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesOrdered;

use super::Halt;

/// Their work moves only while one of these methods is awaited.
#[derive(Default)]
pub struct Unfinished<'a> {
    work: FuturesOrdered<BoxFuture<'a, Result<Vec<PartSummary>, Halt>>>,
    /// Each window with where it starts to gather, oldest first.
    windows: VecDeque<(WindowId, Front)>,
    /// For the windows that have finished since the last plan.
    part_summaries: Vec<PartSummary>,
}

impl<'a> Unfinished<'a> {
    pub fn push(&mut self, plan: &Plan, work: BoxFuture<'a, Result<Vec<PartSummary>, Halt>>) {
        let start = plan.streams.iter().map(|stream| stream.gather.start).collect();
        self.windows.push_back((plan.window, start));
        self.work.push_back(work);
    }

    /// The part summaries of all windows before the oldest, as far as they were not taken before.
    pub fn take_part_summaries(&mut self) -> Vec<PartSummary> {
        std::mem::take(&mut self.part_summaries)
    }

    pub fn oldest_window(&self) -> Option<WindowId> {
        self.windows.front().map(|&(window, _)| window)
    }

    /// Where the oldest starts to gather.
    pub fn needed_from(&self) -> Option<Front> {
        self.windows.front().map(|(_, start)| start.clone())
    }

    pub async fn wait_until_at_most(&mut self, count: usize) -> Result<(), Halt> {
        while self.windows.len() > count {
            self.finish_oldest().await?;
        }
        Ok(())
    }

    /// Awaits `other`, with the windows' work going on.
    pub async fn meanwhile<T>(
        &mut self,
        other: impl Future<Output = Result<T, Halt>>,
    ) -> Result<T, Halt> {
        let mut other = std::pin::pin!(other);
        loop {
            tokio::select! {
                biased;
                finished = self.finish_oldest(), if !self.windows.is_empty() => finished?,
                result = &mut other => return result,
            }
        }
    }

    async fn finish_oldest(&mut self) -> Result<(), Halt> {
        let part_summaries = self.work.next().await.expect("each window has its work")?;
        self.part_summaries.extend(part_summaries);
        self.windows.pop_front();
        Ok(())
    }
}
