//! The flags for the reach, the lookback, the hold, the senders, the policies and the span metrics.

use anyhow::{Result, bail, ensure};
use etg_core::{Analysis, Bounds, Distance, Hold, Settings};
use etg_senders::SenderModel;
use etg_span::{Format, Rule};

use super::policies::{self, PolicyFlags};
use super::senders::{self, SendersFlags};
use super::span_metrics::{self, SpanMetricsFlags};
use super::time::{format_millis as time, millis};

const REACH_LINES: u64 = 20_000;
/// The default reach in time for span lines leaves half of the promised 10 s for recovering from faults.
const REACH_MILLIS: u64 = 5_000;
/// OpenTelemetry's SDKs export every 5 s, and this leaves a second for the way to the streams.
/// `journal/when-a-real-trace-is-over.md` has the measurements.
const OTLP_REACH_MILLIS: u64 = 6_000;
const HOLD_MILLIS: u64 = 60_000;
/// Gateways time out after 30 or 60 s, and the first spans of such a request are the evidence.
const OTLP_LOOKBACK_MILLIS: u64 = 300_000;
/// After a machine is lost, this much of its share of the streams can be reread within the part of
/// the 10 s that the reach leaves.
const LOOKBACK_MILLIS: u64 = 30_000;

#[derive(clap::Args)]
pub struct BoundsFlags {
    /// The most that the positions of one trace's spans differ, over all streams [default for files: 20000]
    #[arg(long, value_name = "LINES")]
    reach: Option<u64>,
    /// The most time between one trace's spans entering the streams. It replaces --reach [default
    /// for Kafka: 6s with OTLP, 5s with lines]
    #[arg(long, value_name = "TIME", value_parser = millis)]
    reach_time: Option<u64>,
    /// If producers exceed the reach in time, earlier spans within this time of the error are still
    /// gathered, and later ones become late records. 0 turns it off [default with a reach in time:
    /// 5m with OTLP, 30s with lines]
    #[arg(long, value_name = "TIME", value_parser = millis)]
    lookback: Option<u64>,
    /// With OTLP and a reach in time: a trace that shows signs of being unfinished is held until it is
    /// over, but no longer than this after its last span, and within the lookback. 0s never holds
    /// [default: 60s]
    #[arg(long, value_name = "TIME", value_parser = millis)]
    hold: Option<u64>,
    /// A peer that never sends spans, such as a payment provider, so that no trace is held for it: a
    /// host, host:port, service or queue, or a pattern such as '*.example.com'. The name of your own service or queue
    /// says that its callers or producers send no spans. Otherwise this is learned from ten traces. Do not name a proxy
    /// that has your own services behind it. May be repeated
    #[arg(long = "silent-peer", value_name = "NAME")]
    silent_peers: Vec<String>,
    #[command(flatten)]
    senders: SendersFlags,
    #[command(flatten)]
    policies: PolicyFlags,
    #[command(flatten)]
    span_metrics: SpanMetricsFlags,
    /// Export at most so many spans a second, shared evenly among the kinds of failure, and sampled traces last. What
    /// is left out stays in the store. 0 is no limit [default: 0]
    #[arg(long, value_name = "SPANS")]
    export_limit: Option<u64>,
}

impl BoundsFlags {
    /// With the defaults for `input` in files, or in a topic or a log if `is_live`.
    pub fn resolve(&self, is_live: bool, input: Format, rules: Vec<Rule>) -> Result<Settings> {
        let bounds = self.bounds(is_live, input)?;
        let defaults = Hold { millis: HOLD_MILLIS, silent_peers: Vec::new() };
        let hold = self.hold(input, bounds, defaults);
        let senders = self.senders.apply(SenderModel::default());
        let analysis = self.analysis(Analysis::default(), input, bounds)?;
        Ok(Settings { hold, senders, analysis, ..Settings::new(bounds, rules) })
    }

    /// With the `current` settings of a store in place of the defaults.
    pub fn apply(&self, current: &Settings, input: Format, rules: Vec<Rule>) -> Result<Settings> {
        let bounds = self.bounds_or(current.bounds.reach, |_| current.bounds.lookback)?;
        let hold = self.hold(input, bounds, current.hold.clone().unwrap_or_default());
        let senders = self.senders.apply(current.senders);
        let analysis = self.analysis(current.analysis.clone(), input, bounds)?;
        Ok(Settings { hold, senders, analysis, ..Settings::new(bounds, rules) })
    }

