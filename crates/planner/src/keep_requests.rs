//! The queue of [requests to keep traces](etg_core::Keeping), and the size of the pieces in which plans list them.

use std::collections::VecDeque;
use std::time::Duration;

use etg_core::{KeepRequest, Keeping, Plan};
use etg_stream::LogicalTime;

const PIECE_TRACES_MIN: usize = 256;
const PIECE_TRACES_MAX: usize = 4_096;
/// A piece doubles after a window that was finished within the first of these times, and halves after one that took over the second.
const QUICK: Duration = Duration::from_millis(600);
const SLOW: Duration = Duration::from_millis(1_200);
/// So many linked traces may wait to be listed.
const LINKED_TRACES_MAX: usize = 100_000;

/// The requests that the planner has been told of.
#[derive(Debug, Default)]
pub(super) struct Requests {
    /// Those of people, and then those for links. Each has lost the IDs that are listed.
    waiting: VecDeque<Waiting>,
    /// How often the size of a piece is doubled.
    doublings: u32,
    /// The names of those whose last IDs are in the plan that is being stored, and in earlier ones.
    listed: Vec<String>,
    served: Vec<String>,
}

#[derive(Debug)]
struct Waiting {
    request: KeepRequest,
    /// The end of the lookback when the request came.
    came_at: LogicalTime,
}

impl Requests {
    /// Adds a `request` that `came_at` this time. Returns false if it is for links and too many of those wait.
    pub fn add(&mut self, request: KeepRequest, came_at: LogicalTime) -> bool {
        let Requests { waiting, served, .. } = self;
        let first_linked = waiting.partition_point(|it| !it.request.is_for_links);
        let linked: usize = waiting.range(first_linked..).map(|it| it.request.ids.len()).sum();
        let has_room = !request.is_for_links || linked + request.ids.len() <= LINKED_TRACES_MAX;
        let place = if request.is_for_links { waiting.len() } else { first_linked };
        match has_room && !request.ids.is_empty() {
            true => waiting.insert(place, Waiting { request, came_at }),
            false => served.push(request.name),
        }
        has_room
    }

    pub fn is_any_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn take_served(&mut self) -> Vec<String> {
        std::mem::take(&mut self.served)
    }

    /// The time from which the lookback must count for the sake of the waiting requests.
    pub fn oldest_came_at(&self) -> LogicalTime {
        self.waiting.iter().map(|it| it.came_at).min().unwrap_or(LogicalTime(u64::MAX))
    }

    pub fn on_plan_created(&mut self) {
        self.served.append(&mut self.listed);
    }

    /// Takes in that the window of `plan` has finished, and `took` so long.
    pub fn on_finished(&mut self, plan: &Plan, took: Duration) {
        if has_piece(plan) {
            let doublings_max = (PIECE_TRACES_MAX / PIECE_TRACES_MIN).ilog2();
            self.doublings = match took {
                _ if self.waiting.is_empty() => 0,
                _ if took <= QUICK => doublings_max.min(self.doublings + 1),
                _ => self.doublings.saturating_sub((took > SLOW).into()),
            };
        }
    }

    /// Moves the next piece into `keeping`.
    pub fn take_piece(&mut self, Keeping { ids, .. }: &mut Keeping) {
        let length = PIECE_TRACES_MIN << self.doublings;
        while let Some(Waiting { request, .. }) = self.waiting.front_mut() {
            ids.extend(request.ids.drain(..request.ids.len().min(length - ids.len())));
            if !request.ids.is_empty() {
                break;
            }
            self.listed.extend(self.waiting.pop_front().map(|it| it.request.name));
        }
        ids.sort_unstable();
        ids.dedup();
    }
}

pub(super) fn has_piece(plan: &Plan) -> bool {
    plan.table.as_ref().is_some_and(|it| !it.keeping.ids.is_empty())
}
