//! The snapshot. Its JSON is what `etg status --json` prints, so fields are added but not changed.

use std::collections::BTreeMap;

use etg_core::{Doubt, OutputCounts};
use etg_store::{Manifest, ReaderHealth, ReaderKind};
use etg_stream::{Offset, Position};
use serde::{Deserialize, Serialize};

/// A cluster at one moment. No text in it has a control character, but it is not escaped for HTML.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// When it was taken, as Unix time.
    pub time_millis: u64,
    /// What is holding output up, if anything is.
    pub verdict: Verdict,
    /// A sentence for each fault that delays nothing now, and for what has lost spans or may do so.
    #[serde(default)]
    pub warnings: Vec<String>,
    /// An upper bound on the age of the oldest error span that is not yet output, whether or not it
    /// has been read. Unknown if no cluster has run yet.
    pub oldest_error_seconds: Option<f64>,
    /// The totals since the store was created.
    pub counts: Counts,
    /// What each error rule and each sampling policy has matched.
    #[serde(default)]
    pub matches: crate::matches::Matches,
    /// The store's reach, in words.
    pub reach: String,
    /// What [`StreamStatus::unread`] counts: `bytes`, or `offsets` of a topic.
    pub unread_unit: String,
    /// In the store's order.
    pub streams: Vec<StreamStatus>,
    /// Assemblers first. Empty when no cluster is running.
    pub nodes: Vec<NodeStatus>,
    /// The receivers, as far as a leader knows them.
    #[serde(default)]
    pub receivers: Vec<ReceiverStatus>,
    /// The exporters and the indexes of the page, likewise.
    #[serde(default)]
    pub readers: Vec<ReaderStatus>,
    /// One for each second of the last five minutes, oldest first.
    pub history: Vec<Sample>,
}

/// For how long none of the `streams` has grown. It is `None` unless a new error trace would be output in this `condition`.
pub fn idle_time(condition: Condition, streams: &[StreamStatus]) -> Option<std::time::Duration> {
    use Condition::{Flowing, ReaderBehind, ReaderFailing};
    let silences = streams.iter().map(|it| it.silent_seconds - it.lag_seconds);
    let silence = std::time::Duration::try_from_secs_f64(silences.fold(f64::MAX, f64::min));
    matches!(condition, Flowing | ReaderBehind | ReaderFailing).then(|| silence.unwrap_or_default())
}

/// How things stand, for a program and for a person.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    /// The kind of case.
    pub condition: Condition,
    /// One sentence, which names the stream or node if one is to blame.
    pub sentence: String,
}

/// What output is waiting for.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    strum::IntoStaticStr,
    strum::VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Condition {
    /// Nothing: traces come out as soon as they are known to be whole.
    Flowing,
    /// Nothing: the streams have ended, and all is output.
    Done,
    /// The streams have more than was read so far.
    Backlog,
    /// A stream has stopped growing, and the reach is in lines.
    SilentStream,
    /// A stream grows, but is short of the others or of the reach in lines.
    LaggingStream,
    /// A producer's open transaction hides a stream's newer records.
    OpenTransaction,
    /// No collector answers for some stream.
    NoCollector,
    /// Collectors answer, but cannot read from the Kafka brokers or the files.
    SourceUnavailable,
    /// Practically nothing that was read is a span, so the input format is probably wrong.
    MalformedInput,
    /// The oldest error has waited much longer than the reach, and no other condition explains it.
    Overdue,
    /// A window has its plan, but not yet its parts.
    Assembling,
    /// The store is unreachable, full or not answering.
    StoreUnavailable,
    /// No receiver is accepting spans.
    NoReceiver,
    /// Some receiver refuses requests, or has just fallen silent.
    ReceiverFailing,
    /// A receiver's fault is over, and traces wait for its senders to retry.
    ReceiverOutage,
    /// The streams were slow, out of reach or not watched, and traces wait for their producers to retry.
    SourceOutage,
    /// An exporter or an index is some seconds behind the store.
    ReaderBehind,
    /// An exporter or an index reports an error, or has stopped reporting. Or `etg cat` has met damage.
    ReaderFailing,
    /// Nodes are running, but none is planning.
    NoPlanner,
    /// The cluster has stopped for something that an operator must put right.
    Halted,
    /// No node answers.
    #[default]
    Stopped,
}

