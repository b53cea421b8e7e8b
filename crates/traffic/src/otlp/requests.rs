//! The requests that come in one after another, how some of them fail, and when their spans run.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;

use super::encode::Kind;
use super::exceptions::Problem;
use super::instances::InstanceId;
use super::model::{Model, TreeId};
use super::trees::{Node, Tree};
use crate::random::{derive, pick};
use crate::traces::{LEAKED_TRACE_NUMBER, TREE_COUNT, long_lived_trace_number};

/// Of the failures outside a burst, this share are timeouts, if the request has a remote call.
const TIMEOUT_SHARE: f64 = 0.25;
/// Large trees make the same query many times, and would otherwise make up most of a burst with one cause.
const CAUSE_TREE_SPANS_MAX: usize = 40;
/// A long-lived trace gains a span each second, and one in so many of those is an error.
const LONG_LIVED_ERROR_ONE_IN: u64 = 60;

/// One request from outside, with all the work that it causes. That is one trace, and one more for
/// each consumer that starts a linked trace. It is small because every queued span has a copy.
#[derive(Clone, Copy)]
pub struct Request {
    /// The number of spans in all earlier requests. Adding a span's index gives a number that no
    /// other span has. The request's start time, its IDs and all its random values follow from it.
    pub first_span: u64,
    pub tree: TreeId,
    failure: Option<Failure>,
    /// The long-lived trace that it is a step of, if any.
    long_lived: Option<u32>,
}

/// An error that begins in one span, and fails some of that span's ancestors.
#[derive(Clone, Copy)]
struct Failure {
    problem: Problem,
    origin: u16,
    /// The outermost ancestor that fails. Its parent, if it has one, handled the error.
    outermost: u16,
    /// Whether it is a timeout whose callee ends long after the reach.
    overruns: bool,
}

impl Request {
    pub fn seed(&self, model: &Model) -> u64 {
        derive(model.settings.seed, self.first_span)
    }

    /// The number from which the ID of the trace is made that the span `node` belongs to.
    pub fn trace_number(&self, model: &Model, node: &Node) -> u64 {
        if let Some(index) = self.long_lived {
            return long_lived_trace_number(index);
        }
        let leaked = model.settings.leaked;
        if leaked > 0.0 && Rng::with_seed(!self.seed(model)).f64() < leaked {
            return LEAKED_TRACE_NUMBER;
        }
        self.first_span + u64::from(node.trace_root)
    }

    pub fn is_long_lived(&self) -> bool {
        self.long_lived.is_some()
    }

    pub fn start_ns(&self, model: &Model) -> u64 {
        model.timing.after_spans(self.first_span)
    }

    /// The instance that makes the span `node`.
    pub fn instance(&self, model: &Model, node: &Node) -> InstanceId {
        let random = derive(!model.settings.seed, self.first_span + u64::from(node.entry));
        model.instances.choose(node.service, random)
    }

    /// What went wrong in the span at `index`, if it is an error.
    pub fn problem(&self, index: u16, node: &Node) -> Option<Problem> {
        let failure = self.failure?;
        if index == failure.origin {
            return Some(failure.problem);
        }
        let is_ancestor = (index..node.subtree_end).contains(&failure.origin);
        (is_ancestor && index >= failure.outermost).then_some(Problem::CallFailed)
    }

    pub fn schedule<'a>(&self, model: &'a Model) -> Schedule<'a> {
        let (tree, timing, seed) = (model.tree(self.tree), model.timing, self.seed(model));
        // A request takes from half to one and a half times as long as its tree says.
        let usual_ns = u64::from(tree.end_us) * 500 + seed % (u64::from(tree.end_us) * 1000);
        let length_ns = usual_ns.min(timing.request_max_ns());
        let timeout = self.failure.filter(|it| it.problem == Problem::Timeout).map(|failure| {
            let range = if failure.overruns { timing.overrun_ns() } else { timing.stall_ns() };
            let stall_ns = Rng::with_seed(seed).u64(range);
            Timeout { client: failure.origin, waited_ns: timing.timeout_ns(), stall_ns }
        });
        let ns_per_tree_us = length_ns as f64 / f64::from(tree.end_us);
        let errors_after_ns = model.settings.errors_after.map(|delay| delay.as_nanos() as u64);
        let start_ns = self.start_ns(model);
        Schedule { request: *self, tree, start_ns, ns_per_tree_us, timeout, errors_after_ns }
    }
}

/// When the spans of one request run.
pub struct Schedule<'a> {
    request: Request,
    tree: &'a Tree,
    pub start_ns: u64,
    ns_per_tree_us: f64,
    timeout: Option<Timeout>,
    errors_after_ns: Option<u64>,
}

/// A callee is stuck for `stall_ns` before it begins its work. Its client gives up after
/// `waited_ns`, and the caller goes on from there. The callee knows nothing of that, and finishes
/// successfully.
#[derive(Clone, Copy)]
struct Timeout {
    client: u16,
    waited_ns: u64,
    stall_ns: u64,
}

