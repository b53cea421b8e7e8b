//! What exporters and the page's index report about themselves, so that `etg status` can tell whether
//! traces reach them. Each keeps replacing one object under `readers/`. No output depends on these.

use std::time::{Duration, SystemTime};

use etg_core::Version;
use futures::future::try_join_all;
use object_store::path::Path;
use serde::{Deserialize, Serialize};

use crate::envelope::Envelope;
use crate::{Store, StoreError};

const READERS: &str = "readers";
/// The name of the reader in a [report of damage](Store::report_damage).
const COMMAND: &str = "damage";
/// More reports than this are not read.
const READERS_MAX: usize = 64;

/// What a reader of the store is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReaderKind {
    /// It sends traces to an OTLP endpoint or to Kafka.
    Exporter,
    /// It is the index behind the page and the query API.
    Index,
    /// It is a command such as `etg cat`, which reports only [damage](Store::report_damage).
    Command,
}

impl ReaderKind {
    /// As in JSON.
    pub fn name(self) -> &'static str {
        match self {
            Self::Exporter => "exporter",
            Self::Index => "index",
            Self::Command => "command",
        }
    }
}

/// How a reader is doing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct ReaderHealth {
    /// The time since it had last dealt with all of the store's output.
    pub seconds_behind: f64,
    /// What keeps it from getting on, if anything does.
    pub trouble: Option<String>,
    /// A clause about traces that it has had to leave out.
    pub warning: Option<String>,
}

/// One reader's latest word.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReaderReport {
    /// Tells it from other readers, and stays the same when it is restarted.
    pub name: String,
    /// What it is for.
    pub kind: ReaderKind,
    /// Differs from one report to the next. That shows that the reader is alive, without a clock.
    pub nonce: u64,
    /// How it is doing.
    pub health: ReaderHealth,
    /// The newest version of the store that its release knows, for `etg upgrade`.
    #[serde(default)]
    pub newest_version: Version,
}

fn report_name(reader: &str) -> Path {
    Path::from(READERS).join(reader)
}

impl Store {
    /// How often readers report, and how often the leader looks at their reports.
    pub fn reader_report_interval(&self) -> Duration {
        Duration::from_secs(if self.is_billed { 5 } else { 2 })
    }

    /// The reports of all readers, by name.
    pub async fn reader_reports(&self) -> Result<Vec<ReaderReport>, StoreError> {
        let mut names = self.list(Some(&READERS.into())).await?;
        names.sort();
        let reads = names.iter().take(READERS_MAX).map(|name| self.get_if_intact(name));
        Ok(try_join_all(reads).await?.into_iter().flatten().collect())
    }

    /// The report of one `reader`.
    pub async fn reader_report(&self, reader: &str) -> Result<Option<ReaderReport>, StoreError> {
        self.get_if_intact(&report_name(reader)).await
    }

    /// How long ago a `reader` has last reported, by this machine's clock and the store's. A leader needs no clocks for that.
    pub async fn reader_report_age(&self, reader: &str) -> Result<Option<Duration>, StoreError> {
        let written_at = self.head(&report_name(reader)).await?.map(|it| it.last_modified);
        Ok(written_at.map(|it| SystemTime::from(it).elapsed().unwrap_or_default()))
    }

    /// Replaces a reader's report.
    pub async fn write_reader_report(&self, report: &ReaderReport) -> Result<(), StoreError> {
        self.replace(&report_name(&report.name), &Envelope::of_json(report)).await
    }

    /// Records that `etg command` has stopped at `damage`. Only a reading of the whole store could find that otherwise.
    pub async fn report_damage(
        &self,
        command: &str,
        damage: &StoreError,
        nonce: u64,
    ) -> Result<(), StoreError> {
        let trouble = Some(format!("`etg {command}` has stopped at damage: {damage}"));
        let health = ReaderHealth { trouble, ..ReaderHealth::default() };
        let (name, kind) = (COMMAND.into(), ReaderKind::Command);
        self.write_reader_report(&ReaderReport {
            name,
            kind,
            nonce,
            health,
            newest_version: Version::NEWEST,
        })
        .await
    }

    /// The last [report of damage](Self::report_damage), unless it is forgotten.
    pub async fn reported_damage(&self) -> Result<Option<ReaderReport>, StoreError> {
        self.reader_report(COMMAND).await
    }

    /// Deletes that report, once the damage is dealt with.
    pub async fn forget_damage(&self) -> Result<(), StoreError> {
        self.forget_reader(COMMAND).await.map(drop)
    }

    /// Deletes a reader's report, and returns whether there was one.
    pub async fn forget_reader(&self, reader: &str) -> Result<bool, StoreError> {
        let name = report_name(reader);
        let is_known = self.is_visible(&name).await?;
        if is_known {
            self.delete(&name).await?;
        }
        Ok(is_known)
    }
}
