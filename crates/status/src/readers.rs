//! The readers' part of the status: whether traces get from the store to the exporters' backends and to
//! the page.

use std::collections::BTreeMap;
use std::time::Duration;

use etg_store::{ExporterName, Pin, ReaderHealth, ReaderKind, ReaderReport, Store, StoreError};
use tokio::time::Instant;

use crate::snapshot::{Condition, ReaderState, ReaderStatus, Verdict};
use crate::words::seconds;

/// A reader is absent once it has missed so many reports.
const MISSED_REPORTS_MAX: u32 = 4;
/// A reader is behind if it has not been up to date for this long.
const BEHIND_SECONDS: f64 = 4.0;
/// An absent index is forgotten after this long, as people start `etg query` on their own machines and
/// close the lid. So is a command's report. An absent exporter is missed until an operator says otherwise.
const INDEX_KEPT: Duration = Duration::from_secs(300);
/// An exporter that has registered and has stopped before its first report is found within this time.
const LISTING_INTERVAL: Duration = Duration::from_secs(120);

/// What the leader knows of the readers.
#[derive(Default)]
pub struct Readers {
    /// Each report, when it was first seen, and for how long it has been the same.
    reports: BTreeMap<String, (ReaderReport, Instant, Duration)>,
    /// The registered exporters without a report, since when, and for how long. One that gets SIGTERM deletes its report,
    /// whether or not a successor will start.
    unreported: BTreeMap<String, (Instant, Duration)>,
    /// When the exporters were last listed, unless some report has vanished since.
    listed_at: Option<Instant>,
}

impl Readers {
    /// Whether to call [`Self::expect`] now. Listings cost money in a bucket, so they are rare while all exporters report.
    pub fn is_listing_due(&self) -> bool {
        !self.unreported.is_empty()
            || self.listed_at.is_none_or(|at| at.elapsed() > LISTING_INTERVAL)
    }

    /// Takes in the `exporters` that should be running.
    pub fn expect(&mut self, exporters: &[ExporterName]) {
        let (before, now) = (std::mem::take(&mut self.unreported), Instant::now());
        let names = exporters.iter().map(ToString::to_string);
        for name in names.filter(|name| !self.reports.contains_key(name)) {
            let since = before.get(&name).map_or(now, |it| it.0);
            self.unreported.insert(name, (since, now - since));
        }
        self.listed_at = Some(now);
    }

    /// Takes in the `reports` that a read has found, which began at `read_at`.
    pub fn update(&mut self, reports: Vec<ReaderReport>, read_at: Instant) {
        let before = std::mem::take(&mut self.reports);
        for report in reports {
            let unchanged = before.get(&report.name).filter(|(old, ..)| old.nonce == report.nonce);
            let seen_at = unchanged.map_or_else(Instant::now, |&(_, seen_at, _)| seen_at);
            self.unreported.remove(&report.name);
            self.reports.insert(report.name.clone(), (report, seen_at, read_at - seen_at));
        }
        if before.keys().any(|name| !self.reports.contains_key(name)) {
            self.listed_at = None;
        }
    }

    /// The names of the readers whose reports should be deleted.
    pub fn obsolete(&self) -> Vec<String> {
        let is_obsolete = |(report, _, silence): &&(ReaderReport, _, Duration)| {
            report.kind != ReaderKind::Exporter && *silence >= INDEX_KEPT
        };
        self.reports.values().filter(is_obsolete).map(|(report, ..)| report.name.clone()).collect()
    }

