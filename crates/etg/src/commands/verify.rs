//! `etg verify`: holds a store against what the naive reference makes of its streams.

use std::fs::File;
use std::io::{self, BufReader, Read, Write};
use std::ops::Range;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use etg_core::{Cursor, Format, Interval, StreamEnd, StreamId};
use etg_kafka::{Client, Edge};
use etg_log::Log;
use etg_reference::{Expected, Flaw, Report, Rules};
use etg_source::{Ending, Filled, More, open_one};
use etg_store::{Manifest, Output, Sections, Store};
use tempfile::TempDir;

use super::cat;
use crate::flags::{Source, StoreFlag, StreamsFlags};

/// Neither success nor failure, so that no script takes a part of the answer for all of it.
const EXIT_UNFINISHED: u8 = 4;
const READ_BYTES: usize = 64 << 10;

#[derive(clap::Args)]
#[command(after_help = "Exits 0 if the store is right and complete, 4 if it is right so far but \
    unfinished, thinned by retention or made under changing error rules, and 1 if it is wrong or cannot be checked.")]
pub struct Args {
    #[command(flatten)]
    streams: StreamsFlags,
    #[command(flatten)]
    store: StoreFlag,
}

pub async fn run(args: Args) -> Result<ExitCode> {
    let (store, manifest) = args.store.open().await?;
    args.streams.check(&manifest)?;
    // The streams do not show which revision of the settings a span came under. So the output is held
    // to what all revisions promise alike.
    let log = store.settings_log(&manifest).await?;
    let rules = log.iter().flat_map(|settings| &settings.error_rules);
    let rules: Vec<_> = rules.map(ToString::to_string).collect();
    let have_rules_changed = log.iter().any(|it| it.error_rules != manifest.settings.error_rules);
    let has_lookback = log.iter().any(|settings| settings.bounds.lookback.is_some());

    // A running cluster may output spans that come after the streams are read here. So how much
    // of the output to check is settled first.
    let (mut so_far, mut late) = (ByteCount(0), Vec::new());
    let mut is_finished = store.has_ended().await?;
    if has_lookback {
        // These first, so that the trace of each is among those checked.
        let mut records = Output::new(store.clone()).with_sections(Sections::Late);
        is_finished = cat::copy(&mut records, &mut late).await?;
    }
    if !is_finished {
        let is_all = cat::copy(&mut Output::new(store.clone()), &mut so_far).await?;
        is_finished = is_all && !has_lookback;
    }
    let output_bytes = if is_finished { u64::MAX } else { so_far.0 };
    let rules = Rules::parse(&rules)?;
    let mut expected = read_streams(&args, (&store, &manifest), is_finished, &rules).await?;
    let (spans, malformed) = (expected.spans(), expected.malformed());
    // The streams do not show when a span entered them, so only a reach in lines can be judged.
    if let Some(reach) = log.iter().filter_map(|settings| settings.bounds.lines_alone()).min() {
        expected = expected.with_reach(reach);
    }
    if has_lookback {
        expected = expected.with_late_records(&late[..])?;
    }
    let report = check(store.clone(), output_bytes, expected).await?;

    let (due, is_right) = (report.count(Flaw::Missing), report.is_right());
    let units = if manifest.input == Format::Lines { "lines" } else { "records or spans" };
    let mut out = crate::terminal::raw_stdout();
    writeln!(out, "the streams hold {spans} spans and {malformed} malformed {units}")?;
    let low_watermark = store.low_watermark().await?.window;
    if low_watermark.0 > 0 {
        writeln!(
            out,
            "retention has deleted {low_watermark} windows, so {due} absent traces prove nothing"
        )?;
    } else if have_rules_changed && due > 0 {
        writeln!(out, "the error rules were changed, so {due} absent traces prove nothing")?;
    } else if is_finished {
        writeln!(out, "{report}{}", if is_right { "; the store is complete" } else { "" })?;
        return Ok(if is_right { ExitCode::SUCCESS } else { ExitCode::FAILURE });
    } else {
        writeln!(out, "the store is unfinished, with {due} traces still to come; so far it is")?;
    }
    let report = report.excuse_missing();
    writeln!(out, "{report}")?;
    Ok(if report.is_right() { EXIT_UNFINISHED.into() } else { ExitCode::FAILURE })
}

