//! Traffic as OTLP, made by simulating services that are instrumented with OpenTelemetry's SDKs.
//!
//! Requests arrive at the rate of the settings (`requests`). Each follows a tree of spans (`trees`)
//! whose names and attributes keep to the semantic conventions (`templates`, `sdk`, `exceptions`).
//! Every span is made by one instance of its service (`instances`), which queues it when it ends
//! and exports it in a batch (`batching`). Only then are its bytes made (`render`, `encode`).
//!
//! How exports become records depends on the kind of reach that was promised:
//!
//! - With a reach in time, each export is a record of its own, as when SDKs send straight to a
//!   receiver. Streams then differ in their numbers of records, of spans and of bytes.
//! - A reach in records can only hold if all streams gain records at the same pace. So time is cut
//!   into equal intervals, in which an average stream gets one full batch, and each stream writes
//!   one record for each interval. It holds all of the interval's exports, as when a Collector
//!   batches them by time, and is empty if there were none. Streams still differ in spans and
//!   bytes.

mod attributes;
mod batching;
mod encode;
mod exceptions;
mod instances;
mod model;
mod render;
mod requests;
mod sdk;
mod templates;
mod timing;
mod trees;

use anyhow::Result;
use rayon::prelude::*;

use self::batching::{Batcher, RunningSpan, SpanRef};
use self::model::Model;
use self::render::Renderer;
use self::requests::{Request, Requests};
use crate::settings::Settings;
use crate::writer::{Step, Writer};

/// Makes the OTLP records of some streams.
pub struct OtlpSource {
    model: Model,
    requests: Requests,
    /// The longest that it can take from a request's start to the last export of its spans.
    drain_ns: u64,
    /// One for each writer, in the same order.
    streams: Vec<StreamState>,
    /// For each stream, its index among the writers, unless another process writes it.
    writer_of_stream: Vec<Option<usize>>,
}

#[derive(Default)]
struct StreamState {
    batcher: Batcher,
    renderer: Renderer,
    /// The encoded content of the next record.
    resources: Vec<u8>,
}

impl OtlpSource {
    pub fn new(settings: &Settings, writers: &[Writer]) -> Self {
        let model = Model::new(settings);
        let writer_of = |stream| writers.iter().position(|writer| writer.stream == stream);
        Self {
            requests: Requests::new(&model),
            drain_ns: drain_ns(&model),
            model,
            streams: writers.iter().map(|_| StreamState::default()).collect(),
            writer_of_stream: (0..settings.streams).map(writer_of).collect(),
        }
    }

    /// The progress at which the streams end. It lies beyond the last request's start by the time
    /// that its spans can take to be exported.
    pub fn final_progress(&self) -> u64 {
        let Model { settings, timing, .. } = &self.model;
        let drain = timing.spans_in(self.drain_ns + 1).div_ceil(settings.streams as u64);
        (settings.lines_per_stream() + drain).next_multiple_of(settings.batch)
    }

    /// Has each writer take its step, in parallel.
    pub fn write(&mut self, writers: &mut [Writer], steps: &[Step]) -> Result<()> {
        let furthest = steps.iter().map(|step| step.progress.end).max().unwrap_or(0);
        let time_ns = self.model.timing.at_progress(furthest);
        while let Some(request) = self.requests.next_before(&self.model, time_ns) {
            self.start_spans(request);
        }
        let (model, final_progress) = (&self.model, self.final_progress());
        let work = writers.par_iter_mut().zip(&mut self.streams).zip(steps);
        work.filter(|(_, step)| !step.progress.is_empty()).try_for_each(
            |((writer, state), step)| {
                writer.take_step(step, |writer| state.write(model, writer, step))?;
                let has_ended = step.progress.end == final_progress;
                assert!(!has_ended || state.batcher.is_empty(), "spans were left unexported");
                Ok(())
            },
        )
    }

    /// Hands each span of a request to the stream of its instance, if this process writes that.
    fn start_spans(&mut self, request: Request) {
        let model = &self.model;
        let (schedule, reach_ns) = (request.schedule(model), model.timing.reach_ns);
        for (index, node) in (0..).zip(&model.tree(request.tree).nodes) {
            let instance = request.instance(model, node);
            let stream = match model.settings.errors_in {
                Some(stream) if request.problem(index, node).is_some() => stream,
                _ => model.instances.stream(instance),
            };
            let Some(writer) = self.writer_of_stream[stream] else { continue };
            let end_ns = schedule.times_ns(index).end;
            let overruns = end_ns > schedule.start_ns + reach_ns;
            let deadline_ns = if overruns { end_ns } else { schedule.start_ns } + reach_ns;
            let span =
                RunningSpan { span: SpanRef { request, index }, instance, end_ns, deadline_ns };
            self.streams[writer].batcher.start(span);
        }
    }
}

fn drain_ns(model: &Model) -> u64 {
    let Model { settings, timing, trees, .. } = model;
    let longest_tree_us = trees.iter().map(|tree| u64::from(tree.end_us)).max().unwrap_or(0);
    let request_ns = (longest_tree_us * 1500).min(timing.request_max_ns());
    let exported_ns = if settings.overrunning > 0.0 {
        request_ns + timing.overrun_ns().end() + timing.reach_ns
    } else if settings.resent > 0.0 {
        // A copy can be sent as late as its deadline.
        timing.reach_ns
    } else {
        timing.reach_ns.min(request_ns + timing.stall_ns().end() + timing.schedule_delay_ns())
    };
    // A late error that ends beyond the reach has a whole reach from its end to be exported.
    let late_errors_ns =
        settings.errors_after.map_or(0, |delay| delay.as_nanos() as u64 + timing.reach_ns);
    exported_ns + late_errors_ns + settings.resent_after.map_or(0, |delay| delay.as_nanos() as u64)
}

impl StreamState {
    fn write(&mut self, model: &Model, writer: &mut Writer, step: &Step) -> Result<()> {
        let (timing, batch) = (model.timing, model.settings.batch);
        if model.settings.reach_time.is_some() {
            for export in self.batcher.advance(model, timing.at_progress(step.progress.end)) {
                self.renderer.export(model, writer.stream, &export, &mut self.resources);
                self.finish_record(model, writer)?;
            }
            return Ok(());
        }
        let positions = step.progress.start / batch..step.progress.end / batch;
        let start_ns = |position: u64| timing.at_progress(position * batch);
        let mut exports =
            self.batcher.advance(model, start_ns(positions.end)).into_iter().peekable();
        for position in positions {
            while let Some(export) = exports.next_if(|it| it.time_ns < start_ns(position + 1)) {
                self.renderer.export(model, writer.stream, &export, &mut self.resources);
            }
            self.finish_record(model, writer)?;
        }
        Ok(())
    }

    fn finish_record(&mut self, model: &Model, writer: &mut Writer) -> Result<()> {
        writer.append(|out| model.encoder.record(&self.resources, out))?;
        self.resources.clear();
        Ok(())
    }
}
