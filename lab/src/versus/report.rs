//! The table of runs, and their medians.

use crate::versus::setup::{Fault, Kind};
use crate::versus::trial::Run;

/// A heading, the number of decimals, and the figure.
type Column = (&'static str, usize, fn(&Run) -> f64);

const COLUMNS: [Column; 9] = [
    ("CPU-s/M", 3, |run| run.cpu),
    ("broker's", 2, |run| run.broker_cpu),
    ("peak MB", 0, |run| run.peak_bytes as f64 / 1e6),
    ("wait p50", 2, |run| wait_seconds(run, 50)),
    ("p99", 2, |run| wait_seconds(run, 99)),
    ("max", 2, |run| wait_seconds(run, 100)),
    ("missing", 0, |run| run.answer.missing as f64),
    ("partial", 0, |run| run.answer.partial as f64),
    ("surplus", 0, |run| run.answer.surplus as f64),
];

fn wait_seconds(run: &Run, percentile: usize) -> f64 {
    let waits = &run.answer.waits;
    let wait = waits.get(waits.len().saturating_sub(1) * percentile / 100);
    wait.map_or(f64::NAN, |wait| wait.as_secs_f64())
}

pub fn heading() -> String {
    format!("{:16}{}", "", COLUMNS.map(|(heading, ..)| format!("{heading:>9}")).concat())
}

pub fn row(run: &Run) -> String {
    median_row(&[run])
}

pub fn medians(runs: &[Run]) -> String {
    let of = |kind, fault| {
        Vec::from_iter(runs.iter().filter(|run| (run.kind, run.fault) == (kind, fault)))
    };
    let groups =
        [Fault::None, Fault::Kill].map(|fault| [of(Kind::Etg, fault), of(Kind::Otelcol, fault)]);
    let rows = groups.iter().flatten().filter(|runs| !runs.is_empty()).map(|runs| median_row(runs));
    let mut lines = vec!["Medians".to_owned(), heading()];
    lines.extend(rows);
    if let [ours, theirs] = &groups[0]
        && !ours.is_empty()
        && !theirs.is_empty()
    {
        let ratio = median(theirs, |run| run.cpu) / median(ours, |run| run.cpu);
        lines.push(format!("The Collector takes {ratio:.1} times the CPU of etg."));
    }
    lines.join("\n")
}

fn median_row(runs: &[&Run]) -> String {
    let fault = if runs[0].fault == Fault::Kill { ", killed" } else { "" };
    let name = format!("{:?}{fault}", runs[0].kind).to_lowercase();
    let cells =
        COLUMNS.map(|(_, decimals, figure)| format!("{:9.decimals$}", median(runs, figure)));
    format!("{name:16}{}", cells.concat())
}

fn median(runs: &[&Run], figure: fn(&Run) -> f64) -> f64 {
    let mut figures: Vec<_> = runs.iter().map(|run| figure(run)).collect();
    figures.sort_by(f64::total_cmp);
    figures[figures.len() / 2]
}
