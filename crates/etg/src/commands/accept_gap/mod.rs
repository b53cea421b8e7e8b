//! `etg accept-gap`: finds what holds up the cluster or its readers for good, and gives it up.
//!
//! It looks in four places, in the order of cause and effect: the plans; the streams, for records or segments that
//! are lost while still needed, or a log of requests that is full; the stored parts, for those that cannot be rebuilt; and, if none of that
//! explains anything, the oldest unfinished window, which it tries to make. Last, it checks the log of settings.
//! Before all that, it restores the manifest and the gaps from their spare copies if need be.
//!
//! It gives something up only on evidence that it is gone. If it cannot look, it fails: see [`RebuildError`].

mod assemblers;
pub(super) mod freed;
mod plans;
mod stretches;
mod tears;
mod vanished;

use std::io::{self, IsTerminal};
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use etg_core::{Gap, Gaps, Version, WindowId};
use etg_kafka::{Address, Edge};
use etg_log::{Log, Rescue, SlotDamage};
use etg_recovery::{PartId, RebuildError, Repair};
use etg_source::{Change, Files, SourceError, check_cursor};
use etg_span::Shard;
use etg_status::words::several;
use etg_store::{
    Location, LogOrigin, Manifest, Placeholder, ProposedGap, Store, StoreError, StoredPlan,
};
use etg_stream::{Offset, StreamId};
use tokio::time::timeout;

use super::repair;
use crate::flags::folder::files_of;
use crate::flags::{Source, StoreFlag, StreamsFlags, log_location};
use crate::terminal::say;

/// A window that takes longer may merely be large, so only an operator can say that it is hopeless.
const WINDOW_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
#[command(
    after_help = "It finds deleted records of a topic, freed starts and torn records of files, damaged or deleted segments of a log of \
    requests, such a log that is full, lost plans and settings, parts that cannot be rebuilt, and a window that cannot be made. It says what will be \
    lost, and asks first if it runs in a terminal. Without one, a log that is gone altogether takes \
    --yes. Parts that can be rebuilt or made are written \
    instead, even in a dry run. It is safe beside a running cluster."
)]
pub struct Args {
    #[command(flatten)]
    streams: StreamsFlags,
    #[command(flatten)]
    store: StoreFlag,
    /// Only say what would be given up
    #[arg(long)]
    dry_run: bool,
    /// Do not ask
    #[arg(long, short)]
    yes: bool,
    /// Say that the assemblers are stopped whose machines cannot be reached from here
    #[arg(long)]
    assume_stopped: bool,
    /// Give up the parts that this unfinished window lacks, without trying to make them
    #[arg(long, value_name = "N")]
    window: Option<u64>,
}

pub async fn run(args: Args) -> Result<()> {
    let has_restored = restore_from_spares(&args).await?;
    let (store, manifest) = args.store.open().await?;
    let store = store.giving_up_bad_sectors();
    args.streams.check(&manifest)?;
    let search = Search { args, store, manifest, has_mended: AtomicBool::new(has_restored) };
    let searched = search_all(&search).await;
    if !search.args.dry_run {
        // It fails on a full disk, and the next run makes up for that.
        _ = search.store.keep_spares().await;
        if searched.is_ok() && search.args.window.is_none() {
            search.store.forget_damage().await?;
        }
    }
    searched
}

/// That loses nothing, so a dry run does it too. Returns whether there was anything to restore.
async fn restore_from_spares(args: &Args) -> Result<bool> {
    let Some(store) = args.store.location.open()? else { return Ok(false) };
    let lost = store.restorable().await?;
    for name in &lost {
        store.restore(name).await?;
        say!("restored {name} from its spare copy");
    }
    Ok(!lost.is_empty())
}

