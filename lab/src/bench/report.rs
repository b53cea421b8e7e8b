//! Figures for people, and for programs.

use indicatif::{DecimalBytes, HumanCount};
use serde_json::{Value, json};

use crate::bench::figures::{Figures, Role, Waits};

/// Everything, as a heading and a labelled line for each figure.
pub fn in_full(figures: &Figures) -> String {
    let Figures { scenario, streams, collectors, seed, .. } = figures;
    let mut rows = vec![("answer", figures.verdict.clone())];
    rows.extend(pace_rows(figures));
    rows.extend(cpu_rows(figures));
    rows.extend(figures.roles.iter().map(|role| ("memory", memory(role))));
    if figures.spans > 0 {
        rows.extend(byte_rows(figures));
    }

    rows.extend(figures.checks.iter().map(|check| (check.name, check.text.clone())));

    let mut text = format!(
        "{scenario}: {streams} streams, {collectors} collectors, seed {seed}, files in {}\n",
        figures.scratch.display()
    );
    let mut label_above = "";
    for (label, value) in rows {
        text += &format!("  {:<11}{value}\n", if label == label_above { "" } else { label });
        label_above = label;
    }
    text
}

fn pace_rows(figures: &Figures) -> Vec<(&'static str, String)> {
    let mut rows = Vec::new();
    if figures.spans == 0 {
        return rows;
    }
    let (spans, bytes) = (HumanCount(figures.spans), DecimalBytes(figures.stream_bytes));
    let (seconds, millions) = (figures.seconds, figures.spans_per_second() / 1e6);
    rows.push((
        "traffic",
        format!("{spans} spans ({bytes}) in {seconds:.2} s: {millions:.2}M spans/s"),
    ));
    if let Some(lag_s) = figures.feed_lag_s {
        rows.push(("traffic", format!("the feed was at most {lag_s:.3} s behind its schedule")));
    }
    if let Some(Waits { p50_s, p99_s, max_s }) = figures.wait {
        let limit_s = figures.wait_limit_s;
        let text =
            format!("p50 {p50_s:.3} s, p99 {p99_s:.3} s, max {max_s:.3} s (limit {limit_s} s)");
        rows.push(("wait", text));
    }
    rows
}

fn cpu_rows(figures: &Figures) -> Vec<(&'static str, String)> {
    let cost = |cpu_s: f64, of: &str| match figures.spans {
        0 => ("CPU", format!("{cpu_s:7.2} s  {of}")),
        _ => {
            let per_million = figures.per_million_spans(cpu_s);
            ("CPU", format!("{cpu_s:7.2} s  {per_million:.4} s/M spans  {of}"))
        }
    };
    let mut rows = vec![cost(figures.cpu_s, "the whole cluster, from start to end")];
    let mut unsampled_s = figures.cpu_s;
    for role in &figures.roles {
        rows.push(cost(role.cpu_s, &format!("  {} x {}", role.nodes, role.name)));
        unsampled_s -= role.cpu_s;
    }
    rows.push(cost(unsampled_s.max(0.0), "  their exits, after the last sample"));
    rows.push(cost(figures.cat_cpu_s, "`etg cat`, not counted above"));
    if figures.spans > 0 {
        let floors = figures.floors();
        rows.push(cost(
            figures.floor_cpu_s,
            &format!("`wc -l` (F): the cluster costs {floors:.2} F"),
        ));
    }
    if let Some(cores) = figures.idle_cores {
        rows.push(("idle", format!("{:.1}% of one core, start and end left out", cores * 100.0)));
    }
    rows
}

fn memory(role: &Role) -> String {
    let (peak, budget) = (megabytes(role.peak_bytes), megabytes(role.budget_bytes));
    let restarts = match role.restarts {
        0 => String::new(),
        restarts => format!(" ({restarts} restarted)"),
    };
    format!("{peak:4} MB of {budget} MB in the largest {}{restarts}", role.name)
}

