//! Sets the newest windows aside, so that the cluster plans them anew. [`LostPlans`](crate::LostPlans) says when.
//!
//! The streams may no longer have all their spans. So they are moved into a folder that is a store itself, as far as a
//! reader needs one: it has the manifest, a low watermark at the first window, and a stand-in for each lost plan.
//!
//! If retention has kept no earlier window, nothing says where the streams stood. The store then *starts over* at window 0,
//! as a new one would, but it keeps its ID, its settings and its log of requests.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use etg_core::{Plan, Settings, Sharding, TablePlan, WindowId};
use etg_span::TraceId;
use etg_table::{IndexKind, Record};
use object_store::ObjectStoreExt;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::envelope::Envelope;
use crate::lost_plans::shard_of;
use crate::names::{LOW_WATERMARKS, MANIFEST, low_watermark_name};
use crate::store::END;
use crate::{LowWatermark, Manifest, Store, StoreError};

const REWOUND: &str = "rewound";
/// Holds a [`Rewind`], from before the first object is moved until it is [finished](Store::finish_rewind).
const UNFINISHED: &str = "rewound/unfinished";

/// The windows from `first` on go into the folder of this `number`.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Rewind {
    number: u64,
    first: WindowId,
}

impl Rewind {
    fn folder(self) -> Path {
        format!("{REWOUND}/{}", self.number).into()
    }
}

impl Store {
    /// Whether retention has kept a window before `first`, if there was one.
    pub async fn can_rewind(&self, first: WindowId) -> Result<bool, StoreError> {
        let kept_from = self.low_watermark().await?.window;
        Ok(kept_from == WindowId(0) || kept_from < first)
    }

    /// Moves the window `first` and all later ones into a folder, and returns its name. No assembler may be running.
    /// Unless the store [can be rewound](Self::can_rewind) to there, it starts over.
    ///
    /// The oldest go last, so what an interruption leaves is again a [tail](crate::LostPlans::tail), and joins
    /// the same folder.
    pub async fn rewind(&self, manifest: &Manifest, first: WindowId) -> Result<Path, StoreError> {
        let starts_over = !self.can_rewind(first).await?;
        let first = if starts_over { self.settle_low_watermark().await?.window } else { first };
        let mut names = self.names_of(&(first..WindowId(u64::MAX))).await?;
        names.sort();
        let rewind = Rewind { number: self.folder_for(first, &names).await?, first };
        let aside = rewind.folder();
        self.replace(&UNFINISHED.into(), &Envelope::of_json(&rewind)).await?;
        self.make_durable(&UNFINISHED.into()).await?;
        self.delete_tables_beyond(if starts_over { WindowId(0) } else { first }).await?;
        self.delete(&END.into()).await?;
        for (_, name) in names.iter().rev() {
            let kept = Path::from(format!("{aside}/{name}"));
            self.objects.rename(name, &kept).await?;
            self.make_durable(&kept).await?;
            self.make_durable(name).await?;
        }
        self.forget_plans();
        self.complete_folder(manifest, rewind).await?;
        if starts_over {
            self.forget_retention(first).await?;
        }
        Ok(aside)
    }

    /// The number of the folder for the objects with these `names`. It is that of an unfinished rewind, if they can join it.
    async fn folder_for(
        &self,
        first: WindowId,
        names: &[(WindowId, Path)],
    ) -> Result<u64, StoreError> {
        if let Some(rewind) = self.unfinished_rewind().await?.filter(|it| first <= it.first) {
            let moved = self.set_aside(rewind).names_of(&(first..WindowId(u64::MAX))).await?;
            if moved.iter().all(|it| names.binary_search(it).is_err()) {
                return Ok(rewind.number);
            }
        }
        let earlier =
            self.objects.list_with_delimiter(Some(&REWOUND.into())).await?.common_prefixes;
        let numbers = earlier.iter().filter_map(|it| it.filename()?.parse::<u64>().ok());
        Ok(numbers.max().unwrap_or(0) + 1)
    }

    async fn unfinished_rewind(&self) -> Result<Option<Rewind>, StoreError> {
        self.get_if_intact(&UNFINISHED.into()).await
    }

    /// Whether a rewind has begun, and is not [finished](Self::finish_rewind).
    pub async fn is_being_rewound(&self) -> Result<bool, StoreError> {
        self.is_visible(&UNFINISHED.into()).await
    }

    /// Records that all is done that must follow a rewind. If that was interrupted, it first makes its folder readable.
    pub async fn finish_rewind(&self, manifest: &Manifest) -> Result<(), StoreError> {
        if let Some(rewind) = self.unfinished_rewind().await? {
            self.complete_folder(manifest, rewind).await?;
            // The new windows take the numbers of those that were set aside, but their sampled traces have not expired.
            let first_new = self.latest_window().await?.map_or(WindowId(0), WindowId::next);
            self.lower_sampled_low_watermark(first_new).await?;
        }
        self.delete(&UNFINISHED.into()).await
    }

    fn set_aside(&self, rewind: Rewind) -> Self {
        let objects = Arc::new(PrefixStore::new(self.objects.clone(), rewind.folder()));
        Self { gives_up_bad_sectors: self.gives_up_bad_sectors, ..Self::new(objects) }
    }