async fn search_all(search: &Search) -> Result<()> {
    if search.store.mend_low_watermarks().await? {
        say!("wrote the low watermark again");
        search.has_mended.store(true, Relaxed);
    }
    if let Some(window) = search.args.window {
        return search.give_up_window(WindowId(window)).await;
    }
    let has_lost_plans = search.give_up_plans().await?;
    if has_lost_plans && search.args.dry_run {
        say!("the rest can be checked only once that is dealt with");
        return Ok(());
    }
    search.check_files().await?;
    let has_gap = match (&search.args.streams.source, search.manifest.log) {
        (_, Some(origin)) => search.give_up_segments(origin).await? || search.unpin_log().await?,
        (Some(Source::Topic(address)), None) => search.give_up_records(address).await?,
        (Some(Source::Folder(_)), None) => {
            search.give_up_vanished_files().await?
                || search.give_up_freed_starts().await?
                || search.give_up_tears().await?
        }
        _ => false,
    };
    let Search { args, store, manifest, .. } = search;
    let assembler = repair::assembler(&args.streams, &args.store.location, store, manifest).await;
    if has_gap && args.dry_run && assembler.is_err() {
        say!("the parts can be checked only once that is given up");
        return Ok(());
    }
    // Every request in a log has a checksum, so only a gap could make a part come out differently.
    let trusts_streams = manifest.log.is_some()
        && !has_gap
        && store.gaps(manifest).await?.0.iter().all(|it| it.rewinds_to.is_some());
    let repair = Repair { assembler: &assembler?, trusts_streams };
    let has_found =
        search.give_up_parts(repair).await? || has_gap || search.try_window(repair).await?;
    let has_lost_settings = search.give_up_settings().await?;
    // A file that is not here may be on another machine, and one whose start was freed looks replaced.
    let is_change = |it: SourceError| {
        matches!(it, SourceError::Changed(Change::Short | Change::Shrunk | Change::Vanished))
    };
    match (has_found || has_lost_plans || has_lost_settings, search.has_mended.load(Relaxed)) {
        (true, _) => {}
        (false, _) if let Some(change) = search.changed_file(is_change).await? => {
            bail!("{change}, and that cannot be given up; restore the file, or start a new store")
        }
        (false, true) => say!("nothing had to be given up"),
        (false, false) => say!("nothing that is needed has been deleted or damaged"),
    }
    Ok(())
}

/// Each of its searches returns whether it has found anything to give up.
struct Search {
    args: Args,
    store: Store,
    manifest: Manifest,
    /// Whether it has found damage that it could put right without a loss.
    has_mended: AtomicBool,
}

impl Search {
    /// The folder of the streams, if they are files.
    fn folder(&self) -> Option<&Path> {
        match &self.args.streams.source {
            Some(Source::Folder(folder)) if self.manifest.log.is_none() => Some(folder),
            _ => None,
        }
    }

    /// The streams, if they are files.
    fn files(&self) -> Result<Option<Files>> {
        self.folder().map(|it| files_of(it, &self.store, &self.manifest, true)).transpose()
    }

    /// The name of each stream that is still just the file of that name.
    async fn unrotated_streams(&self) -> Result<Vec<(StreamId, &String)>> {
        let map = self.store.file_map(0).await?.unwrap_or_default();
        let streams = (0..).map(StreamId).zip(&self.manifest.streams);
        Ok(streams
            .filter(|it| map.streams.get(it.0.index()).is_none_or(|it| !it.has_rotated()))
            .collect())
    }

    /// Fails if `--streams` may name other files than the store's, from which no part could be rebuilt.
    ///
    /// The content alone cannot tell the wrong folder from the right one whose files were damaged. So files
    /// that differ must be in the folder that the store was made from. If that is unknown, the operator must vouch for them.
    async fn check_files(&self) -> Result<()> {
        let Self { args, store, manifest, .. } = self;
        let Some(given) = self.folder() else { return Ok(()) };
        let own = store.streams_folder(manifest).await?;
        let resolve =
            |folder: &Path| folder.canonicalize().or_else(|_| std::path::absolute(folder));
        let advice = match own {
            Some(own) if resolve(given)? == resolve(Path::new(&own))? => return Ok(()),
            Some(own) => format!(
                "Give {own}, from which the store was made; if the streams were moved, make that a link to them"
            ),
            None if args.yes => return Ok(()),
            None => "Give the store's own folder, or add --yes if this is it".into(),
        };
        match self.changed_file(|_| true).await? {
            Some(change) => bail!("nothing was given up: {change}. {advice}"),
            None => Ok(()),
        }
    }

    /// A clause about the first file that fails, with an error that `counts`, where the store has last read it.
    async fn changed_file(&self, counts: fn(SourceError) -> bool) -> Result<Option<String>> {
        let Some(folder) = self.folder() else { return Ok(None) };
        let Some(plan) = self.store.latest_plan().await? else { return Ok(None) };
        let files = files_of(folder, &self.store, &self.manifest, false)?;
        for (id, stream) in (0..).map(StreamId).zip(&plan.streams) {
            if check_cursor(&files, id, stream.indexed).await.is_err_and(counts) {
                let (name, folder) = (self.manifest.stream_name(id), folder.display());
                return Ok(Some(format!(
                    "stream {name} in {folder} is not what the store has read"
                )));
            }
        }
        Ok(None)
    }

