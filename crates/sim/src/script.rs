//! Scenarios that are written by hand.
//!
//! Unlike a seed, a script means the same thing however the engine and the generators change, so it can
//! guard one mechanism for good. All times are in seconds from the start of the cluster.

mod deployment;

use std::collections::BTreeMap;
use std::ops::{Bound, Range, RangeBounds};
use std::time::Duration;

use etg_core::{Bounds, Distance};
use etg_source::ReaderLimits;
use etg_span::Format;
use fastrand::Rng;

use crate::checkers::check;
use crate::fault::{Episode, Fault, Trap};
use crate::record::Record;
use crate::runtime::run;
use crate::scenario::{Layout, Limits, Scenario};
use crate::world::{
    Arrival, Batching, FailingTrace, Habit, Outage, Reconfiguration, SdkSpan, SdkTraffic, Span,
    Stream, Timing, Transaction, World,
};

/// [`Script::traffic`] adds one line to each stream so often.
const TRAFFIC_INTERVAL: Duration = Duration::from_millis(40);
/// By default the streams end this long after the last span or fault, as an end proves every trace whole.
const LAST_SILENCE: Duration = Duration::from_secs(20);

/// One span of a scripted trace.
#[derive(Clone, Copy, Debug)]
pub struct ScriptedSpan {
    stream: usize,
    is_error: bool,
    due: Duration,
    entered: Duration,
}

/// A span that enters `stream` at the time `at`.
pub fn span(stream: usize, at: f64) -> ScriptedSpan {
    ScriptedSpan { stream, is_error: false, due: seconds(at), entered: seconds(at) }
}

/// An error span that enters `stream` at the time `at`.
pub fn error(stream: usize, at: f64) -> ScriptedSpan {
    ScriptedSpan { is_error: true, ..span(stream, at) }
}

impl ScriptedSpan {
    /// An outage made the first attempt to write it fail, and it enters only at the time `at`.
    pub fn retried_at(self, at: f64) -> Self {
        Self { entered: seconds(at), ..self }
    }
}

impl SdkSpan {
    /// It enters `stream` at the time `at`. Each further call adds a copy, and must give no earlier time.
    pub fn enters(mut self, stream: usize, at: f64) -> Self {
        self.arrivals.push(Arrival { stream, at: seconds(at) });
        self
    }

    /// Its host's clock shows the time `at` when it ends.
    pub fn ended_at(mut self, at: f64) -> Self {
        self.set_end((at * 1000.0).round() as i64);
        self
    }

    /// Its parent is the span at this place in its trace.
    pub fn child_of(self, parent: usize) -> Self {
        Self { parent: Some(parent), ..self }
    }

    /// It links to the span at this place in the trace that was added at this place.
    pub fn linked_to(self, trace: usize, span: usize) -> Self {
        Self { link: Some((trace, span)), ..self }
    }

    /// It is an error.
    pub fn failed(self) -> Self {
        Self { is_error: true, ..self }
    }

    /// It is a call that has failed with the status 503.
    pub fn unavailable(self) -> Self {
        Self { is_unavailable: true, ..self.failed() }
    }

    /// It runs in the service of this `team`, which is a tenant.
    pub fn of_team(self, team: u8) -> Self {
        Self { tenant: Some(team), ..self }
    }

    /// Its peer or queue is named as silent in the store's settings.
    pub fn to_silent_peer(self) -> Self {
        Self { has_silent_peer: true, ..self }
    }

    /// It is an entry span of the one endpoint that traces share.
    pub fn of_shared_endpoint(self) -> Self {
        Self { has_shared_endpoint: true, ..self }
    }

    /// It is a call to a proxy that sends no span, or the server span behind that.
    pub fn proxied(self) -> Self {
        Self { is_proxied: true, ..self }
    }

    /// It is a consumer of this group.
    pub fn in_group(self, group: u8) -> Self {
        Self { group, ..self }
    }

    /// It shares its name with all spans that have this `habit`.
    pub fn with_habit(self, habit: Habit) -> Self {
        Self { habit: Some(habit), ..self }
    }

    /// It lasts so long.
    pub fn lasts(self, duration: f64) -> Self {
        Self { duration: seconds(duration), ..self }
    }

    /// It is so many bytes larger.
    pub fn padded(self, padding_bytes: usize) -> Self {
        Self { padding_bytes, ..self }
    }
}