    fn analysis(&self, current: Analysis, input: Format, bounds: Bounds) -> Result<Analysis> {
        let span_metrics = self.span_metrics.apply(current.span_metrics, input)?;
        let export_limit = self.export_limit.or(current.export_limit).filter(|&it| it > 0);
        anyhow::ensure!(
            export_limit.is_none() || bounds.reach.millis.is_some(),
            "--export-limit needs a reach in time; give --reach-time"
        );
        Ok(Analysis {
            policies: self.policies.apply(
                current.policies,
                input,
                bounds.reach.millis.is_some(),
            )?,
            span_metrics,
            export_limit,
        })
    }

    fn hold(&self, input: Format, bounds: Bounds, defaults: Hold) -> Option<Hold> {
        let (is_otlp, is_in_time) = (input != Format::Lines, bounds.reach.lines.is_none());
        let mut silent_peers = if self.silent_peers.is_empty() {
            defaults.silent_peers
        } else {
            self.silent_peers.clone()
        };
        silent_peers.sort();
        silent_peers.dedup();
        (is_otlp && is_in_time)
            .then(|| Hold { millis: self.hold.unwrap_or(defaults.millis), silent_peers })
    }

    fn bounds(&self, is_live: bool, input: Format) -> Result<Bounds> {
        let (reach_millis, lookback_millis) = match input {
            Format::Lines => (REACH_MILLIS, LOOKBACK_MILLIS),
            _ => (OTLP_REACH_MILLIS, OTLP_LOOKBACK_MILLIS),
        };
        let reach =
            if is_live { Distance::millis(reach_millis) } else { Distance::lines(REACH_LINES) };
        self.bounds_or(reach, |reach| Some(Distance::millis(reach.max(lookback_millis))))
    }

    /// Without flags, the `reach` and the `lookback` that goes with a reach in time are these.
    fn bounds_or(
        &self,
        reach: Distance,
        lookback: impl Fn(u64) -> Option<Distance>,
    ) -> Result<Bounds> {
        let reach = match (self.reach, self.reach_time) {
            (Some(_), Some(_)) => {
                bail!("the reach is either in lines or in time; give --reach or --reach-time")
            }
            (None, None) => reach,
            (lines, millis) => Distance { lines, millis },
        };
        let lookback = match (self.lookback, reach.millis) {
            (Some(0), _) | (None, None) => None,
            (None, Some(reach)) => lookback(reach),
            (Some(_), None) => bail!("--lookback needs a reach in time; give --reach-time too"),
            (Some(millis), Some(_)) => Some(Distance::millis(millis)),
        };
        ensure!(
            lookback.is_none_or(|lookback| reach.millis <= lookback.millis),
            "the lookback is shorter than the reach; give a longer one, or 0 for none"
        );
        Ok(Bounds { reach, lookback })
    }
}

/// Fails if a log of requests could stay full for ever under `settings`. A full log takes no requests, so
/// only the passing of time can make its segments unneeded.
pub fn check_log_drains(settings: &Settings) -> Result<()> {
    ensure!(
        settings.bounds.reach.millis.is_some(),
        "a log of requests needs its reach in time; give --reach-time"
    );
    Ok(())
}

/// Formats all of `settings` as the flags that would produce them.
pub fn all_flags(settings: &Settings) -> String {
    let rules = settings.error_rules.iter().map(|rule| format!(" --error-rule '{rule}'"));
    let analysis = analysis_flags(&settings.analysis).into_iter().map(|flag| format!(" {flag}"));
    flags(settings) + &rules.chain(analysis).collect::<String>()
}

/// The flags that would produce `analysis`.
pub fn analysis_flags(analysis: &Analysis) -> Vec<String> {
    let policies = analysis.policies.iter().flat_map(|it| policies::flags(it));
    let limit = analysis.export_limit.map(|it| format!("--export-limit {it}"));
    policies
        .chain(analysis.span_metrics.iter().flat_map(span_metrics::flags))
        .chain(limit)
        .collect()
}

/// Formats the bounds, the hold and the senders of `settings` as the flags that would produce them.
pub fn flags(settings: &Settings) -> String {
    let (bounds, hold) = (settings.bounds, settings.reach_and_hold().map(|(_, hold)| hold));
    let lookback = bounds
        .lookback
        .unwrap_or(Distance { lines: None, millis: bounds.reach.millis.and(Some(0)) });
    let flags = [
        bounds.reach.lines.map(|lines| format!("--reach {lines}")),
        bounds.reach.millis.map(|millis| format!("--reach-time {}", time(millis))),
        lookback.millis.map(|millis| format!("--lookback {}", time(millis))),
        hold.map(|hold| format!("--hold {}", time(hold.millis))),
    ];
    let peers = hold.iter().flat_map(|hold| &hold.silent_peers);
    let peers = peers.map(|peer| format!("--silent-peer '{peer}'"));
    let flags = flags.into_iter().flatten().chain(peers).chain(senders::flags(settings.senders));
    flags.collect::<Vec<_>>().join(" ")
}
