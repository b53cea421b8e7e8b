//! `etg groups`: lists the groups of failures, as the page does.

use std::fmt::Write;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use etg_query::{Comparison, Listed, Listing, Options, Period, Server};
use etg_status::words::{count, sanitize};
use etg_trace::{Pattern, parse_time_nanos};
use serde_json::json;

use super::query::default_index_folder;
use crate::flags::{MEMORY_DEFAULT, MuteFlag, StoreFlag, TlsFlags, memory_bytes};
use crate::terminal::{self, BOLD, DIM, RED, time};

const TEXT_CHARS_MAX: usize = 256;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    store: StoreFlag,
    /// The length of the period
    #[arg(long, value_name = "TIME", default_value = "15m", value_parser = humantime::parse_duration)]
    last: Duration,
    /// The end of the period, as in 2026-06-01T10:00:00Z [default: the newest trace]
    #[arg(long, value_name = "WHEN", value_parser = parse_time_nanos)]
    until: Option<u64>,
    /// Only the failures in this service, or in calls to it. `*` is a wildcard. May be repeated
    #[arg(long, value_name = "NAME")]
    service: Vec<String>,
    /// Only the failures of this tenant. Traces without the tenant attribute have the tenant `none`
    #[arg(long, value_name = "NAME")]
    tenant: Option<String>,
    #[command(flatten)]
    mute: MuteFlag,
    /// Print JSON, as /api/etg/groups does, with the differences of the surging groups
    #[arg(long)]
    json: bool,
    /// Where to keep the index, so that the next run reads only what is new [default: ~/.cache/etg/query]
    #[arg(long, value_name = "DIR")]
    index: Option<PathBuf>,
    /// The memory budget
    #[arg(long, value_name = "SIZE", default_value = MEMORY_DEFAULT, value_parser = memory_bytes)]
    memory: u64,
    /// The folder of certificates that the cluster's nodes use, if they do. They tell whether a silence is a calm
    #[arg(long, value_name = "DIR")]
    tls: Option<PathBuf>,
}

pub async fn run(args: Args) -> Result<()> {
    args.store.open().await?;
    let server = Server::start(Options {
        store: args.store.location.clone(),
        index_folder: args.index.map_or_else(default_index_folder, Ok)?,
        index_bytes_max: u64::MAX,
        shares_index: false,
        copies_index: false,
        divides_indexing: false,
        memory_bytes: args.memory,
        cluster_tls: args.tls.as_deref().map(TlsFlags::read).transpose()?,
        otlp_endpoint: None,
        open_lookback: None,
        muted: args.mute.patterns(),
    })?;
    let saturated = |seconds: u64| u32::try_from(seconds).unwrap_or(u32::MAX);
    let end_second = args.until.map(|nanos| saturated(nanos / 1_000_000_000));
    let period = Period { seconds: saturated(args.last.as_secs()), end_second };
    let services = args.service.iter().map(|it| Pattern::new(it)).collect();
    let Listing { overview, comparisons, slowness } =
        server.groups(period, services, args.tenant.map(Into::into)).await?;
    if args.json {
        let mut json = json!(overview);
        for (rank, comparison) in comparisons.iter().enumerate() {
            json["groups"][rank]["comparison"] = json!(comparison);
        }
        json["slowness"] = json!(slowness);
        return terminal::print_raw(format!("{json}\n").as_bytes());
    }
    let mut text = String::new();
    for (group, comparison) in overview.groups.iter().zip(&comparisons) {
        describe(group, comparison.as_ref(), &mut text)?;
    }
    match overview.group_count - overview.groups.len() {
        0 if text.is_empty() => text += "No error traces in this period.\n",
        0 => {}
        more => writeln!(text, "… and {more} smaller groups")?,
    }
    if let later @ 1.. = overview.later_traces {
        writeln!(
            text,
            "… and {} traces that are over two hours ahead: check their hosts' clocks",
            count(later)
        )?;
    }
    if let Some((mut slow, site)) = overview.slow.zip(slowness.sites.first()) {
        (slow.title, slow.message) = (
            format!(
                "{}, most of all {}",
                slow.title,
                site.group.to_string().trim_end_matches(": slow")
            ),
            site.reason(),
        );
        slow.example.clone_from(&site.examples[0].id);
        describe(&slow, site.comparison.as_ref(), &mut text)?;
    }
    terminal::print(&text)
}

fn describe(
    group: &Listed,
    comparison: Option<&Comparison>,
    text: &mut String,
) -> std::fmt::Result {
    let [title, message] = [&group.title, &group.message].map(|it| sanitize(it, TEXT_CHARS_MAX));
    let at = |second: i64| time(second as u64 * 1_000_000);
    let state = match group.surge.as_ref().map(|it| it.incident) {
        _ if !group.group.dropped_by.is_empty() => {
            format!("  dropped by {}", sanitize(&group.group.dropped_by, TEXT_CHARS_MAX))
        }
        _ if group.is_muted => "  muted".into(),
        Some(it) if it.is_ongoing => format!("  {RED}surging since {}{RED:#}", at(it.start_second)),
        Some(it) => format!("  surged from {} to {}", at(it.start_second), at(it.end_second)),
        None => String::new(),
    };
    let new = if group.is_new { "  new" } else { "" };
    let tenant = Some(&group.group.tenant).filter(|it| !it.is_none());
    let tenant = tenant
        .map(|it| format!("  in {}", sanitize(it.name(), TEXT_CHARS_MAX)))
        .unwrap_or_default();
    writeln!(text, "{:>9}  {BOLD}{title}{BOLD:#}{tenant}{state}{new}", count(group.traces))?;
    if let Some(rate) = group.failure_rate {
        writeln!(text, "{:11}{rate}", "")?;
    }
    for difference in comparison.iter().flat_map(|it| &it.differences) {
        writeln!(text, "{:11}{}", "", sanitize(&difference.to_string(), TEXT_CHARS_MAX))?;
    }
    writeln!(text, "{:11}{DIM}{}  {message}{DIM:#}", "", group.example)
}
