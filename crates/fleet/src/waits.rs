//! A trace waits from when the last stream reaches its last span's position until it is shown.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use rayon::prelude::*;

use crate::record::Shown;

/// Traffic leaps from nothing to its full rate, so the start is also shown apart.
const START_US: u64 = 5_000_000;

/// A stream's length after a write, and the Unix time in microseconds.
type Mark = (u64, u64);

pub fn print(shown: &[Shown], last_positions: &[u64], timelines: &[PathBuf]) -> Result<()> {
    let streams = read_timelines(timelines)?;
    let all_reached = |position| {
        let reached = |marks: &Vec<Mark>| {
            marks[marks.partition_point(|mark| mark.0 <= position).min(marks.len() - 1)].1
        };
        streams.values().map(reached).max().unwrap_or_default()
    };
    let (first_us, last_us) = (all_reached(0), all_reached(u64::MAX));
    let lines: u64 = streams.values().filter_map(|marks| Some(marks.last()?.0)).sum();
    let seconds = (last_us - first_us) as f64 / 1e6;
    let millions = lines as f64 / seconds / 1e6;
    println!("fed: {} streams, {lines} spans in {seconds:.2} s, {millions:.2}M/s", streams.len());

    let due_us: Vec<_> = last_positions.par_iter().map(|&position| all_reached(position)).collect();
    let mut longest_by_second = vec![0.0f64; seconds as usize + 1];
    let (mut waits, mut later_waits) = (Vec::new(), Vec::new());
    for (trace, due_us) in shown.iter().zip(due_us) {
        let wait = (trace.unix_us as f64 - due_us as f64) / 1e6;
        let longest = &mut longest_by_second[((due_us - first_us) / 1_000_000) as usize];
        *longest = longest.max(wait);
        waits.push(wait);
        later_waits.extend((due_us - first_us >= START_US).then_some(wait));
    }
    print_quantiles("wait", waits);
    print_quantiles("without the first 5 s", later_waits);
    let longest: Vec<_> = longest_by_second.iter().map(|wait| format!("{wait:.1}")).collect();
    println!("longest in each second from {}: {}", first_us / 1_000_000, longest.join(" "));
    Ok(())
}

fn print_quantiles(label: &str, mut waits: Vec<f64>) {
    waits.sort_by(f64::total_cmp);
    let Some(last) = waits.len().checked_sub(1) else { return };
    let [p50, p99, max] = [0.5, 0.99, 1.0].map(|share| waits[(last as f64 * share) as usize]);
    println!("{label}: p50 {p50:.2} s, p99 {p99:.2} s, longest {max:.2} s");
}

fn read_timelines(paths: &[PathBuf]) -> Result<BTreeMap<u64, Vec<Mark>>> {
    let mut streams = BTreeMap::<_, Vec<_>>::new();
    for path in paths {
        let text = fs::read_to_string(path).with_context(|| format!("cannot read {path:?}"))?;
        for line in text.lines() {
            let numbers: Vec<u64> = line.split(' ').map(str::parse).collect::<Result<_, _>>()?;
            let [stream, lines, unix_us] = numbers[..] else { bail!("{path:?} is no timeline") };
            streams.entry(stream).or_default().push((lines, unix_us));
        }
    }
    Ok(streams)
}
