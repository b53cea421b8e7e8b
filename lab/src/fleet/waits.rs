//! A trace waits until it is shown: with a reach in lines from when the last stream reaches its last
//! span's position, and with a reach in time from when its last span enters a stream.

use rayon::prelude::*;

use crate::fleet::record::OutputTrace;
use crate::fleet::timelines::Timelines;
use crate::fleet::verdict::Verdict;

/// Traffic leaps from nothing to its full rate, so the start is also shown apart.
const START_US: u64 = 5_000_000;

pub fn print(shown: &[OutputTrace], verdict: &Verdict, timelines: &Timelines) {
    let (first_us, last_us) = (timelines.all_reached_us(0), timelines.all_reached_us(u64::MAX));
    let (streams, spans) = (timelines.0.len(), verdict.fed_spans);
    let seconds = (last_us - first_us) as f64 / 1e6;
    let millions = spans as f64 / seconds / 1e6;
    println!("fed: {streams} streams, {spans} spans in {seconds:.2} s, {millions:.2}M/s");

    let passed_us: Vec<_> =
        verdict.last_positions.par_iter().map(|&last| timelines.all_reached_us(last)).collect();
    println!("from when all streams had passed a trace (for a reach in lines):");
    print_since(shown, &passed_us, first_us, seconds as usize);
    println!("from when its last span entered a stream (for a reach in time):");
    print_since(shown, &verdict.entered_us, first_us, seconds as usize);
}

fn print_since(shown: &[OutputTrace], due_us: &[u64], first_us: u64, seconds: usize) {
    let mut longest_by_second = vec![0.0f64; seconds + 1];
    let (mut waits, mut later_waits) = (Vec::new(), Vec::new());
    for (trace, &due_us) in shown.iter().zip(due_us) {
        let wait = (trace.unix_us as f64 - due_us as f64) / 1e6;
        let elapsed_us = due_us.saturating_sub(first_us);
        let longest = &mut longest_by_second[(elapsed_us / 1_000_000) as usize];
        *longest = longest.max(wait);
        waits.push(wait);
        later_waits.extend((elapsed_us >= START_US).then_some(wait));
    }
    print_quantiles("wait", waits);
    print_quantiles("without the first 5 s", later_waits);
    let longest: Vec<_> = longest_by_second.iter().map(|wait| format!("{wait:.1}")).collect();
    println!("  longest in each second from {}: {}", first_us / 1_000_000, longest.join(" "));
}

fn print_quantiles(label: &str, mut waits: Vec<f64>) {
    waits.sort_by(f64::total_cmp);
    let Some(last) = waits.len().checked_sub(1) else { return };
    let [p50, p99, max] = [0.5, 0.99, 1.0].map(|share| waits[(last as f64 * share) as usize]);
    println!("  {label}: p50 {p50:.2} s, p99 {p99:.2} s, longest {max:.2} s");
}