impl Condition {
    /// Whether nothing is holding output up.
    pub fn is_well(self) -> bool {
        matches!(self, Self::Flowing | Self::Done)
    }

    /// Whether traces are delayed though the cluster is at work on them, or ready to be.
    pub fn is_delay(self) -> bool {
        use Condition::*;
        matches!(
            self,
            Backlog
                | SilentStream
                | LaggingStream
                | OpenTransaction
                | Assembling
                | Overdue
                | ReceiverOutage
                | SourceOutage
                | ReaderBehind
        )
    }

    pub(crate) fn because(self, sentence: impl Into<String>) -> Verdict {
        Verdict { condition: self, sentence: sentence.into() }
    }
}

/// Totals since the store was made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Counts {
    /// Spans read.
    pub spans: u64,
    /// Error spans among them.
    pub errors: u64,
    /// Lines or records that are no span.
    pub malformed: u64,
    /// Traces output, also those that retention has deleted since.
    pub traces: u64,
    /// Those among them that are possibly incomplete.
    pub possibly_incomplete: u64,
    /// The possibly incomplete traces, by mark. One trace may have several.
    pub reasons: Reasons,
    /// Those of the others that have no span from a caller or a peer that was not awaited.
    #[serde(default)]
    pub open_ended: u64,
    /// Traces that are held now because they are still arriving. This is not a total.
    pub arriving: u64,
    /// How long ago the first error of the oldest of those entered. [`ClusterStatus::oldest_error_seconds`] leaves held traces out.
    pub held_millis: u64,
    /// Spans that came after their trace was output.
    pub late_spans: u64,
    /// Traces without an error that a sampling policy has kept. No count above includes them.
    pub sampled_traces: u64,
    /// About how many more the policies would have kept if the assemblers had had the capacity.
    pub shed_traces: u64,
    /// Error traces that are in the store, but not exported because of a `drop` policy.
    #[serde(default)]
    pub dropped_traces: u64,
    /// Error traces that are in the store, but not exported because of the limit on exports.
    #[serde(default)]
    pub traces_over_limit: u64,
    /// Sampled traces that are not exported because of that limit.
    #[serde(default)]
    pub sampled_over_limit: u64,
    /// Windows with a plan.
    pub windows: u64,
    /// Those that are not yet output.
    pub windows_open: u64,
}

impl Counts {
    /// The traces that were output with neither a mark nor an open end.
    pub fn complete(&self) -> u64 {
        self.traces.saturating_sub(self.possibly_incomplete).saturating_sub(self.open_ended)
    }

    pub(crate) fn new(
        streams: &[StreamStatus],
        output: OutputCounts,
        arriving: u64,
        windows: u64,
        windows_open: u64,
    ) -> Self {
        let sum =
            |of: fn(&StreamStatus) -> u64| streams.iter().map(of).fold(0, u64::saturating_add);
        let (spans, errors) = (sum(|stream| stream.spans), sum(|stream| stream.errors));
        let OutputCounts { traces, possibly_incomplete, by_doubt, open_ended, late_spans, .. } =
            output;
        Self {
            spans,
            errors,
            malformed: sum(|stream| stream.malformed),
            traces,
            possibly_incomplete,
            reasons: Reasons(by_doubt),
            open_ended,
            arriving,
            held_millis: 0,
            late_spans,
            sampled_traces: output.sampled_traces,
            shed_traces: output.shed_traces,
            dropped_traces: output.dropped_traces,
            traces_over_limit: output.traces_over_limit,
            sampled_over_limit: output.sampled_over_limit,
            windows,
            windows_open,
        }
    }
}

/// The number of traces for each reason in [`Doubt::ALL`]. In JSON it is an object by their names.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "BTreeMap<String, u64>", into = "BTreeMap<String, u64>")]
pub struct Reasons(pub [u64; Doubt::ALL.len()]);

