//! Compares the times of the traces in some blocks with those in earlier blocks, in bounded memory.
//!
//! The earlier times are some 50 times as many, and mostly in a temporary file. If the new traces do not fit the memory, they are
//! compared in several *passes*, each for one range of keys. Times are stored in runs that are sorted by key, and each pass goes on
//! in a run where the one before has stopped. So the earlier times are read about once, however many passes there are.

use etg_lsm::{Arena, Extent};
use etg_synopsis::{SHORT_KEY_BYTES, TimeRange};

use crate::sorter::SpillError;
use crate::yield_now_and_then;

/// The packed times of one trace in one record, and its short key.
pub type StoredTimes = [u8; 8 + SHORT_KEY_BYTES];

/// A run is no longer, so that it stays in the processor's cache.
pub const RUN_LENGTH: usize = 4 << 10;
/// About the memory that one trace takes while its times are compared.
const COMPARED_BYTES: usize = 32;
/// A read takes so many more times than a pass is expected to need of a run.
const READ_AHEAD: u64 = 32;

#[inline]
pub fn pack(key: u64, range: TimeRange) -> StoredTimes {
    *(u128::from(key) << 64 | u128::from(range.pack()))
        .to_le_bytes()
        .first_chunk()
        .expect("it has 16 bytes")
}

#[inline(always)]
pub fn key_of(stored: &StoredTimes) -> u64 {
    u64::from_le_bytes(*stored.last_chunk().expect("it has more")) >> (64 - 8 * SHORT_KEY_BYTES)
}

#[inline]
fn range_of(stored: &StoredTimes) -> TimeRange {
    TimeRange::unpack(u64::from_le_bytes(*stored.first_chunk().expect("it has more")))
}

/// Some times in an arena, sorted by key.
#[derive(Clone, Copy)]
pub struct Run {
    pub extent: Extent,
    /// None of the keys lies outside these.
    first_key: u64,
    last_key: u64,
}

impl Run {
    /// Appends some `sorted` times to `arena`.
    pub fn append(arena: &mut Arena, sorted: &[StoredTimes]) -> Result<Self, SpillError> {
        let [first_key, last_key] = [sorted.first(), sorted.last()].map(|it| it.map_or(0, key_of));
        Ok(Self { extent: arena.append(sorted.as_flattened())?, first_key, last_key })
    }

    /// Takes the next times off its front, as long as it may have any whose keys are `below` this one.
    fn take<'b>(
        &mut self,
        arena: &Arena,
        below: u64,
        buffer: &'b mut Vec<u8>,
    ) -> Result<Option<&'b [StoredTimes]>, SpillError> {
        let length = u64::from(self.extent.bytes) / size_of::<StoredTimes>() as u64;
        if length == 0 || below <= self.first_key {
            return Ok(None);
        }
        // Keys are hashes, and so spread evenly.
        let expected = length * (below - self.first_key) / (self.last_key - self.first_key + 1);
        let bytes = (length.min(expected + READ_AHEAD) as usize * size_of::<StoredTimes>()) as u32;
        buffer.clear();
        arena.read(Extent { bytes, ..self.extent }, buffer)?;
        let read: &[StoredTimes] = buffer.as_chunks().0;
        let (taken, rest) = read.split_at(read.partition_point(|it| key_of(it) < below));
        self.first_key = rest.first().or(taken.last()).map_or(below, key_of);
        self.extent.start += size_of_val(taken) as u64;
        self.extent.bytes -= size_of_val(taken) as u32;
        Ok(Some(taken))
    }
}

/// One comparison. See the [module](self).
pub struct Comparison {
    own: Vec<Run>,
    earlier: Vec<Run>,
    passes_done: u64,
    passes: u64,
}

impl Comparison {
    pub fn new(own: Vec<Run>, earlier: Vec<Run>, memory_bytes: usize) -> Self {
        let count =
            own.iter().map(|it| it.extent.bytes as usize / size_of::<StoredTimes>()).sum::<usize>();
        let passes = count.div_ceil((memory_bytes / COMPARED_BYTES).max(RUN_LENGTH)) as u64;
        Self { own, earlier, passes_done: 0, passes }
    }

