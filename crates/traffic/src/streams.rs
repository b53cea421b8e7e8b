//! A set of streams that are being generated, and advance together in rounds.

use std::fs;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, ensure};

use crate::encoding::Encoding;
use crate::endpoint::Endpoint;
use crate::lines::LineSource;
use crate::otlp::OtlpSource;
use crate::settings::Settings;
use crate::topic::Topic;
use crate::writer::{Destination, Step, Writer};

/// The furthest that a stream advances in one round. It bounds the memory that a round needs.
pub const ROUND_PROGRESS_MAX: u64 = 16_384;

/// Streams that exist but are still empty, so that a cluster can be started on them before they
/// fill.
pub struct Streams {
    pub(crate) settings: Settings,
    pub(crate) writers: Vec<Writer>,
    source: Source,
}

enum Source {
    Lines(Box<LineSource>),
    Otlp(Box<OtlpSource>),
}

impl Streams {
    /// Creates `dir` and a file for every stream. Files that hold spans already are refused.
    pub fn create(dir: &Path, settings: &Settings) -> Result<Self> {
        Self::create_only(dir, settings, &Vec::from_iter(0..settings.streams))
    }

    /// Creates just some of the streams. Each gets the same bytes as if all had been created.
    pub fn create_only(dir: &Path, settings: &Settings, only: &[usize]) -> Result<Self> {
        settings.validate()?;
        only.iter().try_for_each(|&stream| settings.validate_stream(stream))?;
        fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
        let writers = (0..settings.streams)
            .filter(|stream| only.contains(stream))
            .map(|stream| Ok(Writer::new(stream, Destination::file(dir, stream)?)));
        Ok(Self::new(settings, writers.collect::<Result<_>>()?))
    }

    /// Streams in the partitions of `topic`: those named in `only`, or all if that is empty.
    pub fn in_topic(topic: &Topic, settings: &Settings, only: &[usize]) -> Result<Self> {
        settings.validate()?;
        only.iter().try_for_each(|&stream| settings.validate_stream(stream))?;
        let writers =
            (topic.partitions(settings.streams, settings.format)?.into_iter().enumerate())
                .filter(|(stream, _)| only.is_empty() || only.contains(stream))
                .map(|(stream, partition)| Writer::new(stream, Destination::Partition(partition)));
        Ok(Self::new(settings, writers.collect()))
    }

    /// Streams that each send their records to the OTLP receiver at `url`, over a connection of
    /// their own: those named in `only`, or all if that is empty.
    pub fn to_endpoint(url: &str, settings: &Settings, only: &[usize]) -> Result<Self> {
        settings.validate()?;
        only.iter().try_for_each(|&stream| settings.validate_stream(stream))?;
        ensure!(settings.format == Encoding::OtlpProto, "an endpoint needs --format otlp-proto");
        let writers = (0..settings.streams)
            .filter(|stream| only.is_empty() || only.contains(stream))
            .map(|stream| Writer::new(stream, Destination::Endpoint(Endpoint::new(url))));
        Ok(Self::new(settings, writers.collect()))
    }

    /// Streams whose bytes stay in their writers' buffers.
    pub(crate) fn in_memory(settings: &Settings) -> Result<Self> {
        settings.validate()?;
        let writers = (0..settings.streams).map(|stream| Writer::new(stream, Destination::Memory));
        Ok(Self::new(settings, writers.collect()))
    }

    fn new(settings: &Settings, writers: Vec<Writer>) -> Self {
        let source = match settings.format {
            Encoding::Lines => Source::Lines(Box::new(LineSource::new(settings))),
            _ => Source::Otlp(Box::new(OtlpSource::new(settings, &writers))),
        };
        Self { settings: settings.clone(), writers, source }
    }

    /// Writes all spans as fast as it can, ends the streams and returns their size in bytes.
    pub fn write_backlog(self) -> Result<u64> {
        self.write_backlog_reporting(|_| Ok(()))
    }

    /// Like [`Streams::write_backlog`], but after each round tells `report` how many spans an
    /// average stream has had. An error from `report` stops the writing.
    pub fn write_backlog_reporting(
        mut self,
        mut report: impl FnMut(u64) -> Result<()>,
    ) -> Result<u64> {
        let final_progress = self.final_progress();
        for start in (0..final_progress).step_by(ROUND_PROGRESS_MAX as usize) {
            let end = final_progress.min(start + ROUND_PROGRESS_MAX);
            self.write_positions(start..end)?;
            report(end.min(self.settings.lines_per_stream()))?;
        }
        self.writers.iter_mut().try_for_each(Writer::end)?;
        Ok(self.writers.iter().map(|writer| writer.written_bytes).sum())
    }

    /// Advances every stream, for a caller with a pace of its own. The range counts the spans of an
    /// average stream, which for text lines are its positions, and must start where the last ended.
    pub fn write_positions(&mut self, positions: Range<u64>) -> Result<()> {
        self.round(&vec![Step { progress: positions, withheld_bytes: 0 }; self.writers.len()])
    }

    /// The progress at which all spans have been written.
    pub(crate) fn final_progress(&self) -> u64 {
        match &self.source {
            Source::Lines(_) => self.settings.lines_per_stream(),
            Source::Otlp(source) => source.final_progress(),
        }
    }

    /// Has each writer take its step.
    pub(crate) fn round(&mut self, steps: &[Step]) -> Result<()> {
        match &mut self.source {
            Source::Lines(source) => source.write(&mut self.writers, steps),
            Source::Otlp(source) => source.write(&mut self.writers, steps),
        }
    }
}
