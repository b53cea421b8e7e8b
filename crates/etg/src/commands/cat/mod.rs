//! `etg cat`: prints the traces in a store.

mod late;
mod parallel;
mod parquet;
mod printer;
mod retry;
mod select;
mod tree;
mod warnings;

use std::io::{self, IsTerminal, Write};

use anyhow::{Result, ensure};
use etg_core::OutputCounts;
use etg_otlp::{Encoder, JsonWriter};
use etg_status::words::several;
use etg_store::{History, Manifest, Next, Output, Page, Sections, Store, StoreError};
use etg_trace::Decoder;
use tracing::warn;

use self::late::LateRecords;
use self::parallel::ParallelPrinter;
use self::parquet::Parquet;
use self::printer::{Lines, Printer, Shown, Sink, Verbatim};
use self::retry::RetryPolicy;
use self::select::Selection;
use self::tree::Tree;
use self::warnings::Warnings;
use crate::abridging::{abridger, abridger_for_lines};
use crate::flags::StoreFlag;
use crate::reader_reports::report_damage;
use crate::{log, terminal};

/// The number of parts to prefetch from a bucket, which is enough for a large cluster's burst.
const PREFETCH_PARTS: usize = 12;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    store: StoreFlag,
    /// How to print a trace
    #[arg(long, value_enum, default_value_t = Format::Tree)]
    format: Format,
    /// Wait for the store and for new traces, until the streams have ended
    #[arg(long, short)]
    follow: bool,
    /// Print the late records instead: spans that came after their trace was output
    #[arg(long)]
    late: bool,
    /// Which traces to print
    #[arg(long, value_enum, default_value_t = Class::Error)]
    class: Class,
    #[command(flatten)]
    selection: Selection,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Class {
    /// Those with an error, whatever the policies say
    #[value(alias = "errors")]
    Error,
    /// Those without one that a policy keeps
    Sampled,
    /// Both. A sampled trace that fails later comes again, whole
    All,
}

impl Class {
    /// The sections with such traces, or with their `late` records.
    fn sections(self, late: bool) -> Sections {
        match (self, late) {
            (Self::Error, false) => Sections::Traces,
            (Self::Error, true) => Sections::Late,
            (Self::Sampled, false) => Sections::Sampled,
            (Self::Sampled, true) => Sections::SampledLate,
            (Self::All, false) => Sections::BothClasses,
            (Self::All, true) => Sections::LateOfBothClasses,
        }
    }
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    /// A call tree with the errors marked, for people
    Tree,
    /// The span lines byte for byte, then an empty line. OTLP spans are summarised as such lines
    Lines,
    /// A line with an OTLP JSON request, whatever the input was
    OtlpJson,
    /// Each span as it is stored: a line or a record in the input's encoding, then an empty one
    Items,
    /// One Parquet file with a row for each span, for DuckDB and the like
    Parquet,
}

pub async fn run(args: Args) -> Result<()> {
    log::start("cat".into());
    if matches!(args.format, Format::Parquet) {
        let is_finite = !args.follow && !args.selection.keeps_checkpoint();
        ensure!(
            is_finite,
            "a Parquet file is readable only at its end, so it takes neither --follow nor --checkpoint"
        );
        ensure!(!io::stdout().is_terminal(), "Parquet is binary; add `> spans.parquet`");
    }
    let (store, manifest) =
        if args.follow { args.store.wait().await? } else { args.store.open().await? };
    report_damage(&store, "cat", print_all(&args, store.clone(), manifest).await).await
}

async fn print_all(args: &Args, store: Store, manifest: Manifest) -> Result<()> {
    let is_drawn = matches!(args.format, Format::Tree);
    let warnings = Warnings::new(manifest.input, is_drawn);
    let printing = print(args, store.clone(), manifest.clone(), warnings.clone());
    // Only the tree says whether a trace is complete, and only a reach in time makes late records.
    if !is_drawn || args.late || manifest.settings.bounds.reach.millis.is_none() {
        return printing.await;
    }
    let from = args.selection.first_checkpoint(&store, &manifest).await?;
    LateRecords::new(store, args.class.sections(true), &manifest, from, warnings)
        .around(printing)
        .await
}

