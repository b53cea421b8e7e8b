//! `etg positions`: tells the streams' owner what may be deleted.

use std::io::Write;

use anyhow::Result;
use etg_core::{RestartPoint, WindowId};
use etg_source::TAIL_CHECKSUM_BYTES;
use etg_store::{Manifest, Store, StoreError};
use etg_stream::StreamId;
use serde::Serialize;

use crate::flags::StoreFlag;

#[derive(clap::Args)]
#[command(
    after_help = "What lies before NEEDED FROM is never read again, except by `etg repair`, \
    which reads from REPAIR FROM. Neither ever goes back. An offset is a file's byte, a \
    partition's offset, or a segment's number in a log of requests, which etg trims by itself. Free the start of a file with `fallocate --punch-hole`: its bytes must stay \
    where they are."
)]
pub struct Args {
    #[command(flatten)]
    store: StoreFlag,
    /// Print one JSON object a line, for each stream
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, Serialize)]
struct Place {
    position: u64,
    offset: u64,
}

#[derive(Serialize)]
struct Row {
    stream: String,
    needed_from: Place,
    repair_from: Place,
}

pub async fn run(args: Args) -> Result<()> {
    let (store, manifest) = args.store.open().await?;
    let rows = loop {
        match rows(&store, &manifest).await {
            Err(StoreError::Expired { .. }) => {}
            rows => break rows?,
        }
    };
    let mut out = crate::terminal::raw_stdout();
    if args.json {
        return rows
            .iter()
            .try_for_each(|row| Ok(writeln!(out, "{}", serde_json::to_string(row)?)?));
    }
    let width = rows.iter().map(|row| row.stream.len()).fold("STREAM".len(), usize::max);
    let mut line = |stream: &str, [a, b, c, d]: [String; 4]| {
        writeln!(out, "{stream:width$} {a:>14} {b:>16} {c:>14} {d:>16}")
    };
    line("STREAM", ["NEEDED FROM", "OFFSET", "REPAIR FROM", "OFFSET"].map(String::from))?;
    for Row { stream, needed_from: needed, repair_from: repair } in &rows {
        let numbers = [needed.position, needed.offset, repair.position, repair.offset];
        line(
            &etg_status::words::sanitize(stream, usize::MAX),
            numbers.map(|number| number.to_string()),
        )?;
    }
    Ok(())
}

async fn rows(store: &Store, manifest: &Manifest) -> Result<Vec<Row>, StoreError> {
    let low_watermark = store.low_watermark().await?.window;
    let (needed, repairable) = match store.latest_plan().await? {
        Some(latest) => {
            (starts(store, latest.finished_below).await?, starts(store, low_watermark).await?)
        }
        None => Default::default(),
    };
    store.check_retained(low_watermark).await?;
    let place = |starts: &[RestartPoint], index: usize| {
        let start = starts.get(index).copied().unwrap_or_default();
        let offset = match &manifest.topic {
            Some(topic) => start.offset.max(topic.start_offsets.get(index).copied().unwrap_or(0)),
            None if manifest.log.is_some() => start.offset,
            // A file is recognised by the bytes just before a block.
            None => start.offset.saturating_sub(TAIL_CHECKSUM_BYTES as u64),
        };
        Place { position: start.position.0, offset }
    };
    let row = |index| Row {
        stream: manifest.stream_name(StreamId(index as u32)),
        needed_from: place(&needed, index),
        repair_from: place(&repairable, index),
    };
    Ok((0..needed.len().max(manifest.streams.len())).map(row).collect())
}

/// For each stream, the start of the first block that `window` or a later one can read.
async fn starts(store: &Store, window: WindowId) -> Result<Vec<RestartPoint>, StoreError> {
    Ok(store.existing_plan(window).await?.streams.iter().map(|stream| stream.needed_from).collect())
}