impl Reasons {
    /// Each reason with its number of traces.
    pub fn iter(self) -> impl Iterator<Item = (Doubt, u64)> {
        Doubt::ALL.into_iter().zip(self.0)
    }
}

impl From<BTreeMap<String, u64>> for Reasons {
    fn from(by_name: BTreeMap<String, u64>) -> Self {
        Self(Doubt::ALL.map(|doubt| by_name.get(doubt.name()).copied().unwrap_or(0)))
    }
}

impl From<Reasons> for BTreeMap<String, u64> {
    fn from(reasons: Reasons) -> Self {
        reasons.iter().map(|(doubt, traces)| (doubt.name().into(), traces)).collect()
    }
}

/// One stream.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StreamStatus {
    /// Its file, or its topic and partition.
    pub name: String,
    /// What it is doing.
    pub state: StreamState,
    /// How far it was read.
    pub position: u64,
    /// Every error span before this position is output.
    pub output_position: u64,
    /// How many positions it was read beyond the slowest stream that has not ended.
    pub ahead_of_slowest: u64,
    /// What was read of it, in [`ClusterStatus::unread_unit`].
    pub read: u64,
    /// How much it has beyond that, if known.
    pub unread: Option<u64>,
    /// An upper bound on the age of its oldest unread data.
    pub lag_seconds: f64,
    /// The time since it last grew.
    pub silent_seconds: f64,
    /// The spans read from it.
    pub spans: u64,
    /// The error spans among them.
    pub errors: u64,
    /// The lines or records that are no span.
    pub malformed: u64,
}

impl StreamStatus {
    /// A stream in an unknown state that holds `totals` up to the offset `read`.
    pub(crate) fn new(
        name: String,
        totals: etg_core::Counts,
        read: Offset,
        output: Position,
    ) -> Self {
        let etg_core::Counts { positions: position, errors, malformed, .. } = totals;
        let spans = totals.spans.saturating_sub(totals.empty_lines);
        let output_position = output.0;
        Self { name, position, output_position, read, spans, errors, malformed, ..Self::default() }
    }
}

/// The stream that the others wait for, if the reach is in lines.
pub(crate) fn slowest(streams: &[StreamStatus]) -> Option<&StreamStatus> {
    let growing = streams.iter().filter(|stream| stream.state != StreamState::Ended);
    growing.min_by_key(|stream| stream.position)
}

/// Collects `streams`, and sets how far each is ahead of the slowest.
pub(crate) fn set_leads(streams: impl Iterator<Item = StreamStatus>) -> Vec<StreamStatus> {
    let mut streams: Vec<_> = streams.collect();
    let slowest = slowest(&streams).map_or(u64::MAX, |stream| stream.position);
    for stream in &mut streams {
        stream.ahead_of_slowest = stream.position.saturating_sub(slowest);
    }
    streams
}

/// The value of [`ClusterStatus::unread_unit`] for a store.
pub(crate) fn unread_unit(manifest: &Manifest) -> &'static str {
    if manifest.has_record_offsets() { "offsets" } else { "bytes" }
}

/// What a stream is doing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StreamState {
    /// It grows, and is read as it does.
    Live,
    /// It was read to its present end, and has not grown for a while.
    Silent,
    /// It has more than was read.
    Behind,
    /// An open transaction hides its newer records.
    HeldBack,
    /// No collector answers for it, or none can reach its file or partition.
    Unreadable,
    /// It was read to its end.
    Ended,
    /// No leader is running that could tell.
    #[default]
    Unknown,
}

/// One node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// What it is.
    pub role: Role,
    /// Its place among those of its role.
    pub id: usize,
    /// Where the assemblers call it.
    pub address: String,
    /// What it is doing.
    pub state: NodeState,
    /// Why it is excluded or unreachable, if it is. In the second case, its usage is all 0.
    pub problem: Option<String>,
    /// What it has used.
    #[serde(flatten)]
    pub usage: Usage,
}

