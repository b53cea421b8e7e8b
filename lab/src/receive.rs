//! `etg-lab receive`: what a span costs when it is sent straight to the receivers of `etg up`.
//!
//! The traffic goes over HTTP in gzip, in requests of up to about 400 spans. It is not kept: the check
//! generates it a second time, and compares the span IDs of each failing trace with the output.

use std::collections::{BTreeMap, HashMap};
use std::io::Write;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use etg_harness::{Cluster, Etg, Network, Node, RECEIVER, S3, Samples};
use etg_harness::{interrupt, run as output_of, sample, wait_until};
use etg_traffic::{Encoding, Feed, Rounds, Settings, Streams};
use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceRequest;
use opentelemetry_proto::tonic::common::v1::any_value::Value;
use opentelemetry_proto::tonic::trace::v1::Span;
use opentelemetry_proto::tonic::trace::v1::status::StatusCode;
use prost::Message;
use rayon::prelude::*;

/// Longer than the default hold.
const PATIENCE: Duration = Duration::from_secs(120);
/// Longer than the default reach, so that the last traces have been assembled by then.
const DRAIN_TIME: Duration = Duration::from_secs(8);

/// Send the sale to etg's own receivers, check the output, and report the CPU time of all nodes
#[derive(clap::Args)]
pub struct Args {
    /// Spans a second
    #[arg(long, default_value_t = 500_000, value_name = "N")]
    rate: u64,
    /// The length of the traffic. The log takes about 100 bytes of scratch space for each span
    #[arg(long, default_value_t = 30, value_name = "N")]
    seconds: u64,
    /// How many receivers share the traffic
    #[arg(long, default_value_t = 2, value_name = "N")]
    receivers: usize,
    /// How many senders there are, each with one request in flight
    #[arg(long, default_value_t = 64, value_name = "N")]
    senders: usize,
    /// Keep the store and the log on a local S3 server, whose CPU time is not counted
    #[arg(long)]
    bucket: bool,
    /// More flags for `etg up`, such as --collectors 4
    #[arg(last = true)]
    up_flags: Vec<String>,
}

/// The spans of one trace, in brief.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Digest {
    spans: u64,
    sum_of_span_hashes: u64,
    has_error: bool,
}

type Digests = HashMap<Vec<u8>, Digest>;

pub fn run(args: &Args, program: &Path, figures: &mut dyn Write) -> Result<()> {
    let folder = tempfile::tempdir()?;
    let mut etg = Etg::on_folder(program, folder.path().join("store"));
    let s3 = args.bucket.then(|| S3::start(&folder.path().join("s3"), "etg")).transpose()?;
    if let Some(s3) = &s3 {
        (etg.store, etg.variables) = ("s3://etg/store".into(), S3::variables(s3.port));
    }
    let mut cluster = Cluster::new(etg.clone(), folder.path().join("run"), Network::Shared);
    cluster.start_supervisor(|up| {
        up.args(vec!["--listen-otlp=127.0.0.1:0"; args.receivers]).args(&args.up_flags);
    })?;
    wait_until(PATIENCE, || cluster.is_up() || cluster.check().is_err());
    let nodes = Node::read_all(cluster.run_dir()).context("`etg up` did not start")?;

    let traffic = Settings {
        format: Encoding::OtlpProto,
        streams: args.senders,
        rate: args.rate,
        spans: args.rate * args.seconds,
        // One second of each sender's spans.
        reach: args.rate / args.senders as u64,
        ..Settings::default()
    };
    let before = sample(&cluster.nodes);
    let lag = send(&traffic, nodes.iter().filter(|node| node.role == RECEIVER).collect())?;
    thread::sleep(DRAIN_TIME);
    let after = sample(&cluster.nodes);

    let expected = failing_traces(&traffic)?;
    let deadline = Instant::now() + PATIENCE;
    while let Some(difference) = difference(&output(&etg)?, &expected) {
        interrupt::check()?;
        ensure!(Instant::now() < deadline, "the output is wrong: {difference}");
        thread::sleep(Duration::from_secs(1));
    }
    let (spans, traces) = (traffic.spans, expected.len());
    writeln!(figures, "{spans} spans, sent at most {lag:.1?} behind schedule.")?;
    writeln!(figures, "All {traces} failing traces came out, with each span once.\n")?;
    report(&before, &after, spans, figures)
}

