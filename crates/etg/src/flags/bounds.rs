//! The flags for the settings that a store records, and the way between them, [`Values`] and [`Settings`].

use std::num::NonZeroU64;

use anyhow::{Result, bail, ensure};
use etg_core::{Analysis, Bounds, Distance, Hold, Settings};
use etg_span::{Format, Rule};
use etg_store::Manifest;

use super::policies::{self, PolicyFlags};
use super::senders::{self, SendersFlags};
use super::span_metrics::{self, SpanMetricsFlags};
use super::time::{format_millis as time, millis};
use super::values::{Setting, Values};

const REACH_LINES: u64 = 20_000;
/// The default reach in time for span lines leaves half of the promised 10 s for recovering from faults.
const REACH_MILLIS: u64 = 5_000;
/// OpenTelemetry's SDKs export every 5 s, and this leaves a second for the way to the streams.
/// `journal/when-a-real-trace-is-over.md` has the measurements.
const OTLP_REACH_MILLIS: u64 = 6_000;
const TENANT_ATTRIBUTE: &str = "deployment.environment.name";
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
    /// host, host:port, service or queue, or a pattern such as '*.example.com' or 'gates/*'. The name of your own service or queue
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
    /// Export at most so many spans a second, shared evenly among the tenants, then among the kinds of failure, and
    /// sampled traces last. What is left out stays in the store. 0 is no limit [default: 0]
    #[arg(long, value_name = "SPANS")]
    export_limit: Option<u64>,
    /// The resource attribute that names the tenant of a trace. Groups of failures, alerts and --export-limit are apart for
    /// each tenant. An empty key means no tenants [default for a new store of OTLP: deployment.environment.name]
    #[arg(long, value_name = "KEY")]
    tenant_attribute: Option<String>,
    /// Also keep the traces to which an error trace links, such as the producers of a failing batch consumer: for one hop,
    /// and up to 128 of them. `--follow-links=false` stops that
    #[arg(long, value_name = "BOOL", num_args = 0..=1, require_equals = true)]
    #[arg(default_missing_value = "true", hide_possible_values = true)]
    follow_links: Option<bool>,
    /// Also count spans with such a tag as errors, as in 'http.response.status_code>=500'. May be repeated
    #[arg(long = "error-rule", value_name = "RULE")]
    error_rules: Vec<Rule>,
}

impl BoundsFlags {
    /// The settings that the flags name.
    pub fn given(&self) -> Result<Values> {
        let mut values = Values::default();
        match (self.reach, self.reach_time) {
            (Some(_), Some(_)) => {
                bail!("the reach is either in lines or in time; give --reach or --reach-time")
            }
            (None, None) => {}
            (lines, millis) => values.set(Setting::Reach, Distance { lines, millis }),
        }
        let lookback = self.lookback.map(|it| (it > 0).then_some(Distance::millis(it)));
        values.set_if_given(Setting::Lookback, lookback);
        values.set_if_given(Setting::Hold, self.hold);
        values.set_if_any(Setting::SilentPeer, &self.silent_peers);
        values.set_if_any(Setting::ErrorRule, &self.error_rules);
        self.senders.add_to(&mut values);
        self.policies.add_to(&mut values)?;
        self.span_metrics.add_to(&mut values);
        values.set_if_given(Setting::ExportLimit, self.export_limit.map(NonZeroU64::new));
        let tenant_attribute = self.tenant_attribute.as_deref().map(str::trim);
        let tenant_attribute = tenant_attribute.map(|key| Some(key).filter(|it| !it.is_empty()));
        values.set_if_given(Setting::TenantAttribute, tenant_attribute);
        values.set_if_given(Setting::FollowLinks, self.follow_links);
        Ok(values)
    }
}

/// The value of each of the `settings`.
pub fn values_of(settings: &Settings) -> Result<Values> {
    // No flag of the store sets `exports_early`.
    let Settings {
        bounds,
        error_rules,
        hold,
        senders,
        analysis,
        tenant_attribute,
        follows_links,
        exports_early: _,
    } = settings;
    let mut values = Values::default();
    values.set(Setting::Reach, bounds.reach);
    values.set(Setting::Lookback, bounds.lookback);
    values.set(Setting::Hold, hold.as_ref().map(|it| it.millis));
    values.set(Setting::SilentPeer, hold.clone().unwrap_or_default().silent_peers);
    values.set(Setting::ErrorRule, error_rules);
    senders::split(*senders, &mut values);
    policies::split(analysis.policies.as_deref(), &mut values)?;
    span_metrics::split(analysis.span_metrics.as_ref(), &mut values);
    values.set(Setting::ExportLimit, analysis.export_limit);
    values.set(Setting::TenantAttribute, tenant_attribute);
    values.set(Setting::FollowLinks, follows_links);
    Ok(values)
}