impl Schedule<'_> {
    /// The start and end of the span at `index`.
    pub fn times_ns(&self, index: u16) -> Range<u64> {
        let Range { start, end } = self.times_without_late_errors_ns(index);
        let Some(delay_ns) = self.errors_after_ns else { return start..end };
        match self.request.problem(index, &self.tree.nodes[usize::from(index)]) {
            None => start..end,
            // A refusal is quick. A long call without an answer would promise a span of the callee.
            Some(Problem::ConnectionRefused) => start + delay_ns..end + delay_ns,
            Some(_) => start..end + delay_ns,
        }
    }

    fn times_without_late_errors_ns(&self, index: u16) -> Range<u64> {
        let node = &self.tree.nodes[usize::from(index)];
        let at = |time_us: u32| self.start_ns + (f64::from(time_us) * self.ns_per_tree_us) as u64;
        let (start, end) = (at(node.start_us), at(node.end_us));
        let Some(Timeout { client, waited_ns, stall_ns }) = self.timeout else { return start..end };

        let client_node = &self.tree.nodes[usize::from(client)];
        if index == client {
            start..start + waited_ns
        } else if index == client + 1 {
            start..end + stall_ns
        } else if (client..client_node.subtree_end).contains(&index) {
            start + stall_ns..end + stall_ns
        } else {
            let delay = |time_us| if time_us >= client_node.end_us { waited_ns } else { 0 };
            start + delay(node.start_us)..end + delay(node.end_us)
        }
    }
}

/// The sequence of all requests. Their spans add up to exactly the number in the settings.
pub struct Requests {
    rng: Rng,
    spans_started: u64,
    spans_total: u64,
    giants_started: u64,
    long_lived_steps: u64,
    /// The usual trees in which a call can time out.
    trees_with_remote_calls: Vec<TreeId>,
    /// With `--one-cause`, every place in the usual trees where the query that fails in a burst is made.
    places_of_cause: Vec<(TreeId, u16)>,
}

/// The places of the commonest query among those that are made at least two calls behind the gateway,
/// so that its failure passes through several services.
fn places_of_common_query(model: &Model) -> Vec<(TreeId, u16)> {
    let mut by_template = BTreeMap::<_, Vec<_>>::new();
    for id in (0..TREE_COUNT as u16).map(TreeId) {
        let nodes = &model.tree(id).nodes;
        let caller = |node: &Node| nodes[usize::from(nodes[usize::from(node.entry)].parent)];
        for (index, node) in (0..).zip(nodes) {
            if node.is_query && caller(node).entry != 0 && nodes.len() <= CAUSE_TREE_SPANS_MAX {
                by_template.entry(node.template).or_default().push((id, index));
            }
        }
    }
    by_template.into_values().max_by_key(Vec::len).unwrap_or_default()
}

impl Requests {
    pub fn new(model: &Model) -> Self {
        let usual = (0..TREE_COUNT as u16).map(TreeId);
        let has_remote_calls = |id: &TreeId| model.tree(*id).nodes.iter().skip(1).any(is_server);
        Self {
            rng: Rng::with_seed(derive(model.settings.seed, u64::MAX - 2)),
            spans_started: 0,
            spans_total: model.settings.lines_per_stream() * model.settings.streams as u64,
            giants_started: 0,
            long_lived_steps: 0,
            trees_with_remote_calls: usual.filter(has_remote_calls).collect(),
            places_of_cause: match model.settings.one_cause {
                true => places_of_common_query(model),
                false => Vec::new(),
            },
        }
    }

    /// The next request, if there is one that starts before `time_ns`.
    pub fn next_before(&mut self, model: &Model, time_ns: u64) -> Option<Request> {
        let (settings, first_span) = (&model.settings, self.spans_started);
        let start_ns = model.timing.after_spans(first_span);
        if first_span == self.spans_total || start_ns >= time_ns {
            return None;
        }
        if let Some(step) = self.long_lived_step(model) {
            return Some(step);
        }
        let mut burst = settings.burst.filter(|burst| burst.covers(Duration::from_nanos(start_ns)));
        if let Some(burst) = burst.take_if(|_| !self.places_of_cause.is_empty())
            && self.rng.f64() < burst.share
            && let Some(request) = self.request_with_cause(model)
        {
            return Some(request);
        }
        let is_giant = self.is_giant_due(settings.giant_traces);
        let fails = is_giant || self.rng.f64() < burst.map_or(settings.failing, |it| it.share);
        let overruns = fails && self.rng.f64() < settings.overrunning;

        let tree_id = self.draw_tree(model, is_giant, overruns);
        let tree = model.tree(tree_id);
        self.giants_started += u64::from(is_giant);
        self.spans_started += tree.nodes.len() as u64;
        let failure = fails.then(|| self.draw_failure(&tree.nodes, burst.is_some(), overruns));
        Some(Request { first_span, tree: tree_id, failure, long_lived: None })
    }

