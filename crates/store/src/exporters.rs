//! Which traces the exporters have yet to send. Retention deletes none of those.
//!
//! An exporter is *registered* once it has a checkpoint in the store, which it saves before its first request. The
//! checkpoint *pins* the oldest window of which something is unsent, and the low watermark never passes a pin. The
//! pin is read from the checkpoint itself, so the two cannot disagree.
//!
//! | Under `exports/FOLDER/` | Meaning |
//! |---|---|
//! | `N.checkpoint` | The exporter's [`CheckpointLog`] |
//! | `share-X/N.checkpoint` | The log of each [`Share`], if its work is divided. One that has none yet begins at its parent's. The oldest pin of all counts |
//! | `routed/` | The traces that an exporter with a condition has [chosen](Store::add_routed) |
//! | `early` | It sends traces before they are released, so the settings must [provide for that](etg_core::Settings::exports_early) |
//! | `released` | An operator lets retention pass it, until it has caught up |
//! | `retired` | The same, until it is started again |
//!
//! The last two keep the checkpoints, so an exporter that comes back repeats nothing, and can count what it has missed.

use std::collections::BTreeSet;
use std::ops::Range;

use derive_more::Display;
use etg_core::{OutputCounts, WindowId};
use object_store::path::Path;
use serde::Deserialize;

use crate::envelope::Envelope;
use crate::names::EXPORTS;
use crate::{Checkpoint, CheckpointLog, History, Share, Store, StoreError, StoredPlan};

/// The name of an OTLP exporter has no underscore, so its folder never begins like this.
const KAFKA_PREFIX: &str = "kafka_";
/// The checkpoints of shares that have all caught up are fewer windows apart than this.
const SHARES_APART_MAX: u64 = 60;
const EARLY: &str = "early";
const RELEASED: &str = "released";
const RETIRED: &str = "retired";

/// An exporter of a store. It is displayed as `etg status` names it.
#[derive(Clone, Debug, Display, PartialEq, Eq)]
pub enum ExporterName {
    /// One that sends to an OTLP endpoint.
    #[display("otlp-{_0}")]
    Otlp(String),
    /// One that writes to a Kafka topic.
    #[display("kafka-{_0}")]
    Kafka(String),
}

impl ExporterName {
    fn of_folder(folder: &str) -> Self {
        match folder.strip_prefix(KAFKA_PREFIX) {
            Some(name) => Self::Kafka(name.into()),
            None => Self::Otlp(folder.into()),
        }
    }

    /// Where the store keeps its objects.
    pub fn folder(&self) -> Path {
        Path::from(EXPORTS).join(match self {
            Self::Otlp(name) => name.clone(),
            Self::Kafka(name) => format!("{KAFKA_PREFIX}{name}"),
        })
    }

    /// Where the checkpoints of one share of its work go.
    pub fn share_folder(&self, share: Share) -> Path {
        match share {
            Share::WHOLE => self.folder(),
            _ => self.folder().join(format!("share-{}", share.number())),
        }
    }
}

/// What an exporter keeps retention from deleting.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Pin {
    /// The exporter.
    pub exporter: ExporterName,
    /// The oldest window of which it may have something to send.
    pub window: WindowId,
    /// The first such part of that window.
    pub shard: u32,
}

/// The fields that retention reads of every exporter's checkpoint.
#[derive(Deserialize)]
struct Unsent {
    position: Position,
    /// Places before the position that are to be sent again.
    #[serde(default)]
    backlog: Vec<Stretch>,
    /// Output that is read again, because early pieces were lost.
    #[serde(default)]
    mending: Option<Stretch>,
}

#[derive(Deserialize)]
struct Position {
    checkpoint: Checkpoint,
    history: History,
}

#[derive(Deserialize)]
struct Stretch {
    start: Checkpoint,
    /// The backend keeps refusing these spans while it accepts others, so retention does not wait for them.
    #[serde(default)]
    is_unpinned: bool,
}

