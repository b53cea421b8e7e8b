//! The metrics. But for the count of calls, they are worked out when someone asks.

use std::sync::atomic::AtomicU64;
use std::time::Duration;

use etg_cluster::protocol::Call;
use prometheus_client::encoding::text;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use super::Monitor;
use crate::report::{Detail, Overview, now_millis};
use crate::saved::unread_unit;
use crate::words::defuse;
use crate::{Condition, StreamStatus, Watch};

const CALL_NAMES: [&str; 5] = ["scan", "list", "pull", "assemble", "other"];

/// The calls that this node has answered, by kind.
#[derive(Default)]
pub struct Calls([CallCounts; CALL_NAMES.len()]);

#[derive(Default)]
pub struct CallCounts {
    answered: Counter,
    failed: Counter,
    seconds: Counter<f64>,
}

impl Calls {
    pub fn of(&self, call: &Call) -> &CallCounts {
        &self.0[match call {
            Call::Scan(_) => 0,
            Call::ListErrors(_) | Call::ListSpans(_) => 1,
            Call::Pull(_) => 2,
            Call::Assemble(_) => 3,
            _ => 4,
        }]
    }
}

impl CallCounts {
    pub fn note(&self, time: Duration, is_answered: bool) {
        if is_answered { &self.answered } else { &self.failed }.inc();
        self.seconds.inc_by(time.as_secs_f64());
    }
}

