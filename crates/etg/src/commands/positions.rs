//! `etg positions`: tells the streams' owner what may be deleted.

use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result};
use etg_core::{RestartPoint, WindowId};
use etg_source::{Holding, Inventory, TAIL_CHECKSUM_BYTES};
use etg_store::{Manifest, Store, StoreError};
use etg_stream::StreamId;
use serde::Serialize;

use crate::flags::folder::files_of;
use crate::flags::{Source, StoreFlag};

#[derive(clap::Args)]
#[command(
    after_help = "What lies before NEEDED FROM is never read again, except by `etg repair`, \
    which reads from REPAIR FROM. Neither ever goes back. An offset is a file's byte, a \
    partition's offset, or a segment's number in a log of requests, which etg trims by itself. Free the start of a file with `fallocate --punch-hole`: its bytes must stay \
    where they are. Files are listed as they are called now, and a rotated one may be deleted once it is not listed."
)]
pub struct Args {
    #[command(flatten)]
    store: StoreFlag,
    /// The folder of the files, if it is not where the store was made from it
    #[arg(long, value_name = "DIR")]
    streams: Option<Source>,
    /// Print one JSON object a line, for each stream or file
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, Default, Serialize)]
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
    let starts = loop {
        match Starts::read(&store).await {
            Err(StoreError::Expired { .. }) => {}
            starts => break starts?,
        }
    };
    let rows = match inventory(&args, &store, &manifest).await? {
        Some(files) => starts.of_files(&files, &manifest),
        None => starts.of_streams(&manifest),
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

/// The store's files as they are now, unless it has none, or they are elsewhere and have never rotated.
async fn inventory(args: &Args, store: &Store, manifest: &Manifest) -> Result<Option<Inventory>> {
    if manifest.has_record_offsets() {
        return Ok(None);
    }
    let folder = match &args.streams {
        Some(Source::Folder(folder)) => folder.to_path_buf(),
        _ => store.streams_folder(manifest).await?.map(PathBuf::from).unwrap_or_default(),
    };
    let has_rotated =
        store.file_map(0).await?.is_some_and(|it| it.has_rotated(manifest.streams.len()));
    let files = files_of(&folder, store, manifest, true)?.inventory().await;
    let is_here = |files: &Inventory| files.is_home() || files.has_all_open_files();
    if !has_rotated && !files.as_ref().is_ok_and(is_here) {
        return Ok(None);
    }
    let advice = || {
        format!("the store's files are not in {}; give their folder as --streams", folder.display())
    };
    Some(files.with_context(advice)?).filter(is_here).with_context(advice).map(Some)
}

/// For each stream, from where it is needed, and from where a repair may read it.
struct Starts([Vec<RestartPoint>; 2]);

impl Starts {
    async fn read(store: &Store) -> Result<Self, StoreError> {
        let low_watermark = store.low_watermark().await?.window;
        let starts = match store.latest_plan().await? {
            Some(latest) => {
                [starts(store, latest.finished_below).await?, starts(store, low_watermark).await?]
            }
            None => Default::default(),
        };
        store.check_retained(low_watermark).await.map(|()| Self(starts))
    }

    fn of(&self, stream: StreamId) -> [RestartPoint; 2] {
        self.0.each_ref().map(|it| it.get(stream.index()).copied().unwrap_or_default())
    }

    fn of_streams(&self, manifest: &Manifest) -> Vec<Row> {
        let row = |stream: StreamId| {
            let [needed_from, repair_from] = self.of(stream).map(|start| {
                let offset = match &manifest.topic {
                    Some(topic) => start
                        .offset
                        .max(topic.start_offsets.get(stream.index()).copied().unwrap_or(0)),
                    None if manifest.log.is_some() => start.offset,
                    None => before_checksum(start.offset),
                };
                Place { position: start.position.0, offset }
            });
            Row { stream: manifest.stream_name(stream), needed_from, repair_from }
        };
        (0..self.0[0].len().max(manifest.streams.len()) as u32).map(StreamId).map(row).collect()
    }

    /// A row for each file that is needed. Its positions are those of its stream.
    fn of_files(&self, files: &Inventory, manifest: &Manifest) -> Vec<Row> {
        let is_needed = |it: &Holding| {
            files.is_needed(it, self.of(it.stream)[0].offset, manifest.may_gain_streams())
        };
        let mut rows = Vec::<Row>::new();
        for holding in files.holdings().filter(is_needed) {
            let [needed_from, repair_from] = self.of(holding.stream).map(|start| {
                let byte = files.needed_byte(&holding, start.offset);
                Place { position: start.position.0, offset: before_checksum(byte) }
            });
            for row in holding.names().map(|it| Row { stream: it.into(), needed_from, repair_from })
            {
                // A renamed file that has grown again has several extents.
                match rows.iter_mut().find(|it| it.stream == row.stream) {
                    Some(other) if row.needed_from.offset < other.needed_from.offset => {
                        *other = row
                    }
                    Some(_) => {}
                    None => rows.push(row),
                }
            }
        }
        let (needed_from, repair_from) = Default::default();
        rows.extend(files.awaited().map(|it| Row { stream: it.into(), needed_from, repair_from }));
        rows
    }
}

/// A file is recognised by the bytes just before a block.
fn before_checksum(byte: u64) -> u64 {
    byte.saturating_sub(TAIL_CHECKSUM_BYTES as u64)
}

/// For each stream, the start of the first block that `window` or a later one can read.
async fn starts(store: &Store, window: WindowId) -> Result<Vec<RestartPoint>, StoreError> {
    Ok(store.existing_plan(window).await?.streams.iter().map(|stream| stream.needed_from).collect())
}
