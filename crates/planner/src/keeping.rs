//! Lists the [requests to keep traces](etg_core::Keeping) in plans, a piece at a time.
//!
//! A kept trace is pulled from old blocks, and the error traces of its window wait for that. So only one unfinished window has
//! a piece, and a piece is larger than the last only if that one was done quickly.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use etg_core::{KeepRequest, Keeping, Plan};
use etg_stream::LogicalTime;

use super::state::Planner;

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
    fn take_piece(&mut self, Keeping { ids, .. }: &mut Keeping) {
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

fn has_piece(plan: &Plan) -> bool {
    plan.table.as_ref().is_some_and(|it| !it.keeping.ids.is_empty())
}

impl Planner {
    /// Takes on a `request`. Returns false if it is for links and too many of those wait, and then counts as served.
    #[must_use]
    pub fn keep(&mut self, request: KeepRequest) -> bool {
        // No request holds this time back. Otherwise each would inherit the time of one that is still waiting.
        let came_at = self.last_table_plan().map(|it| it.owed_from).unwrap_or_default();
        let Requests { waiting, served, .. } = &mut self.requests;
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

    /// The names of the requests that it has done with since the last call. They may be deleted.
    pub fn take_served_requests(&mut self) -> Vec<String> {
        std::mem::take(&mut self.requests.served)
    }

    /// Gives the plan that is about to be stored, and was to be the last, a sequel if requests wait. Returns that plan.
    pub fn amend_last_plan(&mut self) -> Arc<Plan> {
        let (plan, _) = self.storing.as_mut().expect("a plan is about to be stored");
        assert!(plan.is_last());
        if let Some(table) = &mut Arc::make_mut(plan).table {
            table.keeping.has_sequel = !self.requests.waiting.is_empty();
        }
        plan.clone()
    }

    /// Whether the next plan is to list a piece, and is due for that.
    pub(super) fn is_piece_due(&self) -> bool {
        !self.requests.waiting.is_empty() && !self.open_windows.iter().any(|it| has_piece(&it.plan))
    }

    /// Whether the streams are all owned, and the next plan must first learn to which traces the last ones link.
    pub(super) fn awaits_last_links(&self) -> bool {
        self.stored.as_ref().is_some_and(|it| it.owns_the_rest()) && !self.open_windows.is_empty()
    }

    /// Sets the [`Keeping`] of `plan`, which is the next.
    pub(super) fn plan_keeping(&mut self, plan: &mut Plan) {
        let last_listed_in = self.last_table_plan().and_then(|it| it.keeping.last_listed_in);
        let mut keeping = Keeping { last_listed_in, ..Keeping::default() };
        if self.is_piece_due() {
            self.requests.take_piece(&mut keeping);
            keeping.last_listed_in = Some(plan.window);
        }
        let may_find_links = plan.settings.follows_links
            && !self.stored.as_ref().is_some_and(|it| it.owns_the_rest());
        keeping.has_sequel =
            plan.owns_the_rest() && (may_find_links || !self.requests.waiting.is_empty());
        if let Some(table) = &mut plan.table {
            table.keeping = keeping;
        }
    }
}