/// A duration of so many seconds, in whole milliseconds.
pub fn seconds(seconds: f64) -> Duration {
    Duration::from_millis((seconds * 1000.0).round() as u64)
}

/// Builds a [`Scenario`]. It starts with three collectors, three assemblers and a reach of five lines.
///
/// ```
/// use etg_sim::{Fault, Host, Script};
///
/// let record = Script::files(2)
///     .traffic(0.0..6.0)
///     .fault(2.0.., Fault::Crash(Host::Assembler(0)))
///     .waits_at_most(3.0)
///     .check();
/// assert_eq!(record.leaders.len(), 2);
/// ```
#[derive(Clone, Debug)]
pub struct Script {
    is_topic: bool,
    format: Format,
    bounds: Bounds,
    layout: Layout,
    /// Each with its ID.
    traces: Vec<(String, Vec<ScriptedSpan>)>,
    /// If set, it takes the place of `traces`.
    sdk_traffic: Option<SdkTraffic>,
    one_trace_fails_in: usize,
    added_at: Vec<Duration>,
    ends_at: Option<Duration>,
    outages: Vec<Outage>,
    outages_are_stalls: bool,
    transactions: Vec<(usize, Transaction)>,
    episodes: Vec<Episode>,
    trap: Option<Trap>,
    deletes_released_records: bool,
    limits: Limits,
}

/// The streams and the nodes.
impl Script {
    /// So many files.
    pub fn files(streams: usize) -> Self {
        Self {
            is_topic: false,
            format: Format::Lines,
            bounds: Bounds::lines(5),
            layout: Layout::new(streams, 3, 3),
            traces: Vec::new(),
            sdk_traffic: None,
            one_trace_fails_in: 4,
            added_at: vec![Duration::ZERO; streams],
            ends_at: None,
            outages: Vec::new(),
            outages_are_stalls: false,
            transactions: Vec::new(),
            episodes: Vec::new(),
            trap: None,
            deletes_released_records: false,
            limits: Limits::default(),
        }
    }

    /// A Kafka topic with so many partitions.
    pub fn topic(partitions: usize) -> Self {
        Self { is_topic: true, ..Self::files(partitions) }
    }

    /// The streams have this format instead of lines.
    pub fn format(self, format: Format) -> Self {
        Self { format, ..self }
    }

    /// Any reach and lookback.
    pub fn bounds(self, bounds: Bounds) -> Self {
        Self { bounds, ..self }
    }

    /// A reach in time alone.
    pub fn reach_seconds(mut self, reach: f64) -> Self {
        self.bounds.reach = Distance::millis(seconds(reach).as_millis() as u64);
        self
    }

    /// A lookback in time.
    pub fn lookback_seconds(mut self, lookback: f64) -> Self {
        self.bounds.lookback = Some(Distance::millis(seconds(lookback).as_millis() as u64));
        self
    }

    /// The store holds OTLP traces for up to this long. Add them with [`Self::sdk_trace`].
    pub fn hold_seconds(mut self, hold: f64) -> Self {
        self.sdk_traffic.get_or_insert_default().hold = seconds(hold);
        self.format(Format::OtlpProto)
    }

    /// An operator requests this reach, lookback and hold for a store that holds traces.
    pub fn reconfigured_at(mut self, at: f64, reach: f64, lookback: f64, hold: f64) -> Self {
        let bounds = Self::files(0).reach_seconds(reach).lookback_seconds(lookback).bounds;
        let change = Reconfiguration { at: seconds(at), bounds, hold: seconds(hold) };
        self.sdk_traffic.get_or_insert_default().changes.push(change);
        self
    }

    /// Each [change of the settings](Self::reconfigured_at) also asks for these `policies`. After several calls, each
    /// change takes those of one call, and all further ones those of the last.
    pub fn later_policies(self, policies: Option<String>) -> Self {
        self.layout(|it| {
            it.interim_analyses.extend(it.later_analysis.take());
            it.later_analysis = Some(etg_core::Analysis { policies, ..it.analysis.clone() })
        })
    }

    /// Somebody runs `etg keep` for the traces that were added at these places. Give the requests in the order of time.
    pub fn keep(mut self, at: f64, traces: impl IntoIterator<Item = usize>) -> Self {
        self.layout.keeps.push((seconds(at), traces.into_iter().collect()));
        self
    }

    /// So many nodes of each role.
    pub fn nodes(self, collectors: usize, assemblers: usize) -> Self {
        self.layout(|layout| {
            layout.collectors.resize(collectors, layout.collectors[0]);
            layout.assemblers.resize(assemblers, layout.assemblers[0]);
        })
    }

