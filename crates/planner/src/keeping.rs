//! Lists the [requests to keep traces](etg_core::Keeping) in plans, a piece at a time.
//!
//! A kept trace is pulled from old blocks, and the error traces of its window wait for that. So only one unfinished window has
//! a piece, and a piece is larger than the last only if that one was done quickly.

use std::sync::Arc;

use etg_core::{KeepRequest, Keeping, Plan};

use super::keep_requests::has_piece;
use super::state::Planner;

impl Planner {
    /// Takes on a `request`. Returns false if it is for links and too many of those wait, and then counts as served.
    #[must_use]
    pub fn keep(&mut self, request: KeepRequest) -> bool {
        // No request holds this time back. Otherwise each would inherit the time of one that is still waiting.
        let came_at = self.last_table_plan().map(|it| it.owed_from).unwrap_or_default();
        self.requests.add(request, came_at)
    }

    /// The names of the requests that it has done with since the last call. They may be deleted.
    pub fn take_served_requests(&mut self) -> Vec<String> {
        self.requests.take_served()
    }

    /// Gives the plan that is about to be stored, and was to be the last, a sequel if requests wait. Returns that plan.
    pub fn amend_last_plan(&mut self) -> Arc<Plan> {
        let (plan, _) = self.storing.as_mut().expect("a plan is about to be stored");
        assert!(plan.is_last());
        if let Some(table) = &mut Arc::make_mut(plan).table {
            table.keeping.has_sequel = self.requests.is_any_waiting();
        }
        plan.clone()
    }

    /// Whether the next plan is to list a piece, and is due for that.
    pub(super) fn is_piece_due(&self) -> bool {
        self.requests.is_any_waiting() && !self.open_windows.iter().any(|it| has_piece(&it.plan))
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
            plan.owns_the_rest() && (may_find_links || self.requests.is_any_waiting());
        if let Some(table) = &mut plan.table {
            table.keeping = keeping;
        }
    }
}
