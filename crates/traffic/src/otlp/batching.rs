//! Simulates the batch span processors of the instances that send to one stream.
//!
//! An SDK queues each span when it ends. It exports the queue as soon as that holds a full batch,
//! and otherwise when a timer fires, which restarts with each export. So a child is usually
//! exported before its parent, a busy service's spans arrive seconds before a quiet one's, and the
//! spans of one trace are spread over many requests.
//!
//! One thing is added, which is what keeps the reach. Every span has a deadline, one reach after
//! its request began, and a queue is exported no later than the earliest deadline in it. No span is
//! exported before its request began, so the exports of one trace lie within the reach of each
//! other.
//!
//! The result must not depend on the steps in which time advances, or a live feed would differ from
//! a backlog. So spans are queued strictly in the order of their ends, an export is released only
//! once time has passed it, and ties are broken by numbers that are unique.

use fastrand::Rng;
use foldhash::HashMap;

use super::instances::InstanceId;
use super::model::Model;
use super::requests::Request;
use crate::random::derive;

/// One span of one request. Its bytes are made only when it is exported.
#[derive(Clone, Copy)]
pub struct SpanRef {
    pub request: Request,
    /// Its index in the request's tree.
    pub index: u16,
}

impl SpanRef {
    /// No other span has the same number.
    pub fn number(&self) -> u64 {
        self.request.first_span + u64::from(self.index)
    }
}

/// A span that has not been queued yet, because time has not reached its end.
pub struct RunningSpan {
    pub span: SpanRef,
    pub instance: InstanceId,
    pub end_ns: u64,
    /// The latest time at which it may be exported. It is not before `end_ns`.
    pub deadline_ns: u64,
}

/// A batch of spans that one instance sends in one request.
#[derive(Clone)]
pub struct Export {
    pub time_ns: u64,
    pub instance: InstanceId,
    /// In the order of their ends, and never empty.
    pub spans: Vec<SpanRef>,
}

/// The queue of one instance.
struct Queue {
    spans: Vec<SpanRef>,
    /// When the timer fires next.
    timer_ns: u64,
    /// The earliest deadline among the spans.
    deadline_ns: u64,
}

/// The state of all instances that send to one stream.
#[derive(Default)]
pub struct Batcher {
    running: Vec<RunningSpan>,
    queues: HashMap<InstanceId, Queue>,
    /// Exports that are decided but not released, such as the second copy of a request.
    exports: Vec<Export>,
}

impl Batcher {
    pub fn start(&mut self, span: RunningSpan) {
        self.running.push(span);
    }

    pub fn is_empty(&self) -> bool {
        let has_queued_spans = self.queues.values().any(|queue| !queue.spans.is_empty());
        self.running.is_empty() && self.exports.is_empty() && !has_queued_spans
    }

    /// Returns the exports before `time_ns` that were not returned yet, in order. The spans of all
    /// requests that begin before that time must have been started.
    pub fn advance(&mut self, model: &Model, time_ns: u64) -> Vec<Export> {
        let mut ended: Vec<_> = self.running.extract_if(.., |span| span.end_ns < time_ns).collect();
        ended.sort_unstable_by_key(|ended| (ended.end_ns, ended.span.number()));
        for span in ended {
            let queue = self
                .queues
                .entry(span.instance)
                .or_insert_with(|| Queue::new(model, span.instance));
            queue.export_if_due(model, span.instance, span.end_ns, &mut self.exports);
            queue.push(model, &span, &mut self.exports);
        }
        for (&instance, queue) in &mut self.queues {
            queue.export_if_due(model, instance, time_ns, &mut self.exports);
        }
        let mut due: Vec<_> = self.exports.extract_if(.., |it| it.time_ns < time_ns).collect();
        due.sort_unstable_by_key(|export| (export.time_ns, export.spans[0].number()));
        due
    }
}

impl Queue {
    /// Instances were started at different times, so their timers are out of step.
    fn new(model: &Model, instance: InstanceId) -> Self {
        let random = derive(derive(model.settings.seed, u64::MAX - 3), instance.0.into());
        let timer_ns = random % model.timing.schedule_delay_ns();
        Self { spans: Vec::new(), timer_ns, deadline_ns: u64::MAX }
    }

    fn push(&mut self, model: &Model, span: &RunningSpan, exports: &mut Vec<Export>) {
        if self.timer_ns < span.end_ns {
            // The timer has fired on an empty queue in the meantime, perhaps many times.
            let missed_ns = span.end_ns - self.timer_ns;
            self.timer_ns += missed_ns.next_multiple_of(model.timing.schedule_delay_ns());
        }
        self.spans.push(span.span);
        self.deadline_ns = self.deadline_ns.min(span.deadline_ns);
        if self.spans.len() as u64 == model.settings.batch {
            self.export(model, span.instance, span.end_ns, exports);
        }
    }

    fn export_if_due(
        &mut self,
        model: &Model,
        instance: InstanceId,
        now_ns: u64,
        exports: &mut Vec<Export>,
    ) {
        let due_ns = self.timer_ns.min(self.deadline_ns);
        if !self.spans.is_empty() && due_ns < now_ns {
            self.export(model, instance, due_ns, exports);
        }
    }

    fn export(&mut self, model: &Model, instance: InstanceId, time_ns: u64, out: &mut Vec<Export>) {
        let settings = &model.settings;
        let export = Export { time_ns, instance, spans: std::mem::take(&mut self.spans) };
        let seed = derive(derive(settings.seed, u64::MAX - 4), export.spans[0].number());
        let mut rng = Rng::with_seed(seed);
        if rng.f64() < settings.resent {
            let time_ns = match settings.resent_after {
                Some(delay) => time_ns + delay.as_nanos() as u64,
                None => rng.u64(time_ns..=self.deadline_ns),
            };
            out.push(Export { time_ns, ..export.clone() });
        }
        out.push(export);
        self.timer_ns = time_ns + model.timing.schedule_delay_ns();
        self.deadline_ns = u64::MAX;
    }
}