    /// The state of each reader, given that they report every `interval`.
    pub fn statuses(&self, interval: Duration) -> Vec<ReaderStatus> {
        let silence_max = interval * MISSED_REPORTS_MAX;
        let status = |(report, _, silence): &(ReaderReport, _, Duration)| {
            let ReaderReport { name, kind, mut health, .. } = report.clone();
            let is_silent = *silence >= silence_max;
            health.seconds_behind += if is_silent { silence.as_secs_f64() } else { 0.0 };
            let state = match health.trouble {
                _ if is_silent => ReaderState::Absent,
                Some(_) => ReaderState::Failing,
                None if health.seconds_behind > BEHIND_SECONDS => ReaderState::Behind,
                None => ReaderState::Current,
            };
            ReaderStatus { name, kind, state, health }
        };
        let absent = self.unreported.iter().filter(|(_, (_, silence))| *silence >= silence_max);
        let absent = absent.map(|(name, (_, silence))| ReaderStatus {
            name: name.clone(),
            kind: ReaderKind::Exporter,
            state: ReaderState::Absent,
            health: ReaderHealth { seconds_behind: silence.as_secs_f64(), ..<_>::default() },
        });
        self.reports.values().map(status).chain(absent).collect()
    }
}

impl ReaderStatus {
    /// Such as `exporter otlp-jaeger-4317`.
    pub fn title(&self) -> String {
        format!("{} {}", self.kind.name(), self.name)
    }

    pub(crate) fn warning(&self) -> Option<String> {
        // An index also warns of notifications that fail.
        let what = if self.kind == ReaderKind::Index { "needs attention" } else { "lacks traces" };
        Some(format!("The {} {what}: {}.", self.title(), self.health.warning.as_ref()?))
    }

    fn verdict(&self) -> Option<Verdict> {
        let (title, behind) = (self.title(), seconds(self.health.seconds_behind));
        let trouble = self.health.trouble.as_ref();
        let problem =
            trouble.map_or("is dead, paused or cut off".into(), |it| format!("fails: {it}"));
        let failing = format!("Traces reach the store, but the {title} {problem}.");
        Some(match self.state {
            _ if self.kind == ReaderKind::Command => {
                Condition::ReaderFailing.because(damage(&self.name, &self.health))
            }
            ReaderState::Current => return None,
            ReaderState::Behind => Condition::ReaderBehind
                .because(format!("The {title} is {behind} behind the store.")),
            ReaderState::Failing => Condition::ReaderFailing.because(failing),
            ReaderState::Absent => Condition::ReaderFailing.because(format!(
                "{failing} If it is no longer in use, run `etg status --forget {}`.",
                self.name
            )),
        })
    }
}

/// The exporters that have yet to send some of a finished `store`. No leader times their reports there, so the reports' ages do.
/// One that has sent everything has deleted its report, but so has one that was stopped, and only its checkpoint tells them apart.
pub async fn unfinished_exporters(store: &Store) -> Result<Vec<ReaderStatus>, StoreError> {
    let (mut readers, now) = (Readers::default(), Instant::now());
    let interval = store.reader_report_interval();
    for report in store.reader_reports().await? {
        if report.kind == ReaderKind::Exporter
            && let Some(age) = store.reader_report_age(&report.name).await?
        {
            readers.reports.insert(report.name.clone(), (report, now, age));
        }
    }
    let end = store.latest_plan().await?.map(|plan| (plan.window, plan.shards));
    for Pin { exporter, window, shard } in store.pins().await? {
        if !readers.reports.contains_key(&exporter.to_string()) && Some((window, shard)) < end {
            readers.unreported.insert(exporter.to_string(), (now, interval * MISSED_REPORTS_MAX));
        }
    }
    Ok(readers.statuses(interval))
}

/// A sentence about the damage that a command has reported under this `name`.
pub fn damage(name: &str, health: &ReaderHealth) -> String {
    format!(
        "{}. If that is mended already, run `etg status --forget {name}`.",
        health.trouble.as_deref().unwrap_or_default()
    )
}

/// The verdict, if traces do not reach some reader in time.
pub fn verdict(readers: &[ReaderStatus]) -> Option<Verdict> {
    let verdicts = readers.iter().filter_map(ReaderStatus::verdict);
    verdicts.min_by_key(|verdict| verdict.condition.is_delay())
}