/// What the reference makes of the streams.
async fn read_streams(
    args: &Args,
    (store, manifest): (&Store, &Manifest),
    is_finished: bool,
    rules: &Rules,
) -> Result<Expected> {
    let input = manifest.input.to_string().parse()?;
    Ok(match &args.streams.source {
        Some(Source::Folder(folder)) if manifest.log.is_none() => {
            Expected::from_streams_of(input, folder, rules)?
        }
        None | Some(Source::Folder(_) | Source::Bucket(_)) => {
            let log = args.streams.open_log(&args.store.location, manifest).await?;
            Expected::from_streams_of(
                input,
                copy_log(&log, store, is_finished).await?.path(),
                rules,
            )?
        }
        Some(Source::Topic(address)) => {
            let properties = args.streams.config.properties()?.for_librdkafka()?;
            let config = properties.with_brokers(address).collect();
            let client = args.streams.config.client(address)?;
            let offsets = offsets(store, manifest, is_finished, client).await?;
            Expected::from_topic(input, &config, &address.topic, &offsets, rules)?
        }
    })
}

/// What the store is to hold of each partition: up to where it ended, or up to now.
async fn offsets(
    store: &Store,
    manifest: &Manifest,
    is_finished: bool,
    client: Client,
) -> Result<Vec<Range<u64>>> {
    let ends: Vec<_> = match store.latest_plan().await?.filter(|_| is_finished) {
        Some(last) => last.streams.iter().map(|stream| stream.indexed.offset).collect(),
        None => client.offsets(Edge::End).await?,
    };
    let starts = manifest.topic.iter().flat_map(|topic| topic.start_offsets.iter().copied());
    Ok(starts.chain(std::iter::repeat(0)).zip(ends).map(|(start, end)| start..end).collect())
}

/// Copies what the store is to hold of each slot into a temporary file, which the reference can read.
async fn copy_log(log: &Log, store: &Store, is_finished: bool) -> Result<TempDir> {
    let mut extents = log.extents().await?;
    ensure!(
        extents.iter().all(|extent| extent.start == 0),
        "the oldest segments of the log were deleted, so the output cannot be checked against it"
    );
    if let Some(last) = store.latest_plan().await?.filter(|_| is_finished) {
        extents = last.streams.iter().map(|stream| 0..stream.indexed.offset).collect();
    }
    let (folder, source) = (TempDir::new()?, log.source(Ending::Never));
    let mut buffer = vec![0; READ_BYTES];
    for (stream, extent) in (0..).map(StreamId).zip(extents) {
        let mut file = File::create(folder.path().join(format!("{:03}.log", stream.0)))?;
        let interval = [Interval { stream, from: Cursor::at(0), until: StreamEnd::at(extent.end) }];
        let mut reader = open_one(&source, &interval, usize::MAX).await?;
        loop {
            let Filled { bytes, more } = reader.read(&mut buffer, usize::MAX).await?;
            file.write_all(&buffer[..bytes])?;
            if more == More::None {
                break;
            }
        }
    }
    Ok(folder)
}

/// Checks the first `output_bytes` of what `etg cat --format items` would print.
async fn check(store: Store, output_bytes: u64, expected: Expected) -> Result<Report> {
    let (reader, mut writer) = io::pipe()?;
    let checker = tokio::task::spawn_blocking(move || {
        let mut reader = BufReader::with_capacity(READ_BYTES, reader);
        let report = expected.check(reader.by_ref().take(output_bytes))?;
        // The writer goes on to where the store stands by now.
        io::copy(&mut reader, &mut io::sink())?;
        Ok(report)
    });
    cat::copy(&mut Output::new(store), &mut writer).await?;
    drop(writer);
    checker.await?
}

struct ByteCount(u64);

impl Write for ByteCount {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0 += bytes.len() as u64;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