/// The settings that are `given`, with the defaults for `input` in files, or in a topic or a log if `is_live`.
pub fn resolve(given: &Values, is_live: bool, input: Format) -> Result<Settings> {
    let (reach_millis, lookback_millis) = match input {
        Format::Lines => (REACH_MILLIS, LOOKBACK_MILLIS),
        _ => (OTLP_REACH_MILLIS, OTLP_LOOKBACK_MILLIS),
    };
    let reach = if is_live { Distance::millis(reach_millis) } else { Distance::lines(REACH_LINES) };
    let reach = given.read::<Option<Distance>>(Setting::Reach)?.unwrap_or(reach);
    let lookback = reach.millis.map(|it| Distance::millis(it.max(lookback_millis)));
    let hold = Some(Hold { millis: HOLD_MILLIS, silent_peers: Vec::new() });
    let tenant_attribute = (input != Format::Lines).then(|| TENANT_ATTRIBUTE.into());
    let plain = Settings::new(Bounds { reach, lookback }, Vec::new());
    apply(given, &Settings { hold, tenant_attribute, ..plain }, input)
}

/// As [`resolve`], for the store of `manifest`. One that was made without a tenant attribute gets none by default.
pub fn resolve_for(given: &Values, manifest: &Manifest) -> Result<Settings> {
    let mut defaults = Values::default();
    let is_without = manifest.settings.tenant_attribute.is_none();
    defaults.set_if_given(Setting::TenantAttribute, is_without.then_some(None::<String>));
    resolve(&defaults.with(given), manifest.has_record_offsets(), manifest.input)
}

/// The `current` settings, with those that are `given` in their place. Fails if they do not fit together.
pub fn apply(given: &Values, current: &Settings, input: Format) -> Result<Settings> {
    let before = values_of(current)?;
    let values = before.clone().with(given);
    let (reach, lookback): (Distance, Option<Distance>) =
        (values.read(Setting::Reach)?, values.read(Setting::Lookback)?);
    let is_in_time = reach.millis.is_some();
    ensure!(
        is_in_time || lookback.is_none() || !given.names(Setting::Lookback),
        "--lookback needs a reach in time; give --reach-time too"
    );
    let lookback = lookback.filter(|_| is_in_time);
    ensure!(
        lookback.is_none_or(|lookback| reach.millis <= lookback.millis),
        "the lookback is shorter than the reach; give a longer one, or 0 for none"
    );
    let mut hold = Hold {
        millis: values.read::<Option<u64>>(Setting::Hold)?.unwrap_or(0),
        silent_peers: values.read(Setting::SilentPeer)?,
    };
    hold.silent_peers.sort();
    let span_metrics = span_metrics::join(&values, input)?;
    let export_limit: Option<u64> = values.read(Setting::ExportLimit)?;
    ensure!(
        export_limit.is_none() || is_in_time,
        "--export-limit needs a reach in time; give --reach-time"
    );
    let tenant_attribute: Option<String> = values.read(Setting::TenantAttribute)?;
    ensure!(
        tenant_attribute.is_none() || input != Format::Lines,
        "--tenant-attribute needs OTLP, as lines have no resources"
    );
    let follows_links: bool = values.read(Setting::FollowLinks)?;
    ensure!(
        !follows_links || input != Format::Lines && lookback.is_some(),
        "--follow-links needs OTLP, a reach in time and a lookback"
    );
    // A store may have its policies in another order than joining would give them.
    let policies = match policies::SETTINGS.iter().all(|&it| values.get(it) == before.get(it)) {
        true => current.analysis.policies.clone(),
        false => policies::join(&values, input, is_in_time)?,
    };
    Ok(Settings {
        hold: (input != Format::Lines && reach.lines.is_none()).then_some(hold),
        senders: senders::join(&values)?,
        analysis: Analysis { policies, span_metrics, export_limit },
        tenant_attribute,
        exports_early: current.exports_early,
        follows_links,
        ..Settings::new(Bounds { reach, lookback }, values.read(Setting::ErrorRule)?)
    })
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
    let is_unusual = settings.tenant_attribute.as_ref().is_some_and(|it| it != TENANT_ATTRIBUTE);
    let tenants = is_unusual.then(|| tenant_flag(settings));
    let links = settings.follows_links.then(|| " --follow-links".into());
    flags(settings) + &rules.chain(analysis).chain(links).chain(tenants).collect::<String>()
}

/// As [`all_flags`], and with the tenant attribute whenever that differs from the one of the `other` settings.
pub fn all_flags_beside(settings: &Settings, other: &Settings) -> String {
    let (all, tenants) = (all_flags(settings), tenant_flag(settings));
    let is_omitted =
        settings.tenant_attribute != other.tenant_attribute && !all.ends_with(&tenants);
    if is_omitted { all + &tenants } else { all }
}

fn tenant_flag(settings: &Settings) -> String {
    format!(" --tenant-attribute '{}'", settings.tenant_attribute.as_deref().unwrap_or_default())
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
