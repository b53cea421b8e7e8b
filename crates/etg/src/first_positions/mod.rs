//! Where the streams stand against each other when a store with a reach in lines is made.
//!
//! Producers promise that a trace's spans lie within the reach, in positions that count from the streams' true beginnings. A store
//! that begins later must not count from 0 in every stream, or their difference is added to the distance of every later trace.
//! That is so for a [topic] that was trimmed or is read from its end, and for [files] that have rotated.
//!
//! Nothing records how many lines were deleted. So there are several *readings* of the records that are left: their oldest may be
//! level, or their equal offsets, or the starts of the live files. [`align`] takes a sample of one stream's traces, and chooses the
//! reading that finds the most of them again in each other stream. Two rougher readings count only if they find more than those:
//! level ends, and the one that puts most of the traces that were found at equal positions.
//!
//! If no trace is found again, the guessed reading stays if it leaves the ends within a reach, or if no trace is seen to need any.
//! Otherwise the store is refused.

mod files;
mod late_start;
mod sample;
mod topic;

use std::ops::Range;

use anyhow::{Result, anyhow, ensure};
use etg_stream::Position;

pub use self::files::of_files;
use self::sample::Sample;
pub use self::topic::of_topic;

/// The traces of so many records are looked for in the other streams.
const SAMPLE_RECORDS: u64 = 1_000;
/// Of two readings that find as many traces, the guess gives way only if it puts them this many times further apart.
const CLOSER_FACTOR: u64 = 4;

/// The records that the streams still have. A *place* counts from a stream's oldest.
trait Past {
    /// The traces at these `places` of `stream`, or only those of them that are `wanted`.
    async fn sample(
        &self,
        stream: usize,
        places: Range<u64>,
        wanted: Option<&Sample>,
    ) -> Result<Sample>;
}

/// What is known of the streams without reading their traces. A reading has the position of each stream's oldest record.
struct Readings {
    lengths: Vec<u64>,
    guess: Vec<u64>,
    others: Vec<Vec<u64>>,
    /// Whether ends that lie within a reach bear the guess out.
    do_ends_count: bool,
    /// Whether the store reads all of the past, so that streams which share no trace there need no alignment.
    is_all_read: bool,
}

/// The position of each stream's oldest record, up to a constant. Fails if nothing shows those.
async fn align(
    past: &impl Past,
    readings: &Readings,
    (names, reach): (&[String], u64),
) -> Result<Vec<i64>> {
    let lengths = &readings.lengths;
    let with_records = (0..lengths.len()).filter(|&it| lengths[it] > 0);
    let anchor = with_records.min_by_key(|&it| lengths[it]).unwrap_or(0);
    let middle = lengths[anchor] / 2;
    let places = middle..lengths[anchor].min(middle + SAMPLE_RECORDS);
    let wanted = tokio::sync::OnceCell::new();
    let mut shifts = Vec::new();
    for stream in 0..lengths.len() {
        // A shift is how many positions after the anchor the stream begins.
        let shift_by = |reading: &Vec<u64>| reading[stream] as i64 - reading[anchor] as i64;
        let guess = shift_by(&readings.guess);
        let mut others = Vec::from_iter(readings.others.iter().map(shift_by));
        others.retain(|&it| it != guess);
        let by_ends = lengths[anchor] as i64 - lengths[stream] as i64;
        let is_borne_out = readings.do_ends_count
            && guess.abs_diff(by_ends) <= reach
            && (!places.is_empty() || others.is_empty());
        if stream == anchor || is_borne_out && others.is_empty() {
            shifts.push(guess);
            continue;
        }
        let by_traces = async {
            let wanted =
                wanted.get_or_try_init(|| past.sample(anchor, places.clone(), None)).await?;
            let search = Search { past, stream, length: lengths[stream], wanted, reach };
            search.best_shift(&places, (guess, &others, by_ends), !is_borne_out).await
        };
        shifts.push(match by_traces.await {
            Ok(Some(shift)) => shift,
            _ if is_borne_out => guess,
            Ok(None) if readings.is_all_read && !places.is_empty() => guess,
            found => {
                let cause = found.err().unwrap_or(anyhow!("no trace was found in both"));
                let (one, other) = (&names[anchor], &names[stream]);
                return Err(anyhow!("nothing shows how {one} and {other} line up: {cause:#}"));
            }
        });
    }
    Ok(shifts)
}

/// The search for the `wanted` traces in one `stream`.
struct Search<'a, P> {
    past: &'a P,
    stream: usize,
    length: u64,
    wanted: &'a Sample,
    reach: u64,
}

impl<P: Past> Search<'_, P> {
    /// The shift that finds the most traces, if any does. They lie at these `places` of the anchor.
    async fn best_shift(
        &self,
        places: &Range<u64>,
        (guess, others, by_ends): (i64, &[i64], i64),
        may_read_all: bool,
    ) -> Result<Option<i64>> {
        let mut trials = Vec::new();
        for &shift in [guess].iter().chain(others).chain([&by_ends]) {
            trials.push((self.near(places, shift).await?, shift));
        }
        let fullest = trials.iter().map(|it| &it.0).max_by_key(|it| it.len());
        let usual = match fullest.filter(|it| it.len() > 0) {
            Some(found) => found.shift_to(self.wanted),
            None if may_read_all => {
                let anywhere = self.read(0..self.length).await?;
                let usual = anywhere.shift_to(self.wanted);
                ensure!(usual.is_some() || anywhere.len() == 0, "their offsets do not count lines");
                usual
            }
            None => None,
        };
        if let Some(shift) = usual {
            trials.push((self.near(places, shift).await?, shift));
        }
        let (mut most, mut best) = (0, guess);
        for (found, shift) in trials {
            let count = found.count_within(self.wanted, shift, self.reach);
            let is_closer = others.contains(&shift)
                && usual.is_some_and(|it| CLOSER_FACTOR * it.abs_diff(shift) < it.abs_diff(best));
            if count > most || count == most && is_closer {
                (most, best) = (count, shift);
            }
        }
        Ok((most > 0).then_some(best))
    }

    /// The traces that lie within a reach of any of the anchor's `places`, if the stream has this `shift`.
    async fn near(&self, places: &Range<u64>, shift: i64) -> Result<Sample> {
        let at = |place: u64, slack: i64| place.saturating_add_signed(slack.saturating_sub(shift));
        let reach = i64::try_from(self.reach).unwrap_or(i64::MAX);
        self.read(at(places.start, -reach)..at(places.end, reach).min(self.length)).await
    }

    async fn read(&self, places: Range<u64>) -> Result<Sample> {
        match places.is_empty() || self.wanted.len() == 0 {
            true => Ok(Sample::default()),
            false => self.past.sample(self.stream, places, Some(self.wanted)).await,
        }
    }
}

/// The positions at which a store begins that leaves out so many `skipped` records of streams that have these `shifts`.
fn positions_after(shifts: &[i64], skipped: impl Iterator<Item = u64>) -> Vec<Position> {
    let firsts = shifts.iter().zip(skipped).map(|(shift, skipped)| shift + skipped as i64);
    let firsts = Vec::from_iter(firsts);
    let lowest = firsts.iter().copied().min().unwrap_or(0);
    firsts.iter().map(|it| Position(it.abs_diff(lowest))).collect()
}