    /// Collectors that can keep the indexes and the bytes of only a few hundred spans.
    pub fn small_collectors(self) -> Self {
        self.layout(|layout| {
            layout.pace.block_bytes = 4 << 10;
            for limits in &mut layout.collectors {
                limits.index_bytes = 8 << 10;
                limits.reading = ReaderLimits { readers: 1, cached_bytes: 16 << 10, open_bytes: 0 };
            }
        })
    }

    /// Changes any of the nodes' limits.
    pub fn layout(mut self, change: impl FnOnce(&mut Layout)) -> Self {
        change(&mut self.layout);
        self
    }
}

/// What the producers do.
impl Script {
    /// One trace.
    pub fn trace(self, spans: &[ScriptedSpan]) -> Self {
        let id = format!("{:x}", self.traces.len());
        self.trace_with_id(id, spans)
    }

    /// One trace, whose ID matters.
    pub fn trace_with_id(mut self, id: String, spans: &[ScriptedSpan]) -> Self {
        self.traces.push((id, spans.to_vec()));
        self
    }

    /// One trace with the structure that SDKs give it.
    pub fn sdk_trace(mut self, spans: &[SdkSpan]) -> Self {
        self.sdk_traffic.get_or_insert_default().traces.push(spans.to_vec());
        self
    }

    /// Each span that was added so far ends as it first enters, unless [it says](SdkSpan::ended_at) otherwise. Its
    /// host's clock is `ahead` by so much. Without this, the hosts' clocks show 1970, so every span looks late.
    pub fn clocks_ahead_by(mut self, ahead: f64) -> Self {
        let spans = self.sdk_traffic.iter_mut().flat_map(|it| it.traces.iter_mut().flatten());
        for span in spans.filter(|span| !span.has_clock()) {
            *span = span.clone().ended_at(span.entered().unwrap_or_default().as_secs_f64() + ahead);
        }
        self
    }

    /// The same with clocks that are right.
    pub fn true_clocks(self) -> Self {
        self.clocks_ahead_by(0.0)
    }

    /// A record that cannot be decoded enters `stream` among the traces from SDKs.
    pub fn garbage(mut self, stream: usize, at: f64) -> Self {
        self.sdk_traffic.get_or_insert_default().garbage.push(Arrival { stream, at: seconds(at) });
        self
    }

    /// A span of the trace that was added last enters `stream`. Only its trace ID can be decoded.
    pub fn undecodable_span(mut self, stream: usize, at: f64) -> Self {
        let traffic = self.sdk_traffic.as_mut().expect("a trace was added");
        traffic.undecodable.push((traffic.traces.len() - 1, Arrival { stream, at: seconds(at) }));
        self
    }

    /// Sets the share of failing traces in the traffic and the backlog that are added from now on.
    pub fn one_trace_fails_in(self, one_trace_fails_in: usize) -> Self {
        Self { one_trace_fails_in, ..self }
    }

    /// Steady traffic of 25 lines a second in each stream. Each trace has two neighbouring lines of
    /// each stream.
    pub fn traffic(self, during: Range<f64>) -> Self {
        let ticks = (0..).map(|tick| seconds(during.start) + TRAFFIC_INTERVAL * 2 * tick);
        let starts = ticks.take_while(|&start| start < seconds(during.end));
        starts.fold(self, |script, start| script.usual_trace([start, start + TRAFFIC_INTERVAL]))
    }

    /// One failing trace of a single span every second, in the first stream.
    pub fn trickle(self, during: Range<f64>) -> Self {
        let times = (0..).map(|second| during.start + f64::from(second));
        times
            .take_while(|&at| at < during.end)
            .fold(self, |script, at| script.trace(&[error(0, at)]))
    }

    /// Each stream holds so many lines when the cluster starts.
    pub fn backlog(self, lines: usize) -> Self {
        (0..lines / 2).fold(self, |script, _| script.usual_trace([Duration::ZERO; 2]))
    }

    fn usual_trace(self, times: [Duration; 2]) -> Self {
        let streams = 0..self.layout.streams;
        let spans = times
            .into_iter()
            .flat_map(|at| streams.clone().map(move |stream| span(stream, at.as_secs_f64())));
        let (mut spans, number) = (Vec::from_iter(spans), self.traces.len());
        let failing = number / self.one_trace_fails_in % spans.len();
        spans[failing].is_error = number.is_multiple_of(self.one_trace_fails_in);
        self.trace(&spans)
    }

