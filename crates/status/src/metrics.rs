//! The Prometheus metrics. Apart from the counts of calls, they are computed for each scrape.

use std::collections::HashSet;
use std::sync::atomic::AtomicU64;

use etg_rpc::Reason;
use etg_store::{ReaderKind, RequestCounts, RequestKind};
use prometheus_client::encoding::text;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use strum::VariantArray;

use crate::monitor::{CALL_NAMES, CallCounts, Monitor};
use crate::report::{Detail, Overview, now_millis};
use crate::snapshot::{
    Condition, ReaderState, ReaderStatus, ReceiverState, StreamStatus, unread_unit,
};
use crate::words::sanitize;

type Labels = Vec<(&'static str, String)>;

/// One scrape's metrics. A counter's name gets `_total` added, and a help text a full stop.
#[derive(Default)]
struct Scrape(Registry);

impl Scrape {
    fn gauge(&mut self, name: &str, help: &str, value: f64) {
        self.0.register(name, help, ConstGauge::new(value));
    }

    fn counter(&mut self, name: &str, help: &str, value: f64) {
        self.0.register(name, help, ConstCounter::new(value));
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

/// Escapes the value, because the library does not, and a stream's file may have any name.
fn label(key: &'static str, value: &str) -> Labels {
    vec![(key, sanitize(value, 256).replace('\\', r"\\").replace('"', "\\\""))]
}

/// All of a node's metrics, as OpenMetrics text.
pub fn render(monitor: &Monitor) -> String {
    let mut scrape = Scrape::default();
    add_node(&mut scrape, monitor);
    add_bucket(&mut scrape);
    add_certificates(&mut scrape, monitor);
    if let Some(register) = monitor.more_metrics.get() {
        register(&mut scrape.0);
    }
    if let Some(watch) = monitor.watch.get()
        && let Some(overview) = watch.overview(false)
    {
        add_cluster(&mut scrape, &overview);
        if overview.is_planning {
            add_leader(&mut scrape, &overview);
            add_ends(&mut scrape, &overview.detail);
            add_streams(&mut scrape, &overview.detail.streams, unread_unit(&watch.manifest));
        }
    }
    let mut page = String::new();
    text::encode(&mut page, &scrape.0).expect("a string can grow");
    page
}

/// A page of OpenMetrics in Prometheus's older text format, which describes a counter under the name of its samples.
pub fn as_prometheus_text(page: &str) -> String {
    let counters = HashSet::<_>::from_iter(
        page.lines().filter_map(|line| line.strip_prefix("# TYPE ")?.strip_suffix(" counter")),
    );
    let convert = |line: &str| match Vec::from_iter(line.splitn(4, ' '))[..] {
        ["#", "EOF" | "UNIT", ..] => String::new(),
        ["#", kind, name, rest] if counters.contains(name) => {
            format!("# {kind} {name}_total {rest}\n")
        }
        _ => format!("{line}\n"),
    };
    page.lines().map(convert).collect()
}

fn add_node(scrape: &mut Scrape, monitor: &Monitor) {
    let usage = monitor.usage();
    let labels = [label("role", monitor.role.name()), label("version", env!("CARGO_PKG_VERSION"))];
    scrape.gauges("etg_node_info", "Always 1", [(labels.concat(), 1.0)]);
    let is_ready = monitor.reason_not_ready().is_none();
    scrape.gauge("etg_ready", "1 if the node takes work", f64::from(is_ready));
    let budget = usage.memory_budget_bytes as f64;
    scrape.gauge("etg_memory_budget_bytes", "The node's memory budget", budget);
    let peak = usage.memory_peak_bytes as f64;
    scrape.gauge("etg_memory_peak_bytes", "Peak resident memory", peak);
    scrape.gauge("process_resident_memory_bytes", "Resident memory", usage.memory_bytes as f64);
    scrape.counter("process_cpu_seconds", "Processor time used", usage.cpu_seconds);
    static STARTED: std::sync::OnceLock<f64> = std::sync::OnceLock::new();
    let started = *STARTED.get_or_init(|| now_millis() as f64 / 1e3 - usage.uptime_seconds);
    scrape.gauge("process_start_time_seconds", "Unix time of the start", started);

    if let Some(standing) = monitor.standing.get() {
        let now = standing.starvation();
        let causes = [("stopped", now.stopped_percent), ("queued", now.queued_percent)];
        let shares =
            causes.map(|(cause, percent)| (label("cause", cause), f64::from(percent) / 1e2));
        scrape.gauges(
            "etg_starved_ratio",
            "The share of time in which the node could not run",
            shares,
        );
        let reason = standing.reason().map(Reason::name);
        let causes = [Reason::Stopped(0), Reason::Queued(0), Reason::Unreliable].map(Reason::name);
        let exclusions =
            causes.map(|cause| (label("cause", cause), f64::from(reason == Some(cause))));
        scrape.gauges("etg_excluded", "1 while the leader has others do its work", exclusions);
    }

    let each = |of: fn(&CallCounts) -> f64| {
        CALL_NAMES.iter().zip(&monitor.calls).map(move |(name, t)| (label("call", name), of(t)))
    };
    scrape.counters("etg_calls", "Calls that were answered", each(|t| t.answered.get() as f64));
    scrape.counters("etg_calls_failed", "Calls that failed", each(|t| t.failed.get() as f64));
    scrape.counters("etg_call_seconds", "The time that calls took", each(|t| t.seconds.get()));
}

fn add_bucket(scrape: &mut Scrape) {
    let each = |count: fn(&RequestCounts, RequestKind) -> u64| {
        let of = move |kind| count(RequestCounts::of_process(), kind) as f64;
        RequestKind::VARIANTS.iter().map(move |&kind| (label("kind", kind.into()), of(kind)))
    };
    scrape.counters("etg_bucket_requests", "Requests to buckets", each(RequestCounts::sent));
    let help = "Requests that were sent again because they were slow";
    scrape.counters("etg_bucket_hedges", help, each(RequestCounts::hedges));
    let help = "Requests that got the status 429 or 503";
    scrape.counters("etg_bucket_throttled", help, each(RequestCounts::throttled));
}

fn add_certificates(scrape: &mut Scrape, monitor: &Monitor) {
    let certificates = monitor.certificates.lock().unwrap();
    if !certificates.is_empty() {
        scrape.gauges(
            "etg_certificate_expiry_timestamp_seconds",
            "Unix time at which the first certificate in a file expires",
            certificates.iter().map(|(file, &expiry)| (label("file", file), expiry as f64)),
        );
    }
}

/// Every assembler serves these, so that they do not vanish with the leader.
fn add_cluster(scrape: &mut Scrape, overview: &Overview) {
    scrape.gauge(
        "etg_oldest_error_age_seconds",
        "Upper bound on the age of the oldest error span not yet output, read or unread",
        overview.oldest_error_seconds,
    );
    let reach_seconds = overview.reach.millis.unwrap_or(0) as f64 / 1e3;
    scrape.gauge("etg_reach_seconds", "The reach in time, which every error waits", reach_seconds);
    scrape.gauge("etg_planning", "1 on the leader", f64::from(overview.is_planning));
    let conditions = Condition::VARIANTS.iter().map(|&condition| {
        (label("condition", condition.into()), f64::from(condition == overview.verdict.condition))
    });
    scrape.gauges("etg_condition", "1 for what output is waiting for", conditions);
}

fn add_leader(scrape: &mut Scrape, overview: &Overview) {
    let (counts, Detail { suspected_collectors, suspected_assemblers, .. }) =
        (overview.counts, &overview.detail);
    scrape.counter("etg_traces", "Traces output", counts.traces as f64);
    let complete = counts.complete() as f64;
    scrape.counter("etg_traces_complete", "Those complete as far as can be known", complete);
    let open_ended = counts.open_ended as f64;
    scrape.counter(
        "etg_traces_open_ended",
        "Those without a span that was not awaited",
        open_ended,
    );
    let others = counts.possibly_incomplete as f64;
    scrape.counter("etg_traces_possibly_incomplete", "Those possibly incomplete", others);
    let reasons = counts.reasons.iter().map(|(it, n)| (label("reason", it.name()), n as f64));
    scrape.counters("etg_incomplete_reasons", "Possibly incomplete traces by reason", reasons);
    scrape.gauge("etg_traces_arriving", "Traces held as still arriving", counts.arriving as f64);
    let late_spans = counts.late_spans as f64;
    scrape.counter("etg_late_spans", "Spans that came after their trace was output", late_spans);
    add_sampling(scrape, overview);
    let not_exported = [
        ("dropped", counts.dropped_traces),
        ("error_over_limit", counts.traces_over_limit),
        ("sampled_over_limit", counts.sampled_over_limit),
    ];
    let not_exported = not_exported.map(|(reason, n)| (label("reason", reason), n as f64));
    scrape.counters("etg_traces_not_exported", "Traces that stay in the store only", not_exported);
    scrape.counter("etg_windows", "Windows with a plan", counts.windows as f64);
    scrape.gauge("etg_windows_open", "Windows not yet output", counts.windows_open as f64);
    let avoided = [("collector", suspected_collectors), ("assembler", suspected_assemblers)];
    let avoided = avoided.map(|(role, nodes)| (label("kind", role), nodes.len() as f64));
    scrape.gauges("etg_nodes_avoided", "Nodes that the leader has found slow or silent", avoided);
}

fn add_sampling(scrape: &mut Scrape, Overview { counts, detail, .. }: &Overview) {
    scrape.counter(
        "etg_sampled_traces",
        "Traces output that only a policy keeps",
        counts.sampled_traces as f64,
    );
    scrape.counter(
        "etg_shed_traces",
        "Sampled traces left out for lack of capacity",
        counts.shed_traces as f64,
    );
    let rules =
        detail.matches.error_rules.iter().map(|it| (label("rule", &it.name), it.traces as f64));
    scrape.counters("etg_error_rule_traces", "Error traces that the rule matches", rules);
    let policies =
        detail.matches.policies.iter().map(|it| (label("policy", &it.name), it.traces as f64));
    scrape.counters("etg_policy_traces", "Traces that the policy has kept or dropped", policies);
}

/// The receivers and the readers. These series exist even where there are none, with the value 0.
fn add_ends(scrape: &mut Scrape, detail @ Detail { receivers, readers, .. }: &Detail) {
    let kept_seconds = detail.shortened_lookback_seconds.unwrap_or(0.0);
    scrape.gauge(
        "etg_shortened_lookback_seconds",
        "What a log that is too small keeps, or else 0",
        kept_seconds,
    );
    scrape.gauge(
        "etg_store_overdrawn",
        "1 while retention waits for an exporter",
        f64::from(detail.overdraft.is_some()),
    );
    let in_state = ReceiverState::VARIANTS.iter().map(|&state| {
        let count = receivers.iter().filter(|receiver| receiver.state == state).count();
        (label("state", state.into()), count as f64)
    });
    scrape.gauges("etg_receivers", "Receivers by what their reports show", in_state);
    let by_kind = |of: fn(&ReaderStatus) -> f64, combine: fn(f64, f64) -> f64| {
        [ReaderKind::Exporter, ReaderKind::Index, ReaderKind::Command].map(|kind| {
            let values = readers.iter().filter(|reader| reader.kind == kind).map(of);
            (label("kind", kind.name()), values.fold(0.0, combine))
        })
    };
    let lag = by_kind(|reader| reader.health.seconds_behind, f64::max);
    scrape.gauges("etg_reader_lag_seconds", "How far the slowest reader is behind the store", lag);
    let is_failing = |it: &ReaderStatus| {
        f64::from(matches!(it.state, ReaderState::Failing | ReaderState::Absent))
    };
    let failing = by_kind(is_failing, |a, b| a + b);
    scrape.gauges("etg_readers_failing", "Readers that report an error, or nothing", failing);
    let lacking = by_kind(|reader| f64::from(reader.health.warning.is_some()), |a, b| a + b);
    scrape.gauges(
        "etg_readers_lacking_traces",
        "Readers that have had to leave traces out",
        lacking,
    );
}

fn add_streams(scrape: &mut Scrape, streams: &[StreamStatus], unit: &str) {
    let each = |of: fn(&StreamStatus) -> f64| {
        streams.iter().map(move |stream| (label("stream", &stream.name), of(stream)))
    };
    let unread = streams.iter().filter_map(|s| Some((label("stream", &s.name), s.unread? as f64)));
    scrape.gauges(&format!("etg_stream_unread_{unit}"), "What is not yet read", unread);
    let lag = each(|stream| stream.lag_seconds);
    scrape.gauges("etg_stream_lag_seconds", "Upper bound on the age of unread data", lag);
    let silence = each(|stream| stream.silent_seconds);
    scrape.gauges("etg_stream_silent_seconds", "Time since the stream last grew", silence);
    let ahead = each(|stream| stream.ahead_of_slowest as f64);
    scrape.gauges("etg_stream_ahead_positions", "How far it is read beyond the slowest", ahead);
    scrape.counters("etg_spans", "Spans read", each(|stream| stream.spans as f64));
    scrape.counters("etg_error_spans", "Error spans read", each(|stream| stream.errors as f64));
    let malformed = each(|stream| stream.malformed as f64);
    scrape.counters("etg_malformed", "Malformed lines or records", malformed);
}