    async fn give_up_settings(&self) -> Result<bool> {
        let lost = self.store.lost_settings(&self.manifest).await?;
        for (revision, settings) in &lost {
            say!(
                "revision {revision} of the settings is damaged or missing; this gives up what it requested and the \
                 cluster has not put in force, and loses no trace"
            );
            if self.is_confirmed().await? {
                self.store.replace_settings(*revision, settings).await?;
                say!("accepted: check the settings with `etg reconfigure`");
            }
        }
        Ok(!lost.is_empty())
    }

    async fn give_up_records(&self, address: &Address) -> Result<bool> {
        let client = self.args.streams.config.clients(address, &self.manifest)?;
        let unreadable = || format!("cannot read {address}");
        let id = client.describe().await.with_context(unreadable)?.0;
        if self.manifest.topic.as_ref().is_none_or(|topic| topic.id != id) {
            bail!("topic {} was replaced, which is no gap; start a new store", address.topic);
        }
        let oldest = client.offsets(Edge::Start).await.with_context(unreadable)?;
        let deleted = (0..).map(StreamId).zip(oldest.into_iter().map(|oldest| 0..oldest));
        let describe = |stream: StreamId, Range { start, end }| {
            let topics = self.manifest.topic.as_ref().filter(|it| !it.partitions.is_of_one_topic());
            let partition = topics.map_or(stream.0.to_string(), |it| it.stream_name(stream));
            format!("partition {partition} has lost offsets {start} to {}", end - 1)
        };
        let Some(gap) = self.propose_gap(deleted.collect(), describe).await? else {
            return Ok(false);
        };
        if self.is_confirmed().await? {
            self.accept_gap(&gap).await?;
        }
        Ok(true)
    }

    /// Where the store's log of requests is.
    fn log_location(&self) -> Result<Location> {
        let source = self.args.streams.source.as_ref();
        ensure!(
            source.is_some() || self.manifest.log.is_some_and(|it| it.is_with_store),
            "the store's log of requests is kept elsewhere; give its folder or bucket as --streams"
        );
        log_location(source, &self.args.store.location)
    }

    async fn give_up_segments(&self, origin: LogOrigin) -> Result<bool> {
        let location = self.log_location()?;
        let is_gone =
            location.open()?.is_none() || matches!(Log::open(&location)?.id().await, Ok(None));
        if is_gone {
            say!("{location} is gone; if it is only not mounted, mount it and give nothing up");
            ensure!(
                self.args.dry_run || self.args.yes || io::stdin().is_terminal(),
                "nothing was given up; if the log of requests is gone for good, add --yes"
            );
            // An empty folder is no more of a log than a missing one, and can be searched.
            location.create()?;
        }
        let log = Log::open(&location)?;
        match log.id().await {
            Ok(Some(id)) if id != origin.id => bail!("{location} is the log of another store"),
            Ok(_) | Err(StoreError::Damaged { .. }) => {}
            Err(error) => return Err(error.into()),
        }
        let (mut damage, has_gap) = loop {
            let (damage, gap) = self.find_lost_segments(&log).await?;
            // A log is not begun anew without asking, even if the plans need nothing of the old one.
            let must_ask = is_gone || gap.is_some();
            if self.args.dry_run || must_ask && !self.is_confirmed().await? {
                return Ok(gap.is_some());
            }
            if log.fence(origin.id, &damage).await? {
                if let Some(gap) = &gap {
                    report_rescue(log.rescue(&damage).await?);
                    self.accept_gap(gap).await?;
                }
                break (damage, gap.is_some());
            }
            say!("the log has taken new requests meanwhile, so less is given up");
        };
        // A gap for lost plans may be withdrawn, so its segments must stay.
        let gaps = self.store.gaps(&self.manifest).await?;
        let gaps = gaps.in_force().map(|it| it.1.clone()).filter(|it| it.lost_plan.is_none());
        let gaps = Gaps(gaps.collect());
        for (slot, damage) in (0..).map(StreamId).zip(&mut damage) {
            damage.give_up_below(gaps.resume_at(slot));
        }
        if log.mend(origin.id, &damage).await? && !has_gap {
            say!("mended the log of requests");
            self.has_mended.store(true, Relaxed);
        }
        Ok(has_gap)
    }