    /// The topic gets one more partition.
    pub fn partition_added_at(mut self, at: f64) -> Self {
        self.added_at.push(seconds(at));
        self
    }

    /// A transaction on `partition` is open for this time, and then commits.
    pub fn transaction(mut self, partition: usize, during: Range<f64>) -> Self {
        let during = seconds(during.start)..seconds(during.end);
        self.transactions.push((partition, Transaction { during, is_aborted: false }));
        self
    }

    /// All streams end at this time, or with their last span.
    pub fn ends_at(self, at: f64) -> Self {
        Self { ends_at: Some(seconds(at)), ..self }
    }
}

/// What goes wrong.
impl Script {
    /// `fault` is in force for this time, which may have no end.
    pub fn fault(mut self, during: impl RangeBounds<f64>, fault: Fault) -> Self {
        let time = |bound: Bound<&f64>| match bound {
            Bound::Included(&at) | Bound::Excluded(&at) => Some(seconds(at)),
            Bound::Unbounded => None,
        };
        let at = time(during.start_bound()).unwrap_or_default();
        self.episodes.push(Episode {
            fault,
            at,
            lasts: time(during.end_bound()).map(|end| end - at),
        });
        self
    }

    /// A fault starts at an exact moment.
    pub fn trap(self, trap: Trap) -> Self {
        Self { trap: Some(trap), ..self }
    }

    /// `stream` can be neither read nor written for this time. This needs a reach in time.
    pub fn outage(mut self, stream: usize, during: Range<f64>) -> Self {
        self.outages.push(Outage { stream, during: seconds(during.start)..seconds(during.end) });
        self
    }

    /// In the topic's outages the leaders answer and can be read, and it is replication that stalls.
    pub fn outages_are_stalls(self) -> Self {
        Self { outages_are_stalls: true, ..self }
    }

    /// Kafka deletes records as soon as a leader has released them.
    pub fn deletes_released_records(self) -> Self {
        Self { deletes_released_records: true, ..self }
    }
}

/// What must hold, beyond what always must.
impl Script {
    /// See [`Limits::wait_max`].
    pub fn waits_at_most(mut self, wait: f64) -> Self {
        self.limits.wait_max = Some(seconds(wait));
        self
    }

    /// See [`Limits::wait_after_proof_max`].
    pub fn waits_after_proof_at_most(mut self, wait: f64) -> Self {
        self.limits.wait_after_proof_max = Some(seconds(wait));
        self
    }

    /// See [`Limits::passes_max`].
    pub fn reads_at_most(mut self, passes: f64) -> Self {
        self.limits.passes_max = Some(passes);
        self
    }

    /// See [`Limits::blames_no_node`].
    pub fn blames_no_node(mut self) -> Self {
        self.limits.blames_no_node = true;
        self
    }

    /// Plays the script, and returns the record. With `ETG_SIM_LOG` set, it prints the nodes' logs and messages.
    ///
    /// # Panics
    ///
    /// If the run breaks any promise.
    #[track_caller]
    pub fn check(&self) -> Record {
        if std::env::var_os("ETG_SIM_LOG").is_some() {
            crate::show_logs(tracing::Level::DEBUG);
        }
        let scenario = self.scenario();
        let record = run(&scenario);
        if let Err(violation) = check(&scenario, &record) {
            panic!("the script breaks {violation}, with {:?}", self.trap);
        }
        record
    }

    /// The scenario that the script describes.
    pub fn scenario(&self) -> Scenario {
        let Self { episodes, trap, deletes_released_records, limits, .. } = self.clone();
        let (world, layout) = (self.world(), self.layout.clone());
        Scenario { seed: 0, world, layout, episodes, trap, deletes_released_records, limits }
    }

    fn world(&self) -> World {
        self.sdk_traffic
            .as_ref()
            .map_or_else(|| self.plain_world(), |it| self.sdk_world(&it.clone().with_resources()))
    }

