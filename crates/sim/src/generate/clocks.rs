//! Gives spans the times that their hosts' clocks show.

use fastrand::Rng;

use crate::random::{chance, pick};
use crate::world::SdkSpan;

/// How far a clock that is wrong is ahead, in milliseconds.
const SKEWS: [i64; 6] = [-172_800_000, -3_600_000, -8_000, 8_000, 90_000, 3_600_000];

/// A span ends up to `delay_max` milliseconds before it first enters. But `late_percent` of them ended when their
/// trace began, and are merely delivered late. In some worlds, the hosts that write to some streams have wrong clocks.
pub fn set(rng: &mut Rng, traces: &mut [Vec<SdkSpan>], delay_max: u64, late_percent: u32) {
    let wrong_percent = pick(rng, &[0, 0, 0, 40, 100]);
    let skews = [(); 4].map(|()| if chance(rng, wrong_percent) { pick(rng, &SKEWS) } else { 0 });
    for spans in traces {
        let began = spans.iter().filter_map(SdkSpan::entered).min().unwrap_or_default();
        for span in spans {
            let Some(&first) = span.arrivals.first() else { continue };
            let sent = if chance(rng, late_percent) { began } else { first.at };
            let ended = sent.as_millis() as i64 - rng.u64(..=delay_max) as i64;
            span.set_end(ended + skews[first.stream % skews.len()]);
        }
    }
}