fn byte_rows(figures: &Figures) -> Vec<(&'static str, String)> {
    let mut rows = Vec::new();
    if let Some(bytes) = figures.collectors_read_bytes() {
        let (read, times) = (DecimalBytes(bytes), ratio(bytes, figures.stream_bytes));
        rows.push(("read", format!("{read} by collectors: {times:.3} times the streams")));
    }
    if let Some(times) = figures.fetched_times {
        rows.push(("fetched", format!("{times:.3} times the topic")));
    }
    if let Some(bytes) = figures.network_bytes {
        let whose = if figures.own_network { "between nodes" } else { "on the MACHINE'S loopback" };
        let text = format!(
            "{} {whose}: {:.2}% of the streams, {:.2} times the failing traces ({:.2}%)",
            DecimalBytes(bytes),
            100.0 * ratio(bytes, figures.stream_bytes),
            ratio(bytes, figures.failing_bytes),
            100.0 * ratio(figures.failing_bytes, figures.stream_bytes),
        );
        rows.push(("network", text));
    }
    let text = format!(
        "{} objects, {:.1} a second; {}: {:.1}% of the output's {}",
        HumanCount(figures.store.files),
        figures.store.files as f64 / figures.seconds,
        DecimalBytes(figures.store.bytes),
        100.0 * ratio(figures.store.bytes, figures.output_bytes),
        DecimalBytes(figures.output_bytes),
    );
    rows.push(("store", text));
    rows.extend(figures.store_requests.map(|count| ("requests", count.describe(figures.seconds))));
    rows
}

/// The key figures.
pub fn in_one_line(figures: &Figures) -> String {
    let failures = figures.failures();
    let mut parts = vec![if failures.is_empty() {
        "ok".into()
    } else {
        format!("FAILED ({})", failures.join(", "))
    }];
    if let Some(Waits { p50_s, p99_s, max_s }) = figures.wait {
        parts.push(format!("wait p50 {p50_s:.2} p99 {p99_s:.2} max {max_s:.2} s"));
    }
    if figures.spans > 0 {
        let cost = figures.per_million_spans(figures.cpu_s);
        parts.push(format!("{cost:.4} CPU-s/M = {:.2} F", figures.floors()));
        parts.push(format!("{:.2}M spans/s", figures.spans_per_second() / 1e6));
        let of_streams = |bytes| ratio(bytes, figures.stream_bytes);
        parts.extend(
            figures.collectors_read_bytes().map(|bytes| format!("read {:.2}x", of_streams(bytes))),
        );
        let label = if figures.own_network { "net" } else { "machine's net" };
        parts.extend(
            figures.network_bytes.map(|bytes| format!("{label} {:.2}%", 100.0 * of_streams(bytes))),
        );
    }
    parts.extend(figures.idle_cores.map(|cores| format!("{:.1}% of a core", 100.0 * cores)));
    let peak_bytes = figures.roles.iter().map(|role| role.peak_bytes).max();
    parts.extend(peak_bytes.map(|bytes| format!("peak {} MB", megabytes(bytes))));
    parts.extend(figures.feed_was_late().then(|| "THE FEED FELL BEHIND".into()));
    format!("{}: {}", figures.scenario, parts.join(", "))
}

/// The measurements, and the ratios that are asked for most. A ratio to nothing is `null`.
pub fn as_json(figures: &Figures) -> Value {
    let mut object = json!(figures);
    object["failures"] = json!(figures.failures());
    object["spans_per_second"] = json!(figures.spans_per_second());
    object["cpu_s_per_million_spans"] = json!(figures.per_million_spans(figures.cpu_s));
    object["floors"] = json!((figures.spans > 0).then(|| figures.floors()));
    object
}

/// Says that a scenario cannot run on this machine.
pub fn skipped(scenario: &str, reason: &anyhow::Error, as_json: bool) -> String {
    if as_json {
        return json!({ "scenario": scenario, "skipped": reason.to_string() }).to_string();
    }
    format!("{scenario}: SKIPPED, as {reason}\n")
}

fn ratio(part: u64, whole: u64) -> f64 {
    part as f64 / whole as f64
}

fn megabytes(bytes: u64) -> u64 {
    bytes.div_ceil(1_000_000)
}