    /// The next of the traces that have own times, in the order of their keys, each with the range that covers all its times.
    pub async fn next_pass(
        &mut self,
        arena: &Arena,
    ) -> Result<Option<Vec<(u64, TimeRange)>>, SpillError> {
        if self.passes_done == self.passes {
            return Ok(None);
        }
        self.passes_done += 1;
        let below = (self.passes_done << (8 * SHORT_KEY_BYTES)) / self.passes;
        let (mut traces, mut buffer, mut steps) = (Vec::new(), Vec::new(), 0);
        for run in &mut self.own {
            while let Some(times) = run.take(arena, below, &mut buffer)? {
                traces.extend(times.iter().map(|it| (key_of(it), range_of(it))));
            }
        }
        traces.sort_unstable_by_key(|it| it.0);
        traces.dedup_by(|more, trace| {
            (more.0 == trace.0).then(|| trace.1 = trace.1.and(more.1)).is_some()
        });
        // Few of the earlier times are of these traces. A Bloom filter with three bits in one word rules nearly all others out.
        let mut filter = vec![0_u64; traces.len().div_ceil(2).next_power_of_two()];
        let mask = filter.len() - 1;
        let place_of = |key: u64| {
            let mixed = key.wrapping_mul(0x9e37_79b9_7f4a_7c15);
            (
                (key >> 8) as usize & mask,
                1 << (mixed >> 58) | 1 << ((mixed >> 52) % 64) | 1_u64 << ((mixed >> 46) % 64),
            )
        };
        traces.iter().map(|it| place_of(it.0)).for_each(|(word, bits)| filter[word] |= bits);
        for run in &mut self.earlier {
            while let Some(times) = run.take(arena, below, &mut buffer)? {
                for stored in times {
                    let key = key_of(stored);
                    let (word, bits) = place_of(key);
                    if filter[word] & bits == bits
                        && let Ok(at) = traces.binary_search_by_key(&key, |it| it.0)
                    {
                        traces[at].1 = traces[at].1.and(range_of(stored));
                    }
                }
                steps += 32;
                yield_now_and_then(&mut steps).await;
            }
        }
        Ok(Some(traces))
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    fn bytes_read_by_thread() -> u64 {
        let counters = std::fs::read_to_string("/proc/thread-self/io").unwrap();
        counters.split_whitespace().nth(1).unwrap().parse().unwrap()
    }

    #[tokio::test]
    async fn the_earlier_times_are_read_about_once_however_small_the_memory_is() {
        let mut arena = Arena::new(256 << 10);
        let mut runs = |numbers: Vec<u64>, start_millis| {
            let key = |it: u64| xxhash_rust::xxh3::xxh3_64(&it.to_le_bytes()) >> 24;
            let range = TimeRange { start_millis, end_millis: start_millis };
            let mut times = Vec::from_iter(numbers.into_iter().map(|it| pack(key(it), range)));
            Vec::from_iter(times.chunks_mut(RUN_LENGTH).map(|it| {
                it.sort_unstable_by_key(key_of);
                Run::append(&mut arena, it).unwrap()
            }))
        };
        let (earlier, own) =
            (runs((0..400_000).collect(), 1), runs((399_000..480_000).collect(), 8));
        let (mut comparison, before) = (Comparison::new(own, earlier, 0), bytes_read_by_thread());
        let mut millis = Vec::new();
        while let Some(traces) = comparison.next_pass(&arena).await.unwrap() {
            millis.extend(traces.iter().map(|it| it.1.millis()));
        }
        assert_eq!(
            (comparison.passes, millis.len(), millis.iter().sum::<u64>()),
            (20, 81_000, 7 * 1_000)
        );
        let read = bytes_read_by_thread() - before;
        assert!(read < arena.end() * 3 / 2, "{read} bytes for {}", arena.end());
    }
}