impl Store {
    /// Every exporter that has kept anything in the store.
    pub async fn exporters(&self) -> Result<Vec<ExporterName>, StoreError> {
        let listing = self.objects.list_with_delimiter(Some(&EXPORTS.into())).await?;
        let folders = listing.common_prefixes.iter().filter_map(Path::filename);
        Ok(folders.map(ExporterName::of_folder).collect())
    }

    /// The exporters that are registered and not retired, and so are expected to run.
    pub async fn expected_exporters(&self) -> Result<Vec<ExporterName>, StoreError> {
        let mut expected = Vec::new();
        for exporter in self.exporters().await? {
            let listing = self.objects.list_with_delimiter(Some(&exporter.folder())).await?;
            let names = || listing.objects.iter().map(|it| &it.location);
            if names().any(|it| it.extension() == Some("checkpoint"))
                && names().all(|it| it.filename() != Some(RETIRED))
            {
                expected.push(exporter);
            }
        }
        Ok(expected)
    }

    /// Those of the [expected exporters](Self::expected_exporters) that send traces before they are released.
    pub async fn early_exporters(&self) -> Result<Vec<ExporterName>, StoreError> {
        let mut early = Vec::new();
        for exporter in self.expected_exporters().await? {
            if self.is_visible(&exporter.folder().join(EARLY)).await? {
                early.push(exporter);
            }
        }
        Ok(early)
    }

    /// Records whether `exporter` sends traces before they are released. Returns whether it did so far.
    pub async fn set_early(
        &self,
        exporter: &ExporterName,
        is_early: bool,
    ) -> Result<bool, StoreError> {
        let mark = exporter.folder().join(EARLY);
        let was_early = self.is_visible(&mark).await?;
        match (was_early, is_early) {
            (false, true) => _ = self.create(&mark, &Envelope::of_json(&())).await?,
            (true, false) => self.delete(&mark).await?,
            _ => {}
        }
        Ok(was_early)
    }

    /// The pins of the registered exporters that are neither released nor retired, oldest first.
    pub async fn pins(&self) -> Result<Vec<Pin>, StoreError> {
        let mut pins = Vec::new();
        for exporter in self.exporters().await? {
            let listing = self.objects.list_with_delimiter(Some(&exporter.folder())).await?;
            let mut names = listing.objects.iter().filter_map(|it| it.location.filename());
            if names.any(|name| [RELEASED, RETIRED].contains(&name)) {
                continue;
            }
            let oldest = self.pinned_by_shares(&exporter, Share::WHOLE).await?.into_iter().min();
            pins.extend(oldest.map(|Checkpoint { window, shard, .. }| Pin {
                exporter,
                window,
                shard,
            }));
        }
        // An unmounted store would list as empty.
        self.check_present()?;
        pins.sort_by_key(|pin| pin.window);
        Ok(pins)
    }

    /// Whether the stored checkpoints of a `share` of `exporter` have nothing left to send of `window` or an earlier one.
    pub async fn is_exported(
        &self,
        exporter: &ExporterName,
        share: Share,
        window: WindowId,
    ) -> Result<bool, StoreError> {
        Ok(self.pinned_by_shares(exporter, share).await?.iter().map(|it| it.window).min()
            > Some(window))
    }

    /// The pins of the shares that lie `within` this one.
    async fn pinned_by_shares(
        &self,
        exporter: &ExporterName,
        within: Share,
    ) -> Result<Vec<Checkpoint>, StoreError> {
        let (mut places, count) = (Vec::new(), self.share_count(exporter, 1).await?);
        let mut shares =
            BTreeSet::from_iter(Share::all(count).filter(|it| it.lineage().any(|it| it == within)));
        while let Some(share) = shares.pop_last() {
            match self.pinned_by(exporter.share_folder(share)).await? {
                Some(place) => places.push(place),
                None => shares.extend(share.parent()),
            }
        }
        Ok(places)
    }

