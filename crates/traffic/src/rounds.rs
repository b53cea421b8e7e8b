//! The streams in memory, for a caller that takes them elsewhere, such as to Kafka.

use anyhow::Result;

use crate::encoding::Encoding;
use crate::settings::Settings;
use crate::streams::{ROUND_PROGRESS_MAX, Streams};
use crate::writer::Writer;

/// Makes the lines or records of all streams, a round at a time and on all cores.
///
/// ```
/// use etg_traffic::{Encoding, Rounds, Settings};
///
/// let settings = Settings { format: Encoding::OtlpProto, spans: 50_000, ..Settings::default() };
/// let mut rounds = Rounds::new(&settings)?;
/// while let Some(round) = rounds.advance_to(u64::MAX) {
///     for (stream, _record) in round.iter() {
///         assert!(stream < settings.streams);
///     }
/// }
/// # anyhow::Ok(())
/// ```
pub struct Rounds {
    streams: Streams,
}

/// What each stream gained in one round.
pub struct Round {
    format: Encoding,
    /// For each stream, whole lines or records, framed as in its file.
    pub framed: Vec<Vec<u8>>,
}

impl Rounds {
    /// Starts at the beginning of the streams.
    pub fn new(settings: &Settings) -> Result<Self> {
        Ok(Self { streams: Streams::in_memory(settings)? })
    }

    /// How far the streams have advanced, as the number of spans that an average stream has had. In
    /// OTLP the newest of those spans are still waiting in their instances' queues.
    pub fn spans_per_stream(&self) -> u64 {
        self.streams.writers[0].progress
    }

    /// Advances towards `spans_per_stream`, though by no more than 16,384 at a time. To keep the
    /// rate of the settings, pass [`Settings::position_at`] the elapsed time. Returns `None` after
    /// the end.
    pub fn advance_to(&mut self, spans_per_stream: u64) -> Option<Round> {
        let (start, last) = (self.spans_per_stream(), self.streams.final_progress());
        if start == last {
            return None;
        }
        let end = spans_per_stream.clamp(start, last.min(start + ROUND_PROGRESS_MAX));
        self.streams.write_positions(start..end).expect("writing to memory cannot fail");
        let framed = self.streams.writers.iter_mut().map(Writer::take_buffer).collect();
        Some(Round { format: self.streams.settings.format, framed })
    }
}

impl Round {
    /// Each line or record without its framing, and its stream.
    pub fn iter(&self) -> impl Iterator<Item = (usize, &[u8])> {
        (0..self.framed.len())
            .flat_map(|stream| self.of(stream).map(move |record| (stream, record)))
    }

    /// The lines or records of one stream, without their framing.
    pub fn of(&self, stream: usize) -> impl Iterator<Item = &[u8]> {
        self.format.records(&self.framed[stream])
    }
}
