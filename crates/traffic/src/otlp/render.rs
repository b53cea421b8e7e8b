//! Turns an export into bytes: fills in the templates of its spans, and groups them by scope.

use std::ops::Range;

use fastrand::Rng;

use super::attributes::{Attributes, Draw};
use super::batching::{Export, SpanRef};
use super::encode::{Event, Kind, Owner, Span, Value};
use super::exceptions::Problem;
use super::model::{Deployment, Model};
use super::sdk::Sdk;
use super::templates::Template;
use super::trees::Node;
use crate::random::{derive, pick};
use crate::services::clock_skew_us;
use crate::settings::LONG_SPAN_FACTOR;
use crate::traces::otlp_trace_id;

/// One request in so many continues a trace that a browser or a partner began. The parent of its
/// first span never arrives.
const OUTSIDE_CALLER_ONE_IN: u64 = 10;
/// One healthy span in so many has an attribute that a careless test would take for an error.
const NEAR_MISS_ONE_IN: u32 = 100;
/// One healthy span in so many records an exception that it handled. These make the long tail of
/// sizes.
const HANDLED_EXCEPTION_ONE_IN: u32 = 40;
const NEAR_MISSES: [(&str, Value<'static>); 4] = [
    ("error", Value::Bool(false)),
    ("error", Value::Text("0")),
    ("db.error", Value::Integer(1)),
    ("retry.last_error", Value::Bool(true)),
];

/// Buffers for the lists that are being encoded, which are kept so that they are allocated once.
#[derive(Default)]
pub struct Renderer {
    text: String,
    attributes: Vec<u8>,
    event_attributes: Vec<u8>,
    events: Vec<u8>,
    spans: Vec<u8>,
    scopes: Vec<u8>,
}

/// What the spans of one export have in common.
struct Sender<'a> {
    model: &'a Model,
    deployment: &'a Deployment,
    stream: usize,
    /// What the instance's clock showed at the start of the run, in Unix nanoseconds.
    clock_origin_ns: u64,
}

impl Renderer {
    /// Appends the export as one element of `resource_spans`.
    pub fn export(&mut self, model: &Model, stream: usize, export: &Export, out: &mut Vec<u8>) {
        let seed = derive(derive(model.settings.seed, u64::MAX - 5), export.instance.0.into());
        let mut draw = Draw { shared_seed: seed, rng: Rng::with_seed(seed) };
        let deployment = &model.deployments[node(model, export.spans[0]).service.index()];
        let opening_ns = u64::from(model.settings.opening) * 1_000_000_000;
        let clock_origin_ns = opening_ns.saturating_add_signed(1000 * clock_skew_us(&mut draw.rng));
        let sender = Sender { model, deployment, stream, clock_origin_ns };

        let library = |span| model.templates[node(model, span).template as usize].library;
        let mut spans: Vec<_> = export.spans.iter().map(|&span| (library(span), span)).collect();
        spans.sort_by_key(|&(library, _)| library);
        self.scopes.clear();
        for scope in spans.chunk_by(|a, b| a.0 == b.0) {
            self.spans.clear();
            scope.iter().for_each(|&(_, span)| self.span(&sender, span));
            let scope = deployment.instrumentation.scope(scope[0].0);
            model.encoder.scope_spans(scope, &self.spans, &mut self.scopes);
        }
        self.attributes.clear();
        deployment.resource.write(&mut draw, &mut self.text, &mut self.attributes);
        let schema_url = deployment.instrumentation.schema_url();
        model.encoder.resource_spans(&self.attributes, &self.scopes, schema_url, out);
    }

    fn span(&mut self, sender: &Sender<'_>, span: SpanRef) {
        let (model, instrumentation) = (sender.model, sender.deployment.instrumentation);
        let (SpanRef { request, index }, node) = (span, node(model, span));
        let (template, seed) = (&model.templates[node.template as usize], request.seed(model));
        let span_id = |index: u16| derive(seed, index.into());
        let trace_id_of =
            |node: &Node| otlp_trace_id(&model.settings, request.trace_number(model, node));
        let mut draw = Draw { shared_seed: seed, rng: Rng::with_seed(span_id(index)) };
        let times = request.schedule(model).times_ns(index);
        let times = sender.clock_ns(times.start)..sender.clock_ns(times.end);

        self.attributes.clear();
        self.events.clear();
        template.attributes.write(&mut draw, &mut self.text, &mut self.attributes);
        let error = match request.problem(index, node) {
            Some(problem) => self.add_failure(sender, template, problem, times.end, &mut draw),
            None => {
                self.add_success(sender, template, &times, &mut draw);
                None
            }
        };
        self.add_padding(sender, &mut draw.rng);

        let has_outside_caller =
            index == 0 && !request.is_long_lived() && (seed >> 40) % OUTSIDE_CALLER_ONE_IN == 0;
        let parent_span_id = match index == node.trace_root {
            true => has_outside_caller.then(|| span_id(u16::MAX)),
            false => Some(span_id(node.parent)),
        };
        let link = (node.kind == Kind::Consumer).then(|| {
            let producer = &model.tree(request.tree).nodes[usize::from(node.parent)];
            (trace_id_of(producer), span_id(node.parent))
        });
        let fields = Span {
            trace_id: trace_id_of(node),
            span_id: span_id(index),
            parent_span_id,
            flags: instrumentation.flags(index == node.entry && parent_span_id.is_some()),
            name: &template.name,
            kind: node.kind,
            start_ns: times.start,
            end_ns: times.end,
            attributes: &self.attributes,
            events: &self.events,
            link,
            error,
        };
        model.encoder.span(&fields, &mut self.spans);
    }