    /// The damage of each slot, and the gap that it calls for.
    async fn find_lost_segments(&self, log: &Log) -> Result<(Vec<SlotDamage>, Option<Gap>)> {
        let damage = log.find_damage_for(&self.store, &self.manifest).await?;
        let missing = (0..).map(StreamId).zip(&damage).flat_map(|(slot, damage)| {
            let ranges = std::iter::once(0..damage.floor).chain(damage.lost.iter().cloned());
            ranges.map(move |range| (slot, range))
        });
        let describe = |slot: StreamId, Range { start, end }| {
            let segments = match end - 1 {
                _ if damage[slot.index()].is_wiped => format!("all segments from {start} on"),
                last if last == start => format!("segment {start}"),
                last => format!("segments {start} to {last}"),
            };
            format!("{} has lost {segments}", self.manifest.stream_name(slot))
        };
        let gap = self.propose_gap(missing.collect(), describe).await?;
        Ok((damage, gap))
    }

    async fn unpin_log(&self) -> Result<bool> {
        let Some(gap) = self.store.propose_unpinning().await? else { return Ok(false) };
        say!(
            "the log of requests is full, and keeps the spans that the requests which it refuses may need"
        );
        say!(
            "this gives up the oldest of those spans, and the wait for those requests; with a larger \
             --log-size or more free disk, nothing is lost"
        );
        if self.is_confirmed().await? {
            self.store.accept_gap(&gap).await?;
            say!(
                "accepted: the log takes requests again, and the traces that lose by it are marked"
            );
        }
        Ok(true)
    }

    /// Says what the gap for the `missing` ranges gives up, if any of them is needed.
    async fn propose_gap(
        &self,
        missing: Vec<(StreamId, Range<Offset>)>,
        describe: impl Fn(StreamId, Range<Offset>) -> String,
    ) -> Result<Option<Gap>> {
        let proposed = self.store.propose_gap(&self.manifest, missing).await?;
        let Some(ProposedGap { gap, needed }) = proposed else { return Ok(None) };
        needed.into_iter().for_each(|(stream, range)| say!("{}", describe(stream, range)));
        say!(
            "this gives up the spans in there and in the blocks around them, and the traces whose \
             first error is among those, unless they are output already"
        );
        Ok(Some(gap))
    }

    async fn accept_gap(&self, gap: &Gap) -> Result<()> {
        self.store.accept_gap(gap).await?;
        say!(
            "accepted: the cluster can go on, and marks traces near the gap as possibly incomplete"
        );
        Ok(())
    }

    async fn give_up_parts(&self, repair: Repair<'_>) -> Result<bool> {
        let (report, mut lost) = (repair.run().await?, Vec::new());
        report.rebuilt.iter().for_each(|part| say!("rebuilt {part}"));
        self.has_mended.fetch_or(!report.rebuilt.is_empty(), Relaxed);
        if let Some((part, reason)) = report.undecided() {
            bail!("cannot tell whether {part} can be rebuilt: {reason}");
        }
        for (part, reason) in report.not_rebuilt {
            let plan = self.store.existing_plan(part.window).await?;
            let shard = Shard::new(part.shard, plan.shards).expect("the plan has this shard");
            match reason {
                // Its text recommends this very command.
                RebuildError::InputIsGone(_) => {
                    say!("{part} cannot be rebuilt: the streams no longer have its spans");
                }
                _ => say!("{part} cannot be rebuilt: {reason}"),
            }
            lost.push((plan, shard));
        }
        self.replace_parts(lost).await
    }

    async fn try_window(&self, repair: Repair<'_>) -> Result<bool> {
        let window = self.store.first_unfinished().await?;
        // An older assembler may be at work on it, and must not find a part of today's formats.
        let plan = self.store.plan(window).await?.filter(|_| !self.is_of_older_release());
        let Some(plan) = plan else { return Ok(false) };
        match timeout(WINDOW_TIMEOUT, repair.finish_window(&plan)).await {
            Ok(Ok(())) => Ok(false),
            // A running cluster has finished the window, and may have deleted what it read.
            _ if self.store.first_unfinished().await? > window => Ok(false),
            Ok(Err(reason)) if reason.is_lasting() => {
                say!("window {window} cannot be made: {reason}");
                self.give_up_window(window).await.map(|()| true)
            }
            Ok(Err(reason)) => bail!("cannot tell whether window {window} can be made: {reason}"),
            Err(_) => bail!(
                "window {window} was not made within {WINDOW_TIMEOUT:?}; to give it up, add --window {window}"
            ),
        }
    }

