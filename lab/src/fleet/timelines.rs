//! When each stream reached each position, as `etg generate --timeline` saved it.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, bail};

/// A stream's length after a write, and the Unix time in microseconds.
type Mark = (u64, u64);

pub struct Timelines(pub BTreeMap<u64, Vec<Mark>>);

impl Timelines {
    pub fn read(paths: &[PathBuf]) -> Result<Self> {
        let mut streams = BTreeMap::<_, Vec<_>>::new();
        for path in paths {
            let text = fs::read_to_string(path).with_context(|| format!("cannot read {path:?}"))?;
            for line in text.lines() {
                let numbers: Vec<u64> =
                    line.split(' ').map(str::parse).collect::<Result<_, _>>()?;
                let [stream, lines, unix_us] = numbers[..] else {
                    bail!("{path:?} is no timeline")
                };
                streams.entry(stream).or_default().push((lines, unix_us));
            }
        }
        Ok(Self(streams))
    }

    /// How many lines or records each stream ended with.
    pub fn lengths(&self) -> BTreeMap<u64, u64> {
        self.0.iter().map(|(&stream, marks)| (stream, marks[marks.len() - 1].0)).collect()
    }

    /// When `stream` got the line or record at `position`, or else when it ended.
    pub fn reached_us(&self, stream: u64, position: u64) -> u64 {
        reached_us(&self.0[&stream], position)
    }

    pub fn all_reached_us(&self, position: u64) -> u64 {
        self.0.values().map(|marks| reached_us(marks, position)).max().unwrap_or_default()
    }
}

fn reached_us(marks: &[Mark], position: u64) -> u64 {
    marks[marks.partition_point(|mark| mark.0 <= position).min(marks.len() - 1)].1
}