    async fn complete_folder(&self, manifest: &Manifest, rewind: Rewind) -> Result<(), StoreError> {
        let before = match rewind.first.0.checked_sub(1) {
            Some(before) => self.intact_plan(WindowId(before)).await?,
            None => None,
        };
        let settings = before.as_ref().map_or(&manifest.settings, |it| &it.settings);
        let folder = self.set_aside(rewind);
        let origin = format!("{}/{}/{}", manifest.id, rewind.number, rewind.first.0);
        let own = Manifest { rewound_id: Some(xxh3_64(origin.as_bytes())), ..manifest.clone() };
        folder.make_readable(&own, settings, rewind.first).await?;
        // Without it, readers would take the pages of expired sampled traces for lost.
        self.copy_sampled_low_watermark(&folder).await?;
        self.request_again(&folder.requested_traces(rewind.first).await?).await
    }

    /// The traces that were to be [kept](etg_core::Keeping) in the windows of a rewound folder, which begins at `first`. Where a plan is
    /// lost, the records of its parts have them.
    async fn requested_traces(&self, first: WindowId) -> Result<BTreeSet<TraceId>, StoreError> {
        let (mut ids, end) = (BTreeSet::new(), self.latest_window().await?.unwrap_or(first).next());
        let records = self.list_records(first..end, end).await?.by_part(self);
        let mut lost = BTreeSet::new();
        for window in (first.0..end.0).map(WindowId) {
            match self.intact_plan(window).await?.filter(|it| !it.is_stand_in()) {
                Some(plan) => ids.extend(plan.table.iter().flat_map(|it| &it.keeping.ids)),
                None => _ = lost.insert(window),
            }
        }
        for (_, pages) in records.filter(|it| lost.contains(&it.0)) {
            let mut pages = pages.without_damaged().await?;
            while let Some(page) = pages.next().await? {
                let sampled = page.elements().filter(|it| it.0 == IndexKind::SampledRecords);
                let records = sampled.flat_map(|it| IndexKind::decode::<Record>(it.2).flatten());
                ids.extend(records.filter(Record::is_request).map(|it| it.id()));
            }
        }
        Ok(ids)
    }

    /// Deletes what is left below the low watermark, which is at `window`, and then the low watermarks. The first can be
    /// [mended](Self::mend_low_watermarks) if this is interrupted, so it goes before the other.
    async fn forget_retention(&self, window: WindowId) -> Result<(), StoreError> {
        let expired = self.names_of(&(WindowId(0)..window)).await?;
        let mut names = Vec::from_iter(expired.into_iter().map(|it| it.1));
        self.delete_all(names.clone()).await?;
        names.dedup_by_key(|name| name.parent());
        for name in &names {
            self.make_durable(name).await?;
        }
        self.delete_spare(&low_watermark_name(WindowId(0))).await?;
        for name in [WindowId(0), window].map(low_watermark_name) {
            self.delete(&name).await?;
            self.make_durable(&name).await?;
        }
        self.forget_plans();
        Ok(())
    }

    /// Completes a store that has only the objects of the windows from `first` on.
    async fn make_readable(
        &self,
        manifest: &Manifest,
        settings: &Settings,
        first: WindowId,
    ) -> Result<(), StoreError> {
        self.create(&MANIFEST.into(), &Envelope::of_json(manifest)).await?;
        self.manifest().await?.ok_or_else(|| StoreError::damaged(&MANIFEST.into(), "missing"))?;
        // Earlier windows may have joined it.
        self.delete_spare(&low_watermark_name(WindowId(0))).await?;
        self.delete_all(self.list(Some(&LOW_WATERMARKS.into())).await?).await?;
        if first > WindowId(0) {
            let [window, plans_from, held_from, records_from] = [first; 4];
            let start =
                LowWatermark { window, plans_from, held_from, records_from, is_early: false };
            self.create(&low_watermark_name(first), &Envelope::of_json(&start)).await?;
            self.settle_low_watermark().await?;
        }
        let names = self.names_of(&(first..WindowId(u64::MAX))).await?;
        let parts = names.iter().filter(|(_, name)| name.extension() == Some("part"));
        let mut shards = BTreeMap::<_, u32>::new();
        for (window, shard) in parts.filter_map(|(window, name)| Some((*window, shard_of(name)?))) {
            let count = shards.entry(window).or_default();
            *count = shard.index().saturating_add(1).max(*count);
        }
        let last = names.iter().map(|it| it.0).fold(first, Ord::max);
        for window in (first.0..=last.0).map(WindowId) {
            if self.intact_plan(window).await?.is_none() {
                let shards = shards.get(&window).copied().unwrap_or(0);
                let plan = bare_plan(manifest, settings, window, shards);
                self.write_stand_in(&plan, &[], 0).await?;
            }
        }
        Ok(())
    }
}

/// A plan that says only how many parts its window has, and under which settings.
fn bare_plan(manifest: &Manifest, settings: &Settings, window: WindowId, shards: u32) -> Plan {
    let sharding = Sharding { since: window, count: shards.max(1) };
    let table = TablePlan { sharding, ..TablePlan::default() };
    Plan {
        version: manifest.version,
        shards,
        errors_max: shards.into(),
        table: settings.bounds.reach.millis.map(|_| table),
        ..Plan::empty(window, settings.clone(), manifest.streams.len())
    }
}