async fn print(args: &Args, store: Store, manifest: Manifest, warnings: Warnings) -> Result<()> {
    let (input, out) = (manifest.input, terminal::raw_stdout());
    let encoder = Encoder::new(input, manifest.rules());
    let mut out: Box<dyn Sink> = match (args.format, input) {
        (Format::Items, _) | (Format::Lines, etg_span::Format::Lines) => Box::new(Verbatim(out)),
        (Format::Lines, _) => Box::new(ParallelPrinter::<Lines, _>::new(input, encoder, out)),
        (Format::OtlpJson, _) => {
            Box::new(ParallelPrinter::<JsonWriter, _>::new(input, encoder, out))
        }
        (Format::Parquet, _) => {
            Box::new(Parquet::new(input, Decoder::new(input, manifest.rules()), io::stdout())?)
        }
        (Format::Tree, _) => {
            let out = anstream::stdout().lock();
            let style = Tree::new(warnings.clone(), args.late);
            Box::new(Printer { input, encoder, style, out })
        }
    };
    let sections = args.class.sections(args.late);
    if !args.selection.is_everything() {
        let copy =
            args.selection.copy((store, manifest), sections, args.follow, &mut *out, warnings);
        let copied = copy.await;
        // The traces before an error are printed too.
        return terminal::ignore_closed(copied.and(out.finish().map_err(Into::into)));
    }
    // Late records are a small share of their parts, so prefetching would mostly be wasted.
    let parts_ahead = if store.is_billed() && !args.late { PREFETCH_PARTS } else { 0 };
    let output = Output::new(store.clone()).with_history(History::new(&manifest));
    let mut output = output.with_sections(sections).with_prefetch(parts_ahead);
    output = match out.shows() {
        Shown::All => output,
        Shown::Names => output.with_abridger(abridger_for_lines(input)),
        Shown::BeginningsOfNames => output.with_abridger(abridger(input, &<_>::default())),
    };
    let printed = copy_with_warnings(&mut output, args.follow, &mut *out, Some(&warnings)).await;
    if let OutputCounts { late_records: late_records @ 1.., late_spans, .. } = output.counts() {
        // The reach may have been changed since the store was made.
        let latest = store.latest_plan().await.ok().flatten();
        warn!(
            "producers broke the reach of {}: `etg cat --late` prints {} with {} that came after \
             their traces were output",
            latest.as_ref().map_or(&manifest.settings, |plan| &plan.settings).bounds.reach,
            several(late_records, "late record"),
            several(late_spans, "span"),
        );
    }
    terminal::ignore_closed(printed.and(out.finish().map_err(Into::into)))
}

/// Writes the output so far to `out` as items, a page at a time. Returns whether the output has
/// ended.
pub async fn copy(output: &mut Output, out: &mut impl Write) -> Result<bool> {
    copy_with_warnings(output, false, &mut Verbatim(out), None).await
}

/// Like [`copy`], but waits for further output if `follow` is set. It also reports each trace
/// that is possibly incomplete to `warnings`.
async fn copy_with_warnings(
    output: &mut Output,
    follow: bool,
    out: &mut dyn Sink,
    warnings: Option<&Warnings>,
) -> Result<bool> {
    let mut retry = RetryPolicy::new(follow);
    loop {
        let mut next = output.next().await;
        if !matches!(next, Ok(Next::Page(_))) {
            out.flush()?;
        }
        if matches!(next, Ok(Next::Pending)) {
            next = output.check_if_due(retry.check_interval()).await.map(|()| Next::Pending);
        }
        match next {
            Ok(Next::Page(Page(text))) => {
                if let Some(warnings) = warnings.filter(|_| output.has_doubts()) {
                    warnings.report(&text, |id| output.doubts(id));
                }
                if let Some(warnings) = warnings {
                    warnings.note(&text, |id| output.notes(id).is_some_and(|it| it.is_open_ended));
                }
                out.follow(output.current_part().0)?;
                out.write_all(&text)?;
                retry.record_progress();
                continue;
            }
            Ok(Next::End) => return Ok(true),
            Ok(Next::Pending) if !follow => return Ok(false),
            Ok(Next::Pending) => {}
            Err(error @ StoreError::Expired { low_watermark, .. }) => {
                warn!("traces are skipped: {error} before they were read");
                output.skip_to(low_watermark);
                continue;
            }
            Err(error) => retry.tolerate_outage(error)?,
        }
        tokio::time::sleep(output.poll_interval()).await;
    }
}
