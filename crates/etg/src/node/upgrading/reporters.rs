//! The receivers, exporters and pages of an older release, which are known by their reports in the store.
//!
//! A report does not tell a process that is gone from one that is paused, cut off, or about to be restarted. So a process counts
//! until it has stopped in order, has been replaced, or has been unheard for ten minutes. One that goes on reporting always counts,
//! and that takes no clock of its machine.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use etg_core::{ReceiverReport, ReceiverState, Version};
use etg_log::Log;
use etg_store::{ReaderKind, Store};
use tokio::time::Instant;

const PATIENCE: Duration = Duration::from_secs(600);

/// A process whose last report is of an older release, and does not say that it has stopped.
pub struct Reporter {
    /// What to call it.
    pub name: String,
    /// A later process has its name.
    pub has_successor: bool,
    key: Key,
    /// Differs from one report to the next.
    beat: u64,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Key {
    Receiver { process: u64 },
    Reader { name: String },
}

/// All such processes. An exporter or a page that stops in order deletes its report, and its successor replaces the report.
pub async fn older_reporters(store: &Store, log: Option<&Log>) -> Result<Vec<Reporter>> {
    let receivers = match log {
        Some(log) => log.reports().await?,
        None => Vec::new(),
    };
    let older = receivers
        .iter()
        .filter(|it| it.newest_version < Version::NEWEST && it.state != ReceiverState::Stopped);
    let mut reporters = Vec::from_iter(older.map(|report| Reporter {
        name: format!("receiver {}", report.id),
        has_successor: receivers.iter().any(|it| {
            // Two machines' clocks need not agree on which has started later.
            let is_later =
                it.started_at > report.started_at || it.newest_version == Version::NEWEST;
            it.id == report.id && is_later
        }),
        key: Key::Receiver { process: report.process },
        beat: report.uptime_millis,
    }));
    let readers = store.reader_reports().await?.into_iter();
    let older =
        readers.filter(|it| it.kind != ReaderKind::Command && it.newest_version < Version::NEWEST);
    reporters.extend(older.map(|report| Reporter {
        name: format!("{} {}", report.kind.name(), report.name),
        has_successor: false,
        key: Key::Reader { name: report.name },
        beat: report.nonce,
    }));
    Ok(reporters)
}

/// Watches those reports.
pub struct Lookout<'a> {
    store: &'a Store,
    log: Option<&'a Log>,
    /// Only processes that go on reporting count.
    ignores_dead: bool,
    heard: BTreeMap<Key, Heard>,
}

/// What is known of one process.
#[derive(Clone, Copy)]
struct Heard {
    beat: u64,
    /// When that report was first seen.
    seen_at: Instant,
    /// How old it was then by the store's date, unless it was seen to replace another.
    age: Option<Duration>,
}

impl<'a> Lookout<'a> {
    pub fn new(store: &'a Store, log: Option<&'a Log>, ignores_dead: bool) -> Self {
        Self { store, log, ignores_dead, heard: BTreeMap::new() }
    }

    /// A clause about a process that counts. A process is given up only by a later look than the first that has found it.
    pub async fn obstacle(&mut self) -> Result<Option<String>> {
        // Taken before the reads, so that a slow answer is no proof of a long silence.
        let (began, mut obstacle) = (Instant::now(), None);
        for Reporter { name, has_successor, key, beat } in
            older_reporters(self.store, self.log).await?
        {
            let heard = match self.heard.get(&key) {
                Some(&known) if known.beat == beat => known,
                Some(_) => Heard { beat, seen_at: Instant::now(), age: None },
                None => Heard { beat, seen_at: Instant::now(), age: Some(self.age(&key).await?) },
            };
            let unchanged_for = began.saturating_duration_since(heard.seen_at);
            let is_running = unchanged_for < self.rest_max(&key);
            self.heard.insert(key, heard);
            let may_return = !self.ignores_dead
                && !has_successor
                && heard.age.unwrap_or_default() + unchanged_for < PATIENCE;
            if is_running && heard.age.is_none() {
                obstacle = Some(format!("{name} is of an older release; replace it"));
            } else if is_running {
                obstacle.get_or_insert(format!("{name} of an older release may be running"));
            } else if may_return && obstacle.is_none() {
                obstacle = Some(format!(
                    "{name} is of an older release and has fallen silent, and is awaited for ten \
                     minutes; replace it, or run `etg upgrade --force` if it is gone for good"
                ));
            }
        }
        Ok(obstacle)
    }

    async fn age(&self, key: &Key) -> Result<Duration> {
        let age = match (key, self.log) {
            (Key::Receiver { process }, Some(log)) => log.report_age(*process).await?,
            (Key::Receiver { .. }, None) => None,
            (Key::Reader { name }, _) => self.store.reader_report_age(name).await?,
        };
        Ok(age.unwrap_or_default())
    }

    /// The longest time between two reports of a running process.
    fn rest_max(&self, key: &Key) -> Duration {
        match key {
            Key::Receiver { .. } => {
                etg_log::REPORT_INTERVAL_MAX * u32::from(self.log.is_some_and(Log::is_billed))
                    + Duration::from_millis(ReceiverReport::SILENCE_MILLIS_MAX)
            }
            Key::Reader { .. } => 3 * self.store.reader_report_interval(),
        }
    }
}

#[cfg(test)]
mod tests {
    use etg_store::ReaderReport;
    use tokio::time::sleep;

    use super::*;

    async fn report(store: &Store, nonce: u64) {
        let (name, kind, health) = ("a".into(), ReaderKind::Exporter, Default::default());
        let report = ReaderReport { name, kind, nonce, health, newest_version: Version::V15 };
        store.write_reader_report(&report).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_process_is_awaited_for_ten_minutes_from_its_last_report() {
        let store = Store::in_memory();
        let mut lookout = Lookout::new(&store, None, false);
        for nonce in 0..2 {
            report(&store, nonce).await;
            assert!(lookout.obstacle().await.unwrap().unwrap().starts_with("exporter a"));
            sleep(PATIENCE - Duration::from_secs(60)).await;
            assert!(lookout.obstacle().await.unwrap().unwrap().contains("fallen silent"));
        }
        sleep(Duration::from_secs(60)).await;
        assert_eq!(lookout.obstacle().await.unwrap(), None);
    }
}