    /// The next span of a long-lived trace, if one is due. The traces take turns, once a second.
    fn long_lived_step(&mut self, model: &Model) -> Option<Request> {
        let (traces, first_span) = (u64::from(model.settings.long_lived), self.spans_started);
        let second = self.long_lived_steps.checked_div(traces)?;
        let index = self.long_lived_steps % traces;
        let rate = model.settings.rate;
        if first_span < second * rate + index * rate / traces {
            return None;
        }
        self.long_lived_steps += 1;
        self.spans_started += 1;
        let failure = Failure { problem: Problem::Bug, origin: 0, outermost: 0, overruns: false };
        let failure = (second % LONG_LIVED_ERROR_ONE_IN == 0).then_some(failure);
        let long_lived = Some(index as u32);
        Some(Request { first_span, tree: TreeId::SINGLE_SPAN, failure, long_lived })
    }

    /// A request that makes the failing query, unless the run has too few spans left for it.
    fn request_with_cause(&mut self, model: &Model) -> Option<Request> {
        let (tree, origin) = *pick(&mut self.rng, &self.places_of_cause);
        let (nodes, first_span) = (&model.tree(tree).nodes, self.spans_started);
        if nodes.len() as u64 > self.spans_total - first_span {
            return None;
        }
        self.spans_started += nodes.len() as u64;
        let (problem, outermost) = (Problem::PoolExhausted, self.propagate(nodes, origin));
        let failure = Some(Failure { problem, origin, outermost, overruns: false });
        Some(Request { first_span, tree, failure, long_lived: None })
    }

    /// Giants are spread evenly over the run, starting with the first request.
    fn is_giant_due(&self, giants: u64) -> bool {
        self.giants_started < giants
            && self.spans_started >= self.spans_total / giants * self.giants_started
    }

    fn draw_tree(&mut self, model: &Model, is_giant: bool, must_time_out: bool) -> TreeId {
        let candidates = &self.trees_with_remote_calls;
        let drawn = if is_giant {
            TreeId::GIANT
        } else if must_time_out && !candidates.is_empty() {
            *pick(&mut self.rng, candidates)
        } else {
            TreeId(self.rng.u16(..TREE_COUNT as u16))
        };
        let room = self.spans_total - self.spans_started;
        let is_too_large = |tree: &Tree| tree.nodes.len() as u64 > room;
        if !is_too_large(model.tree(drawn)) {
            return drawn;
        }
        // The run is nearly over, so take the largest tree that still fits.
        TreeId(
            model.trees[..usize::from(TreeId::SINGLE_SPAN.0)].partition_point(is_too_large) as u16
        )
    }

    fn draw_failure(&mut self, nodes: &[Node], in_burst: bool, overruns: bool) -> Failure {
        let times_out = overruns || !in_burst && self.rng.f64() < TIMEOUT_SHARE;
        let (problem, origin) = if times_out && let Some(callee) = self.find(nodes, 1, is_server) {
            (Problem::Timeout, callee - 1)
        } else if in_burst && let Some(query) = self.find(nodes, 0, |node| node.is_query) {
            (Problem::PoolExhausted, query)
        } else {
            let index = self.rng.u16(..nodes.len() as u16);
            let node = &nodes[usize::from(index)];
            match node.kind {
                Kind::Client if node.subtree_end == index + 1 => {
                    (Problem::ConnectionRefused, index)
                }
                // A client whose callee has a span did get through, so the callee is what fails.
                Kind::Client => (Problem::Bug, index + 1),
                _ => (Problem::Bug, index),
            }
        };
        Failure { problem, origin, outermost: self.propagate(nodes, origin), overruns }
    }

    /// The index of some node that passes `test`, leaving out the first `skipped`.
    fn find(&mut self, nodes: &[Node], skipped: u16, test: fn(&Node) -> bool) -> Option<u16> {
        let count = nodes.len() as u16;
        let start = self.rng.u16(..count).max(skipped);
        (start..count).chain(skipped..start).find(|&index| test(&nodes[usize::from(index)]))
    }

    /// Follows an error up from `origin`, and returns the last span that it fails. A server's error
    /// always reaches its client, a consumer's reaches nobody, and any other is sometimes handled.
    fn propagate(&mut self, nodes: &[Node], origin: u16) -> u16 {
        let mut index = origin;
        loop {
            let node = &nodes[usize::from(index)];
            let is_handled = node.kind != Kind::Server && self.rng.u32(..5) == 0;
            if index == 0 || node.kind == Kind::Consumer || is_handled {
                return index;
            }
            index = node.parent;
        }
    }
}

fn is_server(node: &Node) -> bool {
    node.kind == Kind::Server
}
