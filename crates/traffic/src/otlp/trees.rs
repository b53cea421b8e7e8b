//! The span trees of requests, in the shapes that instrumentation libraries give them.
//!
//! A call between two services is two spans: the caller's client span, and within it the callee's
//! server span. A message is a producer span and a consumer span, which starts after it and which
//! nobody waits for. Databases and third parties send no spans, so their client spans are leaves.
//! A few thousand trees are grown once, and every request follows one, at a speed of its own.

use std::collections::HashMap;

use fastrand::Rng;

use super::encode::{Encoder, Kind};
use super::sdk::{Instrumentation, Sdk};
use super::templates::{Activity, Subject, Template};
use crate::random::{pick, popular};
use crate::services::{OperationId, ServiceId, Services};
use crate::tags::Protocol;

/// One span of a tree. Its fields of type `u16` are indexes into the tree.
#[derive(Clone, Copy)]
pub struct Node {
    pub service: ServiceId,
    /// An index into the templates.
    pub template: u32,
    pub kind: Kind,
    pub is_query: bool,
    /// The root holds 0.
    pub parent: u16,
    /// The index after its last descendant.
    pub subtree_end: u16,
    /// The server or consumer span by which the request entered this process. Spans with the same
    /// entry are made by the same instance of the service.
    pub entry: u16,
    /// The root of its trace: 0, or a consumer that started a trace of its own.
    pub trace_root: u16,
    pub start_us: u32,
    pub end_us: u32,
}

/// The spans of a request, in depth-first order.
pub struct Tree {
    pub nodes: Vec<Node>,
    /// When the last span ends. Consumers can end after the root.
    pub end_us: u32,
}

/// Grows trees, and collects the templates of their spans.
pub struct TreeBuilder<'a> {
    rng: &'a mut Rng,
    encoder: &'static dyn Encoder,
    services: &'a Services,
    instrumentations: &'a [Instrumentation],
    template_ids: HashMap<(ServiceId, Activity, OperationId), u32>,
    templates: Vec<Template>,
    nodes: Vec<Node>,
    may_split: bool,
}

impl<'a> TreeBuilder<'a> {
    pub fn new(
        rng: &'a mut Rng,
        encoder: &'static dyn Encoder,
        services: &'a Services,
        instrumentations: &'a [Instrumentation],
    ) -> Self {
        let (template_ids, templates, nodes, may_split) = Default::default();
        Self { rng, encoder, services, instrumentations, template_ids, templates, nodes, may_split }
    }

    /// A tree of exactly so many spans. If `may_split`, consumers may start traces of their own.
    pub fn grow(&mut self, spans: u16, may_split: bool) -> Tree {
        self.may_split = may_split;
        let gateway = Services::entry(self.rng);
        self.serve(gateway, None, 0, spans);
        let nodes = std::mem::take(&mut self.nodes);
        Tree { end_us: nodes.iter().map(|node| node.end_us).max().unwrap_or(0), nodes }
    }

    pub fn into_templates(self) -> Vec<Template> {
        self.templates
    }

    // Each of the following methods adds exactly `spans` spans, and returns when the first ends.

    /// Adds a server or consumer span, and the work within it.
    fn serve(&mut self, own: OperationId, parent: Option<u16>, start_us: u32, spans: u16) -> u32 {
        let index = self.open(Activity::Serve, own, parent, start_us);
        let end_us = self.work(own, index, start_us, spans - 1);
        self.close(index, end_us, 1_500)
    }

    /// Adds children to `parent` until they have `spans` spans, and returns when the last ends.
    fn work(&mut self, own: OperationId, parent: u16, mut start_us: u32, mut spans: u16) -> u32 {
        let mut end_us = start_us;
        while spans > 0 {
            start_us += self.rng.u32(20..300);
            let before = self.nodes.len();
            end_us = end_us.max(self.step(own, parent, start_us, spans));
            spans -= (self.nodes.len() - before) as u16;
            // Otherwise the next step runs concurrently with this one.
            if self.rng.bool() {
                start_us = end_us;
            }
        }
        end_us
    }

