//! Finding one trace in the streams, with a collector of our own, so that the cluster's are spared.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail};
use etg_cluster::protocol::{Answer, Call, wire};
use etg_cluster::{Collector, CollectorLimits, Node};
use etg_core::{Filter, StreamId, TraceId};
use etg_otlp::Encoder;
use etg_source::BLOCK_BYTES_MAX;
use etg_status::Saved;
use etg_store::{Manifest, Store};

use crate::flags::{EndFlags, StreamsFlags};

const MEMORY_BYTES: u64 = 128 << 20;

/// What the streams hold of a trace.
#[derive(Default)]
pub struct Traceable {
    pub spans: u64,
    /// The lowest position of one of them.
    pub lowest: Option<u64>,
    /// Whether one of them lies before the output position of its stream.
    pub is_passed: bool,
    /// Each stream's first error span.
    pub errors: Vec<(StreamId, u64)>,
    /// How far each stream was searched.
    pub ends: Vec<u64>,
}

struct Search<'a> {
    collector: Collector,
    manifest: &'a Manifest,
    ids: &'a BTreeSet<TraceId>,
    saved: &'a Saved,
    found: Traceable,
}

/// Reads all streams from their start to their present end.
pub async fn find(
    flags: &StreamsFlags,
    (store, manifest): (&Store, &Manifest),
    ids: &BTreeSet<TraceId>,
    saved: &Saved,
) -> Result<Traceable> {
    // A last line without its newline counts only if the cluster took it for one.
    let end = EndFlags { follow: !saved.has_ended, ..EndFlags::default() };
    let streams = flags.open(store, manifest, &end, MEMORY_BYTES).await?.streams;
    for (id, scanned) in (0..).map(StreamId).zip(&saved.scanned) {
        let check = || anyhow::Ok(streams.open(id)?.check(scanned)?);
        check().with_context(|| format!("stream {}", manifest.stream_name(id)))?;
    }
    let (rules, limits) = (manifest.rules(), CollectorLimits::within(MEMORY_BYTES));
    let collector = Collector::new(streams, manifest.input, rules, limits);
    let mut search = Search { collector, manifest, ids, saved, found: Traceable::default() };
    let positions = saved.scanned.iter().map(|cursor| cursor.position.0).sum();
    let bar = super::display::progress_bar("Looking in the streams", positions);
    for stream in 0..saved.scanned.len() as u32 {
        let name = || format!("stream {}", manifest.stream_name(StreamId(stream)));
        search.read_stream(stream, |positions| bar.inc(positions)).await.with_context(name)?;
    }
    Ok(search.found)
}

impl Search<'_> {
    async fn read_stream(&mut self, stream: u32, advance: impl Fn(u64)) -> Result<()> {
        let mut start = wire::Cursor::default();
        loop {
            let scan = wire::Scan {
                stream,
                block: Some(wire::Block { start: Some(start), end: Some(start) }),
                bytes_max: BLOCK_BYTES_MAX as u32,
                needed_from: vec![u64::MAX; stream as usize + 1],
                until: None,
            };
            let Answer::Scanned(wire::Scanned { end: Some(end), caught_up, .. }) =
                self.collector.call(Call::Scan(scan)).await?
            else {
                bail!("a scan has no end");
            };
            self.pull(stream, start, end).await?;
            advance(end.position - std::mem::replace(&mut start, end).position);
            if caught_up {
                self.found.ends.push(end.position);
                return Ok(());
            }
        }
    }

    async fn pull(&mut self, stream: u32, start: wire::Cursor, end: wire::Cursor) -> Result<()> {
        let filter = Filter::encode(u32::BITS, self.ids.iter().map(|id| id.fingerprint()));
        let blocks = vec![wire::Block { start: Some(start), end: Some(end) }];
        let (mut framed, mut positions) = (Vec::new(), Vec::new());
        let (mut resume_at, mut skip_bytes) = (Some(start.position), 0);
        while let Some(from_position) = resume_at {
            let (blocks, to_position) = (blocks.clone(), end.position);
            let slice = Some(wire::Slice { stream, blocks, from_position, to_position });
            let pull =
                wire::Pull { slice, filter: filter.clone().into(), skip_bytes, is_brief: false };
            let Answer::Spans(spans) = self.collector.call(Call::Pull(pull)).await? else {
                bail!("a pull has no spans");
            };
            framed.extend(&spans.items);
            positions.extend(spans.steps.iter().scan(0, |position, step| {
                *position += step;
                Some(*position)
            }));
            (resume_at, skip_bytes) = (spans.resume_at, spans.skip_bytes);
        }
        for (item, position) in self.manifest.input.items(&framed).zip(positions) {
            self.note(StreamId(stream), position, item);
        }
        Ok(())
    }

    fn note(&mut self, stream: StreamId, position: u64, item: &[u8]) {
        let (input, found) = (self.manifest.input, &mut self.found);
        // The filter knows only fingerprints.
        if input.sort_key(item).is_some_and(|(id, _)| self.ids.contains(&id)) {
            found.spans += 1;
            found.lowest = Some(found.lowest.map_or(position, |lowest| lowest.min(position)));
            found.is_passed |= position < self.saved.output_until[stream.index()].0;
            let is_first = found.errors.last().is_none_or(|&(last, _)| last != stream);
            if is_first && Encoder::new(input, self.manifest.rules()).is_error(item) {
                found.errors.push((stream, position));
            }
        }
    }
}