    async fn give_up_window(&self, window: WindowId) -> Result<()> {
        let (plan, mut lacking) = (self.store.plan(window).await?, Vec::new());
        if let Some(plan) = plan {
            for shard in plan.shards() {
                if !self.store.has_part(window, shard).await? {
                    lacking.push((plan.clone(), shard));
                }
            }
        }
        ensure!(self.replace_parts(lacking).await?, "window {window} is waiting for no part");
        Ok(())
    }

    async fn replace_parts(&self, parts: Vec<(StoredPlan, Shard)>) -> Result<bool> {
        let id =
            |plan: &StoredPlan, shard: Shard| PartId { window: plan.window, shard: shard.index() };
        for (plan, shard) in &parts {
            let placeholder = self.store.placeholder_for(&self.manifest, plan, *shard).await?;
            say!("giving up {} loses {}", id(plan, *shard), describe_loss(&placeholder));
        }
        if !parts.is_empty() && self.is_confirmed().await? {
            // A placeholder may keep a large page, so they are not all held in memory.
            for (plan, shard) in &parts {
                let placeholder = self.store.placeholder_for(&self.manifest, plan, *shard).await?;
                let is_loss = !placeholder.loss.is_empty();
                if !self.store.give_up(plan, placeholder).await? {
                    say!("{} was written meanwhile, and is kept", id(plan, *shard));
                } else if is_loss {
                    self.tell_the_page(plan.window..plan.window.next()).await?;
                }
            }
            say!("accepted: the cluster can go on, and readers pass the place with a warning");
        }
        Ok(!parts.is_empty())
    }

    /// Records that these `windows` have lost traces.
    async fn tell_the_page(&self, windows: std::ops::Range<WindowId>) -> Result<()> {
        Ok(self
            .store
            .add_loss_notice(etg_store::LossNotice { windows, nonce: fastrand::u64(..) })
            .await?)
    }

    /// Whether to give up what was just described. It fails if the operator declines.
    async fn is_confirmed(&self) -> Result<bool> {
        // An older release might misread what is written next.
        ensure!(
            self.args.dry_run || !self.is_of_older_release(),
            "nothing was given up, as the store has the version of an older release; run this \
             command of that release, or `etg upgrade` first"
        );
        if !self.args.dry_run && !self.args.yes && io::stdin().is_terminal() {
            eprint!("Give that up for good? [y/N] ");
            let answer = io::stdin().lines().next().transpose()?.unwrap_or_default();
            ensure!(["y", "yes"].contains(&&*answer.trim().to_lowercase()), "it was not given up");
        }
        Ok(!self.args.dry_run)
    }

    fn is_of_older_release(&self) -> bool {
        self.store.version() < Some(Version::NEWEST)
    }
}

/// What is lost with a part, in numbers if a plan has recorded them.
fn describe_loss(Placeholder { loss, summary, .. }: &Placeholder) -> String {
    let Some(summary) = summary.filter(|_| !loss.is_empty()) else { return loss.to_string() };
    let counts = [
        (loss.traces, summary.output.traces, "trace"),
        (loss.traces, summary.output.late_records, "late record"),
        (loss.sampled_traces, summary.output.sampled_traces, "sampled trace"),
        (loss.sampled_traces, summary.output.sampled_late_records, "sampled late record"),
        (loss.held_traces, summary.table.map_or(0, |table| table.held), "held trace"),
    ];
    let lost = counts.into_iter().filter(|&(is_lost, count, _)| is_lost && count > 0);
    Vec::from_iter(lost.map(|(_, count, unit)| several(count, unit))).join(" and ")
}

fn report_rescue(Rescue { copied, left }: Rescue) {
    if copied > 0 {
        say!(
            "copied {copied} intact segments with those numbers to a new slot, where they will be read"
        );
    }
    if left > 0 {
        say!("{left} intact segments with those numbers are lost too, as the log takes no more");
    }
}
