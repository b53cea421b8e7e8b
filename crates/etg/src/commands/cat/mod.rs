//! `etg cat`: prints the traces in a store.

mod archive;
mod filter;
mod late;
mod parallel;
mod parquet;
mod pipe;
mod printer;
mod resume;
mod retry;
mod select;
mod tree;
mod warnings;

use std::io::{self, IsTerminal, Write};

use anyhow::{Result, ensure};
use etg_core::OutputCounts;
use etg_otlp::JsonWriter;
use etg_status::words::several;
use etg_store::{History, Manifest, Next, Output, Page, Sections, Store, StoreError};
use etg_trace::Decoder;
use tracing::warn;

use self::archive::{Archive, Continuing};
use self::late::{LateRecords, LateSpans};
use self::parallel::ParallelPrinter;
use self::parquet::Parquet;
use self::printer::{Converter, Items, Lines, Style, Text};
use self::retry::RetryPolicy;
use self::select::Selection;
use self::tree::Tree;
use self::warnings::warn_of_doubts_in;
use crate::flags::StoreFlag;
use crate::reader_reports::report_damage;
use crate::{log, terminal};

/// The number of parts to prefetch from a bucket, which is enough for a large cluster's burst.
const BUCKET_PARTS_AHEAD: usize = 12;
/// From a folder, they are prefetched only so that other threads decompress them.
const FOLDER_PARTS_AHEAD: usize = 1;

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
    let print = async {
        let is_text =
            !matches!((args.format, manifest.input), (Format::Items, etg_span::Format::OtlpProto));
        let archive = args.selection.archive(&store, &manifest, is_text).await?;
        Cat { args: &args, store: &store, manifest, archive }.print().await
    };
    report_damage(&store, "cat", print.await).await
}

struct Cat<'a> {
    args: &'a Args,
    store: &'a Store,
    manifest: Manifest,
    archive: Option<Archive>,
}

impl Cat<'_> {
    async fn print(&self) -> Result<()> {
        let (args, input, out) = (
            self.args,
            self.manifest.input,
            Continuing(self.archive.clone(), terminal::raw_stdout()),
        );
        let printed = match (args.format, input) {
            (Format::Items, _) | (Format::Lines, etg_span::Format::Lines) => {
                match args.selection.is_everything() {
                    true => self.copy(out).await,
                    false => self.convert(|| Items(input), out, None).await,
                }
            }
            (Format::Lines, _) => self.convert(|| Lines, out, None).await,
            (Format::OtlpJson, _) => self.convert(JsonWriter::default, out, None).await,
            (Format::Parquet, _) => {
                let style = || Parquet::new(input, Decoder::new(input, self.manifest.rules()));
                self.convert(style, parquet::new_file(io::stdout())?, None).await
            }
            (Format::Tree, _) => {
                let late = LateSpans::default();
                // Only a reach in time makes late records.
                let has_late = !args.late && self.manifest.settings.bounds.reach.millis.is_some();
                let style = || Tree::new(input, late.clone(), args.late);
                self.convert(
                    style,
                    Continuing(self.archive.clone(), anstream::stdout()),
                    has_late.then(|| late.clone()),
                )
                .await
            }
        };
        terminal::ignore_closed(printed)
    }

    /// Prints all pages as they are.
    async fn copy(&self, mut out: impl Write) -> Result<()> {
        let output = Output::new(self.store.clone()).with_history(History::new(&self.manifest));
        let mut output = output.with_sections(self.sections()).with_prefetch(self.parts_ahead());
        let warned = Some(self.manifest.input);
        let copied = copy_with_warnings(&mut output, self.args.follow, &mut out, warned).await;
        self.warn_of_late_records(output.counts()).await;
        copied.and(out.flush().map_err(Into::into))
    }

    /// Prints the chosen traces in a `style`. If that shows `late` spans, those are looked for meanwhile.
    async fn convert<S: Style>(
        &self,
        style: impl Fn() -> S,
        sink: impl printer::Sink<Text<S>>,
        late: Option<LateSpans>,
    ) -> Result<()> {
        let Self { args, store, ref manifest, ref archive } = *self;
        let (traces, from) = args.selection.traces(store, manifest, self.sections()).await?;
        let mut traces = traces.with_prefetch(self.parts_ahead());
        let converter = || Converter::new(args.selection.criteria(), manifest, style());
        let mut out = ParallelPrinter::start(converter, sink)?;
        let printing = async {
            let reader = (&mut traces, self.sections());
            let copied =
                args.selection.copy(reader, from, args.follow, (&mut out, archive.as_ref())).await;
            // The traces before an error are printed too.
            copied.and(out.finish().await.map_err(Into::into))
        };
        let sections = args.class.sections(true);
        let printed =
            match late.map(|it| LateRecords::new(store.clone(), sections, manifest, from, it)) {
                Some(late_records) => late_records.around(printing).await,
                None => printing.await,
            };
        if args.selection.is_everything() {
            self.warn_of_late_records(traces.output().counts()).await;
        }
        printed
    }

    fn sections(&self) -> Sections {
        self.args.class.sections(self.args.late)
    }

    fn parts_ahead(&self) -> usize {
        match self.store.is_billed() {
            // Late records are a small share of their parts, so prefetching would mostly be wasted.
            _ if self.args.late => 0,
            true => BUCKET_PARTS_AHEAD,
            false => FOLDER_PARTS_AHEAD,
        }
    }

    async fn warn_of_late_records(&self, counts: OutputCounts) {
        let OutputCounts { late_records: late_records @ 1.., late_spans, .. } = counts else {
            return;
        };
        // The reach may have been changed since the store was made.
        let latest = self.store.latest_plan().await.ok().flatten();
        warn!(
            "producers broke the reach of {}: `etg cat --late` prints {} with {} that came after \
             their traces were output",
            latest.as_ref().map_or(&self.manifest.settings, |plan| &plan.settings).bounds.reach,
            several(late_records, "late record"),
            several(late_spans, "span"),
        );
    }
}

/// Writes the output so far to `out` as items, a page at a time. Returns whether the output has
/// ended.
pub async fn copy(output: &mut Output, out: &mut impl Write) -> Result<bool> {
    copy_with_warnings(output, false, out, None).await
}

/// Like [`copy`], but waits for further output if `follow` is set. If it is given the format
/// of the input, it warns of each trace that is possibly incomplete.
async fn copy_with_warnings(
    output: &mut Output,
    follow: bool,
    out: &mut dyn Write,
    warned: Option<etg_span::Format>,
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
                if let Some(input) = warned.filter(|_| output.has_doubts()) {
                    warn_of_doubts_in(input, &text, |id| output.doubts(id));
                }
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
