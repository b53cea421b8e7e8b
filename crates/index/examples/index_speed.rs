//! Times the indexing of a stream file, without the reading: `index_speed FORMAT FILE`.

use std::error::Error;
use std::time::Duration;

use etg_core::Counts;
use etg_index::BlockIndex;
use etg_span::{Format, Rules};
use etg_stream::Framing;

/// As much as stays in the processor's cache, like a step of indexing.
const STEP_BYTES: usize = 512 << 10;
const STEPS_MAX: usize = 200;

#[allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "it is a stopwatch")]
fn main() -> Result<(), Box<dyn Error>> {
    let [_, format, file] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("give a format and a file".into());
    };
    let (format, stream, rules): (Format, _, _) =
        (format.parse()?, std::fs::read(file)?, Rules::new(&[]));
    let mut best = [Duration::MAX; STEPS_MAX];
    let mut counts = Counts::default();
    // The best of several passes, step by step, as a busy machine only ever adds time.
    for _ in 0..30 {
        let mut index = BlockIndex::new(format, etg_span::Secret(1), Framing::LineStart);
        for best in &mut best {
            let rest = &stream[index.counts().bytes as usize..];
            let record_bytes =
                format.split_first(rest).map_or(0, |(_, after)| rest.len() - after.len());
            let step = rest[..rest.len().min(STEP_BYTES).max(record_bytes)].to_vec();
            let start = std::time::Instant::now();
            index.feed(&step, &rules);
            *best = start.elapsed().min(*best);
        }
        counts = index.counts();
    }
    let spans = counts.spans;
    let nanos = best.iter().sum::<Duration>().as_nanos() as u64 / spans;
    println!("{spans} spans of {} bytes: {nanos} ns a span", counts.bytes / spans);
    Ok(())
}