type Labels = Vec<(&'static str, String)>;

/// One scrape's metrics. A counter's name gets `_total` added, and a help text a full stop.
#[derive(Default)]
struct Sheet(Registry);

impl Sheet {
    fn gauge(&mut self, name: &str, help: &str, value: f64) {
        let gauge = Gauge::<f64, AtomicU64>::default();
        gauge.set(value);
        self.0.register(name, help, gauge);
    }

    fn counter(&mut self, name: &str, help: &str, value: f64) {
        let counter = Counter::<f64>::default();
        counter.inc_by(value);
        self.0.register(name, help, counter);
    }

    fn gauges(&mut self, name: &str, help: &str, values: impl IntoIterator<Item = (Labels, f64)>) {
        let family = Family::<Labels, Gauge<f64, AtomicU64>>::default();
        values.into_iter().for_each(|(labels, value)| _ = family.get_or_create(&labels).set(value));
        self.0.register(name, help, family);
    }

    fn counters(&mut self, name: &str, help: &str, all: impl IntoIterator<Item = (Labels, f64)>) {
        let family = Family::<Labels, Counter<f64>>::default();
        all.into_iter().for_each(|(labels, value)| _ = family.get_or_create(&labels).inc_by(value));
        self.0.register(name, help, family);
    }
}

/// The library writes values as they are, and a file may have any name.
fn label(key: &'static str, value: &str) -> Labels {
    vec![(key, defuse(value, 256).replace('\\', r"\\").replace('"', "\\\""))]
}

/// All of a node's metrics, as OpenMetrics text.
pub fn render(monitor: &Monitor) -> String {
    let mut sheet = Sheet::default();
    of_node(&mut sheet, monitor);
    if let Some(watch) = monitor.watch.get()
        && let Some(overview) = watch.overview(false)
    {
        of_cluster(&mut sheet, watch, &overview);
        if overview.is_planning {
            of_planner(&mut sheet, &overview);
            of_streams(&mut sheet, &overview.detail.streams, unread_unit(&watch.manifest));
        }
    }
    let mut page = String::new();
    text::encode(&mut page, &sheet.0).expect("a string can grow");
    page
}

fn of_node(sheet: &mut Sheet, monitor: &Monitor) {
    let usage = monitor.usage();
    let labels = [label("role", monitor.role.name()), label("version", env!("CARGO_PKG_VERSION"))];
    sheet.gauges("etg_node_info", "Always 1", [(labels.concat(), 1.0)]);
    sheet.gauge("etg_ready", "Whether it takes work", f64::from(monitor.unreadiness().is_none()));
    let budget = usage.memory_budget_bytes as f64;
    sheet.gauge("etg_memory_budget_bytes", "The most memory that it may use", budget);
    let peak = usage.memory_peak_bytes as f64;
    sheet.gauge("etg_memory_peak_bytes", "The most memory that it has used", peak);
    sheet.gauge("process_resident_memory_bytes", "Its memory now", usage.memory_bytes as f64);
    sheet.counter("process_cpu_seconds", "Its processor time", usage.cpu_seconds);
    static STARTED: std::sync::OnceLock<f64> = std::sync::OnceLock::new();
    let started = *STARTED.get_or_init(|| now_millis() as f64 / 1e3 - usage.uptime_seconds);
    sheet.gauge("process_start_time_seconds", "When it was started", started);

    let each = |of: fn(&CallCounts) -> f64| {
        CALL_NAMES.iter().zip(&monitor.calls.0).map(move |(name, t)| (label("call", name), of(t)))
    };
    sheet.counters("etg_calls", "Calls that it answered", each(|t| t.answered.get() as f64));
    sheet.counters("etg_calls_failed", "Calls that it could not", each(|t| t.failed.get() as f64));
    sheet.counters("etg_call_seconds", "The time that calls took", each(|t| t.seconds.get()));
}

/// From every assembler, so that they stay when the planner goes.
fn of_cluster(sheet: &mut Sheet, watch: &Watch, overview: &Overview) {
    sheet.gauge(
        "etg_oldest_error_age_seconds",
        "No error that is still to be output, read or not, entered its stream longer ago",
        overview.oldest_error_seconds,
    );
    let reach_seconds = watch.manifest.bounds.reach.millis.unwrap_or(0) as f64 / 1e3;
    sheet.gauge("etg_reach_seconds", "The reach in time, which every error waits", reach_seconds);
    sheet.gauge("etg_planning", "Whether this assembler plans", f64::from(overview.is_planning));
    let conditions = Condition::ALL.map(|(condition, name)| {
        (label("condition", name), f64::from(condition == overview.verdict.condition))
    });
    sheet.gauges("etg_condition", "1 for what output is waiting for", conditions);
}

fn of_planner(sheet: &mut Sheet, overview: &Overview) {
    let (counts, Detail { avoided_collectors, avoided_assemblers, .. }) =
        (overview.counts, &overview.detail);
    sheet.counter("etg_traces", "Traces output", counts.traces as f64);
    let late_spans = counts.late_spans as f64;
    sheet.counter("etg_late_spans", "Spans that came after their trace was output", late_spans);
    sheet.counter("etg_windows", "Windows with a plan", counts.windows as f64);
    sheet.gauge("etg_windows_open", "Windows not yet output", counts.windows_open as f64);
    let avoided = [("collector", avoided_collectors), ("assembler", avoided_assemblers)];
    let avoided = avoided.map(|(role, nodes)| (label("kind", role), nodes.len() as f64));
    sheet.gauges("etg_nodes_avoided", "Nodes that the planner has found slow or silent", avoided);
}

fn of_streams(sheet: &mut Sheet, streams: &[StreamStatus], unit: &str) {
    let each = |of: fn(&StreamStatus) -> f64| {
        streams.iter().map(move |stream| (label("stream", &stream.name), of(stream)))
    };
    let unread = streams.iter().filter_map(|s| Some((label("stream", &s.name), s.unread? as f64)));
    sheet.gauges(&format!("etg_stream_unread_{unit}"), "What is not yet read", unread);
    let lag = each(|stream| stream.lag_seconds);
    sheet.gauges("etg_stream_lag_seconds", "Nothing unread entered it longer ago", lag);
    let silence = each(|stream| stream.silent_seconds);
    sheet.gauges("etg_stream_silent_seconds", "Since something new was read from it", silence);
    let ahead = each(|stream| stream.ahead_of_slowest as f64);
    sheet.gauges("etg_stream_ahead_positions", "How far it is read beyond the slowest", ahead);
    sheet.counters("etg_spans", "Spans read", each(|stream| stream.spans as f64));
    sheet.counters("etg_error_spans", "Error spans read", each(|stream| stream.errors as f64));
    let malformed = each(|stream| stream.malformed as f64);
    sheet.counters("etg_malformed", "Lines or records that are no span", malformed);
}
