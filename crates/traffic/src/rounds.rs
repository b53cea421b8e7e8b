//! The streams in memory, for a caller that takes them elsewhere, such as to Kafka.

use anyhow::Result;

use crate::streams::{ROUND_LINES_MAX, Step, Streams};
use crate::{Encoding, Settings};

/// Makes the lines or records of all streams, a round at a time and on all cores.
///
/// ```
/// use etg_traffic::{Encoding, Rounds, Settings};
///
/// let settings = Settings { format: Encoding::OtlpProto, spans: 50_000, ..Settings::default() };
/// let mut rounds = Rounds::new(&settings)?;
/// while let Some(round) = rounds.advance_to(u64::MAX) {
///     for (stream, record) in round.iter() {
///         assert!(stream < settings.streams && !record.is_empty());
///     }
/// }
/// # anyhow::Ok(())
/// ```
pub struct Rounds {
    streams: Streams,
}

/// What each stream has gained.
pub struct Round {
    format: Encoding,
    /// For each stream, whole lines or records, framed as in its file.
    pub framed: Vec<Vec<u8>>,
}

impl Rounds {
    /// At the start of the streams.
    pub fn new(settings: &Settings) -> Result<Self> {
        Ok(Self { streams: Streams::in_memory(settings)? })
    }

    /// How many spans each stream has had so far. Some may still wait for their batch to fill.
    pub fn spans_per_stream(&self) -> u64 {
        self.streams.writers[0].position
    }

    /// Goes on towards so many spans in each stream, though by no more than 16,384. For the rate of
    /// the settings, ask for [`Settings::position_at`] the time. `None` once the streams have ended.
    pub fn advance_to(&mut self, spans_per_stream: u64) -> Option<Round> {
        let settings = &self.streams.world.settings;
        let (format, start, last) =
            (settings.format, self.spans_per_stream(), settings.lines_per_stream());
        if start == last {
            return None;
        }
        let end = spans_per_stream.clamp(start, last.min(start + ROUND_LINES_MAX));
        let steps = vec![Step { positions: start..end, held_bytes: 0 }; settings.streams];
        self.streams.round(&steps).expect("only files can fail");
        let framed =
            self.streams.writers.iter_mut().map(|writer| std::mem::take(&mut writer.buffer));
        Some(Round { format, framed: framed.collect() })
    }
}

impl Round {
    /// Each line or record without its framing, and its stream.
    pub fn iter(&self) -> impl Iterator<Item = (usize, &[u8])> {
        (0..self.framed.len())
            .flat_map(|stream| self.of(stream).map(move |record| (stream, record)))
    }

    /// Those of one stream.
    pub fn of(&self, stream: usize) -> impl Iterator<Item = &[u8]> {
        self.format.records(&self.framed[stream])
    }
}

impl Encoding {
    /// The whole lines or records in `framed`, without their framing.
    pub(crate) fn records(self, mut framed: &[u8]) -> impl Iterator<Item = &[u8]> {
        std::iter::from_fn(move || {
            if self == Self::OtlpProto {
                let length = u32::from_be_bytes(framed.split_off(..4)?.try_into().ok()?);
                return framed.split_off(..length as usize);
            }
            framed.split_off(..=memchr::memchr(b'\n', framed)?)?.strip_suffix(b"\n")
        })
    }
}