/// The resources that a node has used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Usage {
    /// Its resident memory now.
    pub memory_bytes: u64,
    /// Its peak resident memory.
    pub memory_peak_bytes: u64,
    /// Its memory budget.
    pub memory_budget_bytes: u64,
    /// The processor time that it has used.
    pub cpu_seconds: f64,
    /// The time since it was started.
    pub uptime_seconds: f64,
}

/// What a node is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
#[allow(missing_docs)]
pub enum Role {
    Collector,
    Assembler,
    Receiver,
}

impl Role {
    /// As in JSON.
    pub fn name(self) -> &'static str {
        self.into()
    }
}

/// What a node is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    /// The leader: the assembler that plans, besides writing parts.
    Planning,
    /// An assembler that writes parts, and may take over if the leader fails.
    StandingBy,
    /// A collector that answers calls.
    Serving,
    /// It answers, but the planner has found it slow or silent and asks others first.
    Avoided,
    /// It is far more starved or unreliable than the others, so they do its work.
    Excluded,
    /// It answers, but cannot reach the streams although others can.
    CutOff,
    /// It is handing over its work and will exit.
    Leaving,
    /// It does not answer.
    Unreachable,
}

/// One second of the history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sample {
    /// The end of the second, as Unix time.
    pub time_millis: u64,
    /// The greatest age that the oldest error had during the second.
    pub oldest_error_seconds: f64,
    /// The age of the oldest held trace at the end of the second, from its first error.
    #[serde(default)]
    pub held_seconds: f64,
    /// The rate at which spans were read.
    pub spans_per_second: f64,
    /// The rate at which traces were output.
    pub traces_per_second: f64,
}

impl Sample {
    /// The age of the oldest error that was not output, whether or not its trace was held.
    pub fn longest_wait_seconds(&self) -> f64 {
        self.oldest_error_seconds.max(self.held_seconds)
    }
}

/// One receiver, as its reports in the log of requests show it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReceiverStatus {
    /// Its `--id`, or its place in the order of their starts if several receivers have one ID, as under `etg up --advertise`.
    pub id: u32,
    /// Where it serves its metrics. It is known only with a log in a bucket.
    #[serde(default)]
    pub address: Option<std::net::SocketAddr>,
    /// What it is doing.
    pub state: ReceiverState,
    /// For how long it has made no report, if it is absent.
    pub absent_seconds: Option<f64>,
    /// How many requests it has told their senders to retry since it started.
    pub refused_requests: u64,
    /// For how long it has stalled or refused since it started.
    pub fault_seconds: f64,
    /// The time from its start to its last report.
    pub uptime_seconds: f64,
    /// Whether it names no port at which collectors can call it. With a log in a folder, none does.
    #[serde(default)]
    pub is_uncallable: bool,
}

/// What a receiver is doing.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    strum::IntoStaticStr,
    strum::VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum ReceiverState {
    /// It takes requests.
    Accepting,
    /// It refuses requests because the log has reached its limit, or fills its disk.
    LogFull,
    /// It refuses requests because it cannot write to the log.
    LogUnavailable,
    /// Requests reach it, but its senders get nothing back.
    RepliesLost,
    /// It makes no reports: it is dead, paused, or cut off from the log.
    Absent,
    /// The leader cannot read the reports at present.
    Unknown,
    /// It has drained and stopped.
    Stopped,
}

/// An exporter, or the index of one `etg query`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReaderStatus {
    /// Such as `otlp-jaeger-4317`.
    pub name: String,
    /// What it is for.
    pub kind: ReaderKind,
    /// What it is doing.
    pub state: ReaderState,
    /// What it last reported. The time since then is added to its lag if it is absent.
    #[serde(flatten)]
    pub health: ReaderHealth,
}

/// What a reader is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReaderState {
    /// It deals with traces as they are output.
    Current,
    /// It gets on, but has not been up to date for some seconds.
    Behind,
    /// It reports an error.
    Failing,
    /// It has stopped reporting.
    Absent,
}