    fn sdk_world(&self, traffic: &SdkTraffic) -> World {
        assert!(self.traces.is_empty(), "a store that holds traces takes only those from SDKs");
        let arrivals = traffic.traces.iter().flatten().flat_map(|span| &span.arrivals);
        let last_event =
            arrivals.map(|it| it.at).chain(self.fault_ends()).max().unwrap_or_default();
        let ends_at = self.ends_at.unwrap_or(last_event + traffic.hold + LAST_SILENCE);
        // A sender's queue ends with its last request.
        let ends_at = if traffic.senders.is_empty() { ends_at } else { Duration::ZERO };
        let (added_at, outages, rng) =
            (self.added_at.clone(), self.outages.clone(), &mut Rng::with_seed(0));
        let mut streams = traffic.streams(rng, self.format, &vec![ends_at; added_at.len()]);
        for (number, stream) in streams.iter_mut().enumerate() {
            self.make_partition_if_topic(rng, number, stream);
        }
        World {
            bounds: self.bounds,
            format: self.format,
            streams,
            traces: BTreeMap::new(),
            timing: Some(Timing { added_at, outages, traces: Vec::new() }),
            sdk_traffic: Some(traffic.clone()),
        }
    }

    fn fault_ends(&self) -> impl Iterator<Item = Duration> {
        self.episodes.iter().map(|it| it.at + it.lasts.unwrap_or_default())
    }

    fn plain_world(&self) -> World {
        let spans = self.traces.iter().enumerate().flat_map(|(trace, (_, spans))| {
            spans.iter().enumerate().map(move |(number, span)| (trace, number, span))
        });
        let mut spans = Vec::from_iter(spans);
        spans.sort_by_key(|(.., span)| span.entered);
        let mut records = vec![Vec::new(); self.added_at.len()];
        let mut placed = vec![BTreeMap::new(); self.traces.len()];
        for &(trace, number, &ScriptedSpan { stream, is_error, due, entered }) in &spans {
            let (id, position) = (&self.traces[trace].0, records[stream].len() as u64);
            let line = format!("{id}|{number}|s|p|1|a|b|h|error={}", u8::from(is_error));
            records[stream].push((entered, vec![line.clone()]));
            placed[trace].insert(number, Span { line, is_error, position, due, entered });
        }
        let traces = self.traces.iter().zip(placed).map(|((id, _), spans)| FailingTrace {
            id: id.clone(),
            spans: spans.into_values().collect(),
        });
        let traces = Vec::from_iter(traces.filter(|trace| trace.errors().next().is_some()));

        let last_event = spans.iter().map(|(.., span)| span.entered).chain(self.fault_ends()).max();
        let is_timed = self.bounds.lines_alone().is_none() || self.bounds.lookback.is_some();
        let keeps_reach =
            |trace: &FailingTrace| trace.keeps(self.bounds.reach, |span| span.entered);
        assert!(is_timed || traces.iter().all(keeps_reach), "the script breaks the reach in lines");
        let ends_at = match is_timed {
            true => self.ends_at.unwrap_or(last_event.unwrap_or_default() + LAST_SILENCE),
            false => self.ends_at.unwrap_or_default(),
        };
        let streams = records.into_iter().enumerate().map(|(n, it)| self.stream(n, it, ends_at));
        let extent = |trace: &FailingTrace| {
            let lowest = trace.spans.iter().map(|span| span.position).min().unwrap_or(0);
            (trace.id.clone().into_bytes(), (lowest, lowest + trace.lines()))
        };
        let (added_at, outages) = (self.added_at.clone(), self.outages.clone());
        World {
            bounds: self.bounds,
            format: self.format,
            streams: streams.collect(),
            traces: traces.iter().map(extent).collect(),
            timing: is_timed.then_some(Timing { added_at, outages, traces }),
            sdk_traffic: None,
        }
    }

    fn stream(
        &self,
        number: usize,
        records: Vec<(Duration, Vec<String>)>,
        ends_at: Duration,
    ) -> Stream {
        // This only decides where writes and batches end.
        let rng = &mut Rng::with_seed(0);
        let mut stream = Stream::scheduled(rng, self.format, records, ends_at);
        self.make_partition_if_topic(rng, number, &mut stream);
        stream
    }

    fn make_partition_if_topic(&self, rng: &mut Rng, number: usize, stream: &mut Stream) {
        if self.is_topic {
            let batching = Batching {
                lines_per_record_max: 1,
                records_per_batch_max: 8,
                offset_gap_percent: 0,
                start_offset: 0,
            };
            let transactions = self.transactions.iter().filter(|it| it.0 == number);
            stream.make_partition(rng, batching, transactions.map(|it| it.1.clone()).collect());
            stream.partition.iter_mut().for_each(|it| it.stalls = self.outages_are_stalls);
        }
    }
}