    fn add_success(
        &mut self,
        sender: &Sender<'_>,
        span: &Template,
        times: &Range<u64>,
        draw: &mut Draw,
    ) {
        let Sender { model, deployment, .. } = *sender;
        span.succeeded.write(draw, &mut self.text, &mut self.attributes);
        if draw.rng.u32(..NEAR_MISS_ONE_IN) == 0 {
            let (key, value) = *pick(&mut draw.rng, &NEAR_MISSES);
            model.encoder.attribute(Owner::Span, key, value, &mut self.attributes);
        }
        let is_proxy = deployment.instrumentation.sdk == Sdk::Envoy;
        if !is_proxy && draw.rng.u32(..HANDLED_EXCEPTION_ONE_IN) == 0 {
            let exception = &deployment.exceptions[Problem::CallFailed as usize];
            self.add_event(model, "exception", times.start, &exception.attributes, draw);
        }
        if span.has_message_events {
            let [sent, received] = &model.message_events;
            let in_order =
                if span.kind == Kind::Client { [sent, received] } else { [received, sent] };
            let margin_ns = (times.end - times.start) / 16;
            for (event, time_ns) in
                in_order.into_iter().zip([times.start + margin_ns, times.end - margin_ns])
            {
                self.add_event(model, "message", time_ns, event, draw);
            }
        }
    }

    /// Returns the status message, unless the span's status stays unset.
    fn add_failure<'a>(
        &mut self,
        sender: &Sender<'a>,
        span: &Template,
        problem: Problem,
        end_ns: u64,
        draw: &mut Draw,
    ) -> Option<&'a str> {
        let (model, instrumentation) = (sender.model, sender.deployment.instrumentation);
        let exception = &sender.deployment.exceptions[problem as usize];
        if matches!(problem, Problem::Bug | Problem::CallFailed) {
            span.failed.write(draw, &mut self.text, &mut self.attributes);
        }
        if instrumentation.has_stable_conventions {
            let value = Value::Text(exception.type_name);
            model.encoder.attribute(Owner::Span, "error.type", value, &mut self.attributes);
        }
        // A client that is answered with an error sees no exception, and a proxy has none at all.
        let is_error_response = problem == Problem::CallFailed && span.kind == Kind::Client;
        let has_exception = !is_error_response && instrumentation.sdk != Sdk::Envoy;
        if has_exception {
            self.add_event(model, "exception", end_ns, &exception.attributes, draw);
        }
        if instrumentation.marks_errors_by_attribute() {
            model.encoder.attribute(Owner::Span, "error", Value::Bool(true), &mut self.attributes);
            return None;
        }
        Some(if has_exception { &exception.status_message } else { "" })
    }

    fn add_event(
        &mut self,
        model: &Model,
        name: &str,
        time_ns: u64,
        attributes: &Attributes,
        draw: &mut Draw,
    ) {
        self.event_attributes.clear();
        attributes.write(draw, &mut self.text, &mut self.event_attributes);
        let event = Event { time_ns, name, attributes: &self.event_attributes };
        model.encoder.event(&event, &mut self.events);
    }

    /// Makes the span longer if `--fat-spans` or `--long-lines-in` asks for that.
    fn add_padding(&mut self, sender: &Sender<'_>, rng: &mut Rng) {
        let Model { settings, encoder, padding, .. } = sender.model;
        let bytes = if rng.f64() < settings.fat_spans {
            settings.fat_span_bytes.saturating_sub(self.attributes.len())
        } else if settings.long_lines_in == Some(sender.stream) {
            (LONG_SPAN_FACTOR - 1) * settings.format.usual_span_bytes()
        } else {
            return;
        };
        let start = rng.u32(..(padding.len() - bytes) as u32) as usize;
        let value = Value::Text(&padding[start..start + bytes]);
        encoder.attribute(Owner::Span, "code.stacktrace", value, &mut self.attributes);
    }
}

impl Sender<'_> {
    /// What the instance's clock shows at a simulated time.
    fn clock_ns(&self, time_ns: u64) -> u64 {
        let exact_ns = self.clock_origin_ns + time_ns;
        exact_ns - exact_ns % self.deployment.instrumentation.clock_resolution_ns()
    }
}

fn node(model: &Model, span: SpanRef) -> &Node {
    &model.tree(span.request.tree).nodes[usize::from(span.index)]
}