/// Divides the senders among the receivers. Returns how far the slowest fell behind its schedule.
fn send(traffic: &Settings, receivers: Vec<&Node>) -> Result<Duration> {
    let mut groups = Vec::new();
    for (first, receiver) in receivers.iter().enumerate().take(traffic.streams) {
        let senders: Vec<_> = (first..traffic.streams).step_by(receivers.len()).collect();
        groups.push(Streams::to_endpoint(&format!("http://{}", receiver.addr), traffic, &senders)?);
    }
    let start = Instant::now();
    let feeds = groups.into_iter().map(|streams| Feed::start(streams, start));
    let feeds = feeds.collect::<Result<Vec<_>>>()?;
    while !feeds.iter().all(Feed::is_finished) {
        interrupt::check()?;
        thread::sleep(Duration::from_millis(50));
    }
    feeds.into_iter().try_fold(Duration::ZERO, |lag, feed| Ok(lag.max(feed.finish()?.lag_max)))
}

fn spans_of(request: ExportTraceServiceRequest) -> impl Iterator<Item = Span> {
    let scopes = request.resource_spans.into_iter().flat_map(|resource| resource.scope_spans);
    scopes.flat_map(|scope| scope.spans)
}

/// A span's trace ID, and the digest of that span alone.
fn digest_of(span: Span) -> (Vec<u8>, Digest) {
    let tags = span.attributes.into_iter().filter(|attribute| attribute.key == "error");
    let is_tagged = tags.filter_map(|tag| tag.value?.value).any(|value| match value {
        Value::BoolValue(is_error) => is_error,
        Value::StringValue(text) => text == "true" || text == "1",
        _ => false,
    });
    let has_error =
        is_tagged || span.status.is_some_and(|status| status.code() == StatusCode::Error);
    let sum_of_span_hashes = xxhash_rust::xxh3::xxh3_64(&span.span_id);
    (span.trace_id, Digest { spans: 1, sum_of_span_hashes, has_error })
}

fn add(digests: &mut Digests, (trace_id, span): (Vec<u8>, Digest)) {
    let trace = digests.entry(trace_id).or_default();
    trace.spans += span.spans;
    trace.sum_of_span_hashes = trace.sum_of_span_hashes.wrapping_add(span.sum_of_span_hashes);
    trace.has_error |= span.has_error;
}

fn failing_traces(traffic: &Settings) -> Result<Digests> {
    let (mut rounds, mut digests) = (Rounds::new(traffic)?, Digests::new());
    while let Some(round) = rounds.advance_to(u64::MAX) {
        interrupt::check()?;
        let records: Vec<_> = round.iter().map(|(_, record)| record).collect();
        let decode = |record| Ok(spans_of(Message::decode(record)?).map(digest_of).collect());
        let spans: Vec<Vec<_>> = records.into_par_iter().map(decode).collect::<Result<_>>()?;
        spans.into_iter().flatten().for_each(|span| add(&mut digests, span));
    }
    digests.retain(|_, trace| trace.has_error);
    Ok(digests)
}

/// The traces in the store, each together with its late records.
fn output(etg: &Etg) -> Result<Digests> {
    let mut digests = Digests::new();
    for flags in [&["--format=otlp-json"][..], &["--format=otlp-json", "--late"]] {
        for line in output_of(&mut etg.cat(flags)?)?.lines() {
            spans_of(serde_json::from_str(line)?)
                .for_each(|span| add(&mut digests, digest_of(span)));
        }
    }
    Ok(digests)
}

fn difference(output: &Digests, expected: &Digests) -> Option<String> {
    let missing = expected.keys().filter(|id| !output.contains_key(*id)).count();
    let healthy = output.keys().filter(|id| !expected.contains_key(*id)).count();
    let differs = |(id, digest): &(_, &Digest)| expected.get(*id).is_some_and(|it| it != *digest);
    let altered = output.iter().filter(differs).count();
    (missing + healthy + altered > 0).then(|| {
        format!(
            "{missing} traces are missing, {healthy} are healthy, and {altered} have other spans"
        )
    })
}

fn report(before: &Samples, after: &Samples, spans: u64, figures: &mut dyn Write) -> Result<()> {
    let mut roles = BTreeMap::<&str, (u32, Duration, u64)>::new();
    for (node, usage) in after {
        let cpu = usage.cpu - before.get(node).context("a node was restarted")?.cpu;
        for role in [node.role.as_str(), "total"] {
            let (count, cpu_sum, peak_bytes) = roles.entry(role).or_default();
            (*count, *cpu_sum) = (*count + 1, *cpu_sum + cpu);
            *peak_bytes = usage.peak_bytes.max(*peak_bytes);
        }
    }
    writeln!(
        figures,
        "{:<12}{:>10}{:>12}{:>18}",
        "Role", "Processes", "ns a span", "Largest peak, MB"
    )?;
    for (role, (count, cpu, peak_bytes)) in roles {
        let (nanos, megabytes) = (cpu.as_nanos() / u128::from(spans), peak_bytes / 1_000_000);
        writeln!(figures, "{role:<12}{count:>10}{nanos:>12}{megabytes:>18}")?;
    }
    Ok(())
}