    /// Adds one child to `parent`, with at most `spans_max` spans in its subtree.
    fn step(&mut self, own: OperationId, parent: u16, start_us: u32, spans_max: u16) -> u32 {
        let operation = self.services.operation(own);
        let is_proxy = self.instrumentations[operation.service.index()].sdk == Sdk::Envoy;
        let can_call = spans_max >= 2 && !operation.callees.is_empty();
        let percentile = self.rng.u32(..100);
        if can_call && (is_proxy || percentile < 55) {
            let spans = if is_proxy { spans_max } else { self.rng.u16(2..=spans_max) };
            let callee = *pick(self.rng, &operation.callees);
            return self.call(callee, parent, start_us, spans);
        }
        let (activity, subject, own_time_us) = match self.rng.u32(..100) {
            _ if is_proxy => (Activity::CallThirdParty, own, 20_000),
            0..4 => (Activity::CallThirdParty, own, 120_000),
            4..60 => (Activity::Call, *pick(self.rng, &operation.data), 6_000),
            _ => (Activity::Compute, own, 800),
        };
        let index = self.open(activity, subject, Some(parent), start_us);
        // A request handler's span encloses further work. Middleware's spans are leaves.
        let is_handler = activity == Activity::Compute && parent + 1 == index && self.rng.bool();
        let within = if is_handler { self.rng.u16(..spans_max) } else { 0 };
        let end_us = self.work(own, index, start_us, within);
        self.close(index, end_us, own_time_us)
    }

    /// Adds a client or producer span, and the callee's side of the call.
    fn call(&mut self, callee: OperationId, parent: u16, start_us: u32, spans: u16) -> u32 {
        let index = self.open(Activity::Call, callee, Some(parent), start_us);
        if self.services.operation(callee).protocol == Protocol::Queue {
            let queued_us = 2_000 + popular(self.rng, 200_000) as u32;
            self.serve(callee, Some(index), start_us + queued_us, spans - 1);
            return self.close(index, start_us, 1_500);
        }
        let arrival_us = start_us + self.rng.u32(150..600);
        let end_us = self.serve(callee, Some(index), arrival_us, spans - 1);
        self.close(index, end_us, 600)
    }

    /// Adds a span that has no end yet, and returns its index.
    fn open(
        &mut self,
        activity: Activity,
        subject: OperationId,
        parent: Option<u16>,
        start_us: u32,
    ) -> u16 {
        let index = self.nodes.len() as u16;
        let operation = self.services.operation(subject);
        let parent_node = parent.map(|parent| self.nodes[usize::from(parent)]);
        let (service, entry) = match parent_node {
            Some(parent) if activity != Activity::Serve => (parent.service, parent.entry),
            _ => (operation.service, index),
        };
        let instrumentation = self.instrumentations[service.index()];
        let template =
            *self.template_ids.entry((service, activity, subject)).or_insert_with(|| {
                let owner = self.services.service(operation.service);
                let subject = Subject { encoder: self.encoder, instrumentation, operation, owner };
                self.templates.push(subject.template(activity));
                self.templates.len() as u32 - 1
            });
        let kind = self.templates[template as usize].kind;
        let splits = kind == Kind::Consumer && instrumentation.starts_linked_traces;
        let trace_root = match parent_node {
            Some(parent) if !(splits && self.may_split) => parent.trace_root,
            _ => index,
        };
        self.nodes.push(Node {
            service,
            template,
            kind,
            is_query: matches!(operation.protocol, Protocol::Redis | Protocol::Sql),
            parent: parent.unwrap_or(0),
            subtree_end: index,
            entry,
            trace_root,
            start_us,
            end_us: start_us,
        });
        index
    }

    /// Ends a span some time after `after_us`: mostly soon, and at most about `own_time_us` later.
    fn close(&mut self, index: u16, after_us: u32, own_time_us: usize) -> u32 {
        let subtree_end = self.nodes.len() as u16;
        let node = &mut self.nodes[usize::from(index)];
        node.subtree_end = subtree_end;
        node.end_us = after_us + 100 + popular(self.rng, own_time_us) as u32;
        node.end_us
    }
}