    /// The place that the checkpoints in `folder` pin, if there are any. An exporter that cannot use its
    /// checkpoints starts with the oldest trace, so then everything is pinned.
    async fn pinned_by(&self, folder: Path) -> Result<Option<Checkpoint>, StoreError> {
        let (log, unsent) = CheckpointLog::open::<Unsent>(self, folder).await?;
        let Some(Unsent { position, backlog, mending }) = unsent else {
            return Ok((!log.is_empty()).then(Checkpoint::default));
        };
        let pinned = backlog.iter().chain(&mending).filter(|it| !it.is_unpinned);
        let oldest = pinned.map(|it| it.start).fold(position.checkpoint, Ord::min);
        match self.check_history(&position.history).await {
            Err(StoreError::Diverged(_)) => Ok(Some(Checkpoint::default())),
            checked => checked.map(|()| Some(oldest)),
        }
    }

    /// Lets retention pass `exporter` until it has [caught up](Self::note_caught_up).
    pub async fn release(&self, exporter: &ExporterName) -> Result<(), StoreError> {
        self.create(&exporter.folder().join(RELEASED), &Envelope::of_json(&())).await.map(drop)
    }

    /// Lets retention pass `exporter` until it is [started](Self::note_started) again.
    pub async fn retire(&self, exporter: &ExporterName) -> Result<(), StoreError> {
        self.create(&exporter.folder().join(RETIRED), &Envelope::of_json(&())).await.map(drop)
    }

    /// Ends the retirement of `exporter`.
    pub async fn note_started(&self, exporter: &ExporterName) -> Result<(), StoreError> {
        self.delete_if_present(&exporter.folder().join(RETIRED)).await
    }

    /// Makes retention wait for `exporter` again, whatever an operator has said before, unless another of its shares is
    /// still far behind the one that has caught up.
    pub async fn note_caught_up(&self, exporter: &ExporterName) -> Result<(), StoreError> {
        self.note_started(exporter).await?;
        let mark = exporter.folder().join(RELEASED);
        if self.is_visible(&mark).await? {
            let places = self.pinned_by_shares(exporter, Share::WHOLE).await?;
            let ends = places.iter().min().zip(places.iter().max());
            if ends.is_none_or(|(oldest, newest)| {
                newest.window.0 - oldest.window.0 <= SHARES_APART_MAX
            }) {
                self.delete(&mark).await?;
            }
        }
        Ok(())
    }

    async fn delete_if_present(&self, name: &Path) -> Result<(), StoreError> {
        if self.is_visible(name).await? { self.delete(name).await } else { Ok(()) }
    }

    /// Whether the plans show that `windows` had no output, even if retention has deleted them. They must be recorded as
    /// finished. It is also false if a later window with output was recorded together with the last of them.
    pub async fn were_quiet(&self, windows: Range<WindowId>) -> Result<bool, StoreError> {
        match self.first_plan_with_finished_below(windows.end).await {
            Err(StoreError::Expired { .. } | StoreError::Damaged { .. }) => Ok(false),
            plan => Ok(plan?.quiet().start <= windows.start),
        }
    }

    async fn first_plan_with_finished_below(
        &self,
        window: WindowId,
    ) -> Result<StoredPlan, StoreError> {
        let mut plan = self.existing_plan(window).await?;
        while plan.finished_below < window {
            plan = self.existing_plan(plan.window.next()).await?;
        }
        Ok(plan)
    }

    /// How many traces and late records the windows before `window` have had for exporters, also those that retention has deleted.
    /// Some plan must record those windows as finished, as one does for the low watermark.
    pub async fn output_before(&self, window: WindowId) -> Result<(u64, u64), StoreError> {
        if window == WindowId(0) {
            return Ok((0, 0));
        }
        let plan = self.first_plan_with_finished_below(window).await?;
        // No earlier plan knew of these parts, so this one lists all that its total has too many.
        let later = plan.part_summaries.iter().filter(|part| part.window >= window);
        let later = later.fold(OutputCounts::default(), |sum, part| sum.and(part.output));
        let (all, later) = (plan.output.exported(), later.exported());
        Ok((all.0.saturating_sub(later.0), all.1.saturating_sub(later.1)))
    }
}
