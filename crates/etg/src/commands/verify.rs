//! `etg verify`: holds a store against what the naive reference makes of its streams.

use std::fs::File;
use std::io::{self, BufReader, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::path::Path;
use std::process::ExitCode;

use anyhow::{Context, Result, bail};
use etg_core::Gaps;
use etg_kafka::{Clients, Edge};
use etg_log::{Log, LogSource};
use etg_reference::{Expected, Flaw, Report, Rules};
use etg_source::{
    Change, Ending, Filled, Holding, Inventory, LENGTH_ZEROS_MAX, More, RecordFile, SourceError,
    open_one,
};
use etg_span::Format;
use etg_status::words::several;
use etg_store::{Manifest, Output, Sections, Store, StoredPlan};
use etg_stream::{Cursor, Interval, Offset, StreamEnd, StreamId};
use tempfile::TempDir;

use super::accept_gap::freed::{first_boundary, freed_bytes};
use super::cat;
use crate::flags::folder::files_of;
use crate::flags::{Source, StoreFlag, StreamsFlags};
use crate::reader_reports::report_damage;
use crate::terminal;

/// Neither success nor failure, so that no script takes a part of the answer for all of it.
const EXIT_UNFINISHED: u8 = 4;
const READ_BYTES: usize = 64 << 10;

#[derive(clap::Args)]
#[command(after_help = "Exits 0 if the store is right and complete, 4 if it is right so far but \
    unfinished, thinned by retention, made under changing error rules or from streams that have been \
    trimmed since, and 1 if it is wrong or cannot be checked.")]
pub struct Args {
    #[command(flatten)]
    streams: StreamsFlags,
    #[command(flatten)]
    store: StoreFlag,
}

pub async fn run(args: Args) -> Result<ExitCode> {
    let (store, manifest) = args.store.open().await?;
    args.streams.check(&manifest)?;
    report_damage(&store, "verify", verify(args, store.clone(), manifest).await).await
}

async fn verify(args: Args, store: Store, manifest: Manifest) -> Result<ExitCode> {
    // The streams do not show which revision of the settings a span came under. So the output is held
    // to what all revisions promise alike.
    let log = store.settings_log(&manifest).await?;
    let rules = log.iter().flat_map(|settings| &settings.error_rules);
    let rules: Vec<_> = rules.map(ToString::to_string).collect();
    let have_rules_changed = log.iter().any(|it| it.error_rules != manifest.settings.error_rules);
    let has_lookback = log.iter().any(|settings| settings.bounds.lookback.is_some());

    // A running cluster may output spans that come after the streams are read here. So how much
    // of the output to check is settled first.
    let (mut output, mut late) = (Output::new(store.clone()), Vec::new());
    let mut is_finished = store.has_ended().await?;
    if has_lookback {
        // These first, so that the trace of each is among those checked.
        let mut records = Output::new(store.clone()).with_sections(Sections::Late);
        is_finished = cat::copy(&mut records, &mut late).await?;
    }
    if !is_finished {
        let mut so_far = Output::new(store.clone());
        is_finished = cat::copy(&mut so_far, &mut io::sink()).await? && !has_lookback;
        // A place, and not an amount, because retention moves the start of the output meanwhile.
        output = output.until(so_far.awaited());
    }
    // The reference knows no policies, so the sampled traces are held only against their checksums.
    let mut sampled = Output::new(store.clone()).with_sections(Sections::AllSampled);
    cat::copy(&mut sampled, &mut io::sink()).await?;
    let rules = Rules::parse(&rules)?;
    let gaps = store.gaps(&manifest).await?;
    let (mut expected, is_trimmed) =
        read_streams(&args, (&store, &manifest), is_finished, &rules).await?;
    let (spans, malformed) = (expected.spans(), expected.malformed());
    // The streams do not show when a span entered them, so only a reach in lines can be judged.
    let reach = log.iter().filter_map(|settings| settings.bounds.lines_alone()).min();
    match reach {
        _ if is_trimmed => expected = expected.of_partial_streams(),
        // The reference counts the lines of each rotated file from 0.
        Some(_)
            if store
                .file_map(0)
                .await?
                .is_some_and(|it| it.has_rotated(manifest.streams.len())) => {}
        Some(reach) => expected = expected.with_reach(reach),
        None => expected = expected.with_reach_in_time(),
    }
    if has_lookback {
        expected = expected.with_late_records(&late[..])?;
    }
    let (report, parts_given_up) = check(output, expected).await?;

    let units = if manifest.input == Format::Lines { "lines" } else { "records or spans" };
    let mut out = Vec::new();
    writeln!(out, "the streams hold {spans} spans and {malformed} malformed {units}")?;
    let streams = store.latest_plan().await?.map(|plan| plan.streams.clone()).unwrap_or_default();
    let limits = Limits {
        skipped_records: streams.iter().map(|it| it.totals.skipped_records).sum(),
        is_finished,
        is_trimmed,
        have_rules_changed,
        windows_deleted: store.low_watermark().await?.window.0,
        // Where a store began in a topic counts as a gap, but nothing was given up there.
        has_gaps: gaps.in_force().count() > usize::from(manifest.begins_in_mid_stream()),
        parts_given_up,
    };
    let code = limits.conclude(report, &mut out)?;
    terminal::print_raw(&out)?;
    Ok(code)
}

/// What keeps a check from being conclusive.
struct Limits {
    is_finished: bool,
    is_trimmed: bool,
    have_rules_changed: bool,
    windows_deleted: u64,
    has_gaps: bool,
    parts_given_up: u64,
    skipped_records: u64,
}

impl Limits {
    /// Prints what could not be checked and the verdict on the rest, and returns the exit code.
    fn conclude(&self, mut report: Report, out: &mut impl Write) -> Result<ExitCode> {
        let (absent, windows) = (report.count(Flaw::Missing), self.windows_deleted);
        if self.is_trimmed {
            writeln!(
                out,
                "older spans were deleted from the streams, so {} could not be checked in full, nor \
                 whether any from that time is missing",
                several(report.unchecked(), "trace")
            )?;
        }
        if self.skipped_records > 0 {
            writeln!(
                out,
                "{} could not be used, so the spans in there are neither in the store nor in this check",
                several(self.skipped_records, "record")
            )?;
        }
        if report.with_giants() > 0 {
            let traces = several(report.with_giants(), "trace");
            writeln!(
                out,
                "in {traces} with a span of over 16 MiB, the content of that span could not be checked"
            )?;
        }
        let cause = match self.parts_given_up {
            parts @ 1.. => Some(format!("an operator has given up {}", several(parts, "part"))),
            _ if self.has_gaps => Some("an operator has accepted a gap".into()),
            _ if windows > 0 => Some(format!("retention has deleted {windows} windows")),
            _ if self.have_rules_changed && absent > 0 => {
                Some("the error rules were changed".into())
            }
            _ => None,
        };
        report = if cause.is_some() { report.excuse_passed_over() } else { report };
        let is_all_due = cause.is_none() && self.is_finished;
        match cause {
            Some(cause) => writeln!(out, "{cause}, so {absent} absent traces prove nothing")?,
            None if self.is_finished => {}
            None => writeln!(
                out,
                "the store is unfinished, with {absent} traces still to come; so far it is"
            )?,
        }
        report = if is_all_due { report } else { report.excuse_missing() };
        report = if self.has_gaps { report.excuse_partial() } else { report };
        let is_complete = report.is_right() && is_all_due && !self.is_trimmed;
        let is_whole = is_complete && self.skipped_records == 0;
        writeln!(out, "{report}{}", if is_whole { "; the store is complete" } else { "" })?;
        Ok(match report.is_right() {
            true if is_complete => ExitCode::SUCCESS,
            true => EXIT_UNFINISHED.into(),
            false => ExitCode::FAILURE,
        })
    }
}

/// What the reference makes of the streams, and whether they lack any of what the store was made from.
async fn read_streams(
    args: &Args,
    (store, manifest): (&Store, &Manifest),
    is_finished: bool,
    rules: &Rules,
) -> Result<(Expected, bool)> {
    let input = manifest.input.to_string().parse()?;
    let firsts = Vec::from_iter(manifest.first_positions().iter().map(|it| it.0));
    Ok(match &args.streams.source {
        Some(Source::Folder(folder)) if manifest.log.is_none() => {
            let (files, gaps) =
                (files_of(folder, store, manifest, true)?, store.gaps(manifest).await?);
            let files = files
                .inventory()
                .await
                .with_context(|| format!("cannot read {}", folder.display()))?;
            if files.map().has_rotated(manifest.streams.len()) || manifest.pattern.is_some() {
                let copy = copy_extents(
                    &files,
                    (&gaps, manifest.input),
                    store.latest_plan().await?.filter(|_| is_finished),
                )?;
                return Ok((
                    Expected::from_streams_of(input, copy.path(), rules)?,
                    !files.is_whole() || files.holdings().any(|it| freed_within(&it).is_some()),
                ));
            }
            let is_trimmed = has_freed_start(folder, manifest)?;
            let mended = without_tears(folder, manifest, &gaps, is_trimmed)?;
            let folder = mended.as_ref().map_or(&**folder, TempDir::path);
            (
                Expected::from_streams_of(input, folder, rules)?.with_first_positions(&firsts),
                is_trimmed,
            )
        }
        None | Some(Source::Folder(_) | Source::Bucket(_)) => {
            let log = args.streams.open_log(&args.store.location, manifest).await?;
            let (copy, is_trimmed) = copy_log(&log, store, manifest, is_finished).await?;
            (Expected::from_streams_of(input, copy.path(), rules)?, is_trimmed)
        }
        Some(Source::Topic(address)) => {
            let properties = args.streams.config.properties()?.for_librdkafka()?;
            let config = properties.with_brokers(address).collect();
            let client = args.streams.config.clients(address, manifest)?;
            let (offsets, is_trimmed) = offsets(store, manifest, is_finished, client).await?;
            let origin = manifest.topic.clone().unwrap_or_default();
            let partitions = (0..).map(|it| origin.partition_of(StreamId(it))).zip(offsets);
            let expected =
                Expected::from_partitions(input, &config, &Vec::from_iter(partitions), rules)?;
            (expected.with_first_positions(&firsts), is_trimmed)
        }
    })
}

/// How many bytes at the start of the file of `holding` were freed, if some of them were the extent's.
fn freed_within(holding: &Holding) -> Option<u64> {
    freed_bytes(holding.path()).filter(|&it| it > holding.extent.start + LENGTH_ZEROS_MAX)
}

/// A folder with a `*.log` file for each extent of the `files`, in their order, up to the `last` plan and without the `gaps`. One
/// that is a whole file is only linked.
fn copy_extents(
    files: &Inventory,
    (gaps, format): (&Gaps, Format),
    last: Option<StoredPlan>,
) -> Result<TempDir> {
    let folder = TempDir::new()?;
    File::create(folder.path().join("empty.log"))?;
    for holding in files.holdings() {
        let (stream, extent) = (holding.stream, holding.extent);
        let until = last
            .as_ref()
            .map(|it| it.streams.get(stream.index()).map_or(0, |it| it.indexed.offset));
        let end = extent.offset_of(holding.bytes().end).min(until.unwrap_or(Offset::MAX));
        let first = match freed_within(&holding) {
            Some(freed) => first_boundary(holding.path(), format, freed)?
                .map_or(end, |it| extent.offset_of(it)),
            None => extent.offset,
        };
        for offsets in gaps.outside(stream, first..end) {
            let path = folder.path().join(format!("{:010}-{:020}.log", stream.0, offsets.start));
            let (mut file, start) = (File::open(holding.path())?, extent.byte_at(offsets.start));
            if (start, extent.byte_at(offsets.end)) == (0, file.metadata()?.len()) {
                std::os::unix::fs::symlink(std::path::absolute(holding.path())?, path)?;
            } else {
                file.seek(SeekFrom::Start(start))?;
                io::copy(&mut file.take(offsets.end - offsets.start), &mut File::create(path)?)?;
            }
        }
    }
    Ok(folder)
}

/// If any file has torn records that were given up: a folder in which a malformed record takes the place of each. So it does for
/// a freed start in protobuf, which may end within a record.
///
/// It fails at any other tear, as the reference would miss the rest of that file just as the store may have.
fn without_tears(
    folder: &Path,
    manifest: &Manifest,
    gaps: &Gaps,
    is_trimmed: bool,
) -> Result<Option<TempDir>> {
    const MALFORMED_RECORD: [u8; 5] = [0, 0, 0, 1, 0xff];
    let streams = (0..).map(StreamId).zip(&manifest.streams);
    if manifest.input != Format::OtlpProto {
        return Ok(None);
    }
    let mut starts = Vec::new();
    for (stream, name) in streams.clone() {
        let path = folder.join(name);
        let start = match freed_bytes(&path).filter(|_| is_trimmed) {
            Some(freed) => {
                first_boundary(&path, manifest.input, freed)?.unwrap_or(path.metadata()?.len())
            }
            None => 0,
        };
        starts.push(start);
        if let Some(tear) =
            RecordFile::new(File::open(&path)?)?.tears(Cursor::at(start), gaps, stream)?.first()
        {
            bail!(
                "the store cannot be checked: stream {name} {}. Run `etg accept-gap` if the cluster has halted \
                 there. If it has gone past that place, the store lacks spans; start a new one",
                Change::Torn(tear.clone())
            );
        }
    }
    if !gaps.in_force().any(|(_, gap)| gap.is_of_tears) && !is_trimmed {
        return Ok(None);
    }
    let mended = TempDir::new()?;
    for (stream, name) in streams {
        let (mut file, mut copy) =
            (File::open(folder.join(name))?, File::create(mended.path().join(name))?);
        let start = starts[stream.index()];
        let mut tears = Vec::from_iter((start > 0).then_some(0..start));
        tears.extend(gaps.tears(stream).filter(|tear| tear.end > start));
        tears.sort_by_key(|tear| tear.start);
        for tear in tears {
            let before = tear.start.saturating_sub(file.stream_position()?);
            io::copy(&mut (&file).take(before), &mut copy)?;
            copy.write_all(&MALFORMED_RECORD)?;
            file.seek(SeekFrom::Start(tear.end))?;
        }
        io::copy(&mut file, &mut copy)?;
    }
    Ok(Some(mended))
}

/// Whether the owner of the files has punched a hole into the start of one, which then reads as zeros. In protobuf,
/// a few zeros may also be empty records.
fn has_freed_start(folder: &Path, manifest: &Manifest) -> io::Result<bool> {
    let zeros = if manifest.input == Format::OtlpProto { 4096 } else { 8 };
    for name in &manifest.streams {
        let mut start = Vec::new();
        File::open(folder.join(name))?.take(zeros).read_to_end(&mut start)?;
        if start == vec![0; zeros as usize] {
            return Ok(true);
        }
    }
    Ok(false)
}

/// What the store is to hold of each partition: up to where it ended, or up to now. The start is
/// left out if Kafka has deleted it, which the second result says.
async fn offsets(
    store: &Store,
    manifest: &Manifest,
    is_finished: bool,
    client: Clients,
) -> Result<(Vec<Range<u64>>, bool)> {
    let ends: Vec<_> = match store.latest_plan().await?.filter(|_| is_finished) {
        Some(last) => last.streams.iter().map(|stream| stream.indexed.offset).collect(),
        None => client.offsets(Edge::End).await?,
    };
    let starts = manifest.topic.iter().flat_map(|topic| topic.start_offsets.iter().copied());
    let starts = starts.chain(std::iter::repeat(0)).zip(client.offsets(Edge::Start).await?);
    let is_trimmed = starts.clone().any(|(start, oldest)| start < oldest);
    let ranges = starts.zip(ends).map(|((start, oldest), end)| start.max(oldest)..end);
    Ok((ranges.collect(), is_trimmed))
}

/// Copies what the store is to hold of each slot into a temporary file, which the reference can read.
/// Also returns whether any segment was left out, because it is deleted or given up.
async fn copy_log(
    log: &Log,
    store: &Store,
    manifest: &Manifest,
    is_finished: bool,
) -> Result<(TempDir, bool)> {
    let (mut extents, gaps) = (log.extents().await?, store.gaps(manifest).await?);
    if let Some(last) = store.latest_plan().await?.filter(|_| is_finished) {
        let ends = last.streams.iter().map(|stream| stream.indexed.offset);
        extents = extents.iter().zip(ends).map(|(extent, end)| extent.start..end).collect();
    }
    let (folder, source) = (TempDir::new()?, log.source(Ending::Never));
    // A migration copies only the requests that are still needed, and numbers them from 0.
    let mut is_trimmed = gaps.in_force().next().is_some() || manifest.migrated.is_some();
    for (slot, mut extent) in (0..).map(StreamId).zip(extents) {
        let path = folder.path().join(format!("{:03}.log", slot.0));
        loop {
            let ranges = gaps.outside(slot, extent.clone());
            match copy_slot(&source, slot, ranges, File::create(&path)?).await {
                Ok(()) => break,
                // A running cluster has trimmed the slot meanwhile.
                Err(SourceError::Changed(Change::Trimmed(deleted))) => extent.start = deleted.end,
                Err(SourceError::Changed(change)) => {
                    bail!("stream {} {}", manifest.stream_name(slot), change.with_remedy(true));
                }
                Err(error) => return Err(error.into()),
            }
        }
        is_trimmed |= extent.start > 0;
    }
    Ok((folder, is_trimmed))
}

async fn copy_slot(
    source: &LogSource,
    stream: StreamId,
    ranges: Vec<Range<Offset>>,
    mut file: File,
) -> Result<(), SourceError> {
    let mut buffer = vec![0; READ_BYTES];
    for Range { start, end } in ranges {
        let interval = [Interval { stream, from: Cursor::at(start), until: StreamEnd::at(end) }];
        let mut reader = open_one(source, &interval, usize::MAX).await?;
        loop {
            let Filled { bytes, more } = reader.read(&mut buffer, usize::MAX).await?;
            file.write_all(&buffer[..bytes])?;
            if more == More::None {
                break;
            }
        }
    }
    Ok(())
}

/// Checks `output`. Also returns how many of its parts were given up.
async fn check(mut output: Output, expected: Expected) -> Result<(Report, u64)> {
    let (reader, mut writer) = io::pipe()?;
    let checker = tokio::task::spawn_blocking(move || {
        let mut reader = BufReader::with_capacity(READ_BYTES, reader);
        let report = expected.check(&mut reader)?;
        // The check may end early, and the writer must not fail for that.
        io::copy(&mut reader, &mut io::sink())?;
        anyhow::Ok(report)
    });
    cat::copy(&mut output, &mut writer).await?;
    drop(writer);
    Ok((checker.await??, output.parts_given_up()))
}
