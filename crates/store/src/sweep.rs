//! Maintenance that lists the whole store: deleting expired objects, deleting what failed writers
//! left behind, and searching for lost plans.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::ops::Range;

use etg_core::WindowId;
use futures::future::try_join_all;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;

use crate::names::{OWN_NAMES, WINDOWS, WINDOWS_PER_FOLDER, plan_name, window_object, window_of};
use crate::part::{HELD, SAMPLED_RECORDS, is_of_later_section, is_of_sampled_traces, table_page};
use crate::{LogOrigin, LowWatermark, SampledLowWatermark, Store, StoreError, SweptBelow};

/// A sweep holds no more names than this. A bucket deletes them in four requests.
const BATCH_MAX: usize = 4_000;

impl Store {
    /// Deletes every object below the low watermark, including any that a stale node wrote there
    /// after an earlier sweep, but for the records that still count. Returns the number of objects deleted.
    pub async fn sweep(&self) -> Result<usize, StoreError> {
        self.sweep_keeping(self.records_counted_from().await?, LowWatermark::default()).await
    }

    /// Sweeps, given the window from which on the records count in the windows that are yet to be made.
    ///
    /// The planner stops counting records only after it has heard of a low watermark, so that alone does not say. If they
    /// went at once, a table that has lost its files would decide otherwise than one that has not.
    ///
    /// The windows of which the sweep for an `earlier` low watermark has left only records are listed again once those expire.
    pub async fn sweep_keeping(
        &self,
        records_from: WindowId,
        earlier: LowWatermark,
    ) -> Result<usize, StoreError> {
        let low_watermark = self.settle_low_watermark().await?;
        let records_from =
            records_from.min(low_watermark.plans_from).min(low_watermark.records_from);
        let is_expired = |name: &Path| {
            let kept_from = match table_page(name) {
                Some((_, HELD, _)) => low_watermark.held_from,
                Some(_) => records_from,
                None if name.extension() == Some("plan") => low_watermark.plans_from,
                None => low_watermark.window,
            };
            name.filename().and_then(window_of).is_some_and(|window| window < kept_from)
        };
        let (mut deleted, end) = (0, low_watermark.window);
        let unlisted = Some(records_from..earlier.plans_from).filter(|it| !it.is_empty());
        let unlisted = unlisted.unwrap_or(end..end);
        for (first, windows) in self.folders().await?.range(..end) {
            for listed in [WindowId(0)..unlisted.start, unlisted.end..end] {
                if listed.start.max(*first).0 < listed.end.0.min(first.0 + WINDOWS_PER_FOLDER) {
                    deleted +=
                        self.delete_those(self.names_in(windows, listed), is_expired).await?;
                }
            }
            if let Some(folder) = &self.folder
                && first.0 + WINDOWS_PER_FOLDER <= records_from.0
            {
                folder.remove(windows).await?;
            }
        }
        Ok(deleted)
    }

    /// Deletes the pages of the class sampled that lie below their `low_watermark`, but for the records from `records_from` on.
    /// Returns how far they are deleted then.
    pub async fn sweep_sampled(
        &self,
        low_watermark: SampledLowWatermark,
        records_from: WindowId,
    ) -> Result<SweptBelow, StoreError> {
        let SweptBelow { traces, records } = low_watermark.swept;
        let records_from = records_from.min(low_watermark.records_from);
        let has_records = |name: &Path| table_page(name).is_some_and(|it| it.1 == SAMPLED_RECORDS);
        Ok(SweptBelow {
            traces: self.delete_in(traces..low_watermark.window, is_of_sampled_traces).await?,
            records: self.delete_in(records..records_from, has_records).await?,
        })
    }

    /// Deletes each object of `windows` that `is_expired`, and returns the later of the two ends of that range.
    pub(crate) async fn delete_in(
        &self,
        Range { mut start, end }: Range<WindowId>,
        is_expired: impl Fn(&Path) -> bool + Copy,
    ) -> Result<WindowId, StoreError> {
        while start < end {
            self.delete_those(self.names_from(start..end), is_expired).await?;
            start = WindowId((start.0 + 1).next_multiple_of(WINDOWS_PER_FOLDER)).min(end);
        }
        Ok(start)
    }

    /// Deletes each of `names` that `is_expired`, and returns their number.
    async fn delete_those(
        &self,
        names: BoxStream<'static, Result<Path, StoreError>>,
        is_expired: impl Fn(&Path) -> bool,
    ) -> Result<usize, StoreError> {
        let mut batches = names.try_filter(|it| ready(is_expired(it))).try_chunks(BATCH_MAX);
        let mut deleted = 0;
        while let Some(expired) = batches.try_next().await.map_err(|error| error.1)? {
            let length = expired.len().div_ceil(self.deletions_at_once);
            let shares =
                Vec::from_iter(expired.chunks(length).map(|it| self.delete_all(it.into())));
            deleted += try_join_all(shares).await?.into_iter().sum::<usize>();
        }
        Ok(deleted)
    }

    /// The first window whose records count in some window that is yet to be made.
    async fn records_counted_from(&self) -> Result<WindowId, StoreError> {
        let unfinished = match self.latest_plan().await? {
            Some(it) if it.table.is_some() && it.finished_below < it.window => it.finished_below,
            newest => return Ok(newest.map_or(WindowId(0), |it| it.records_from())),
        };
        match self.plan(unfinished).await {
            Ok(Some(plan)) => Ok(plan.records_from()),
            Ok(None) | Err(StoreError::Damaged { .. }) => Ok(WindowId(0)),
            Err(error) => Err(error),
        }
    }

    /// Deletes pages that their part does not list, and the half-written files of killed writers.
    /// Windows from `finished_below` on may have writers at work. Returns how many it deleted.
    pub async fn tidy(&self, finished_below: WindowId) -> Result<usize, StoreError> {
        let mut deleted = 0;
        for windows in self.folders().await?.values() {
            let mut pages_by_part = BTreeMap::<_, Vec<_>>::new();
            for page in self.list(Some(windows)).await? {
                let stem = page.as_ref().strip_suffix(".page");
                if let Some((part, _)) = stem.and_then(|stem| stem.rsplit_once('.')) {
                    pages_by_part.entry(Path::from(format!("{part}.part"))).or_default().push(page);
                }
            }
            for (part, mut pages) in pages_by_part {
                let Some(listed) = self.pages_of(&part).await? else { continue };
                pages.retain(|page| !listed.contains(page) && !is_of_later_section(page));
                deleted += self.delete_all(pages).await?;
            }
        }
        if let Some(folder) = &self.folder {
            let log = self.manifest().await?.and_then(|manifest| manifest.log);
            let mut own = OWN_NAMES.to_vec();
            own.extend(log.filter(|log| log.is_with_store).map(|_| LogOrigin::DIRECTORY));
            deleted += folder.remove_staging_files(own, finished_below).await?;
        }
        Ok(deleted)
    }

    /// Fails with the oldest plan that is missing between the low watermark and the newest plan. On
    /// a bucket this takes one request per 1,000 objects.
    pub async fn check_plans(&self) -> Result<(), StoreError> {
        let Some(latest) = self.latest_plan().await? else { return Ok(()) };
        let (low_watermark, mut listed) = (self.low_watermark().await?.window.0, BTreeSet::new());
        for window in low_watermark..latest.window.0 {
            let name = plan_name(WindowId(window));
            if window == low_watermark || window % WINDOWS_PER_FOLDER == 0 {
                let names = self.names_from(WindowId(window)..latest.window);
                listed = names
                    .try_filter(|it| ready(it.extension() == Some("plan")))
                    .try_collect()
                    .await?;
            }
            // In this order: the listing may be incomplete, and retention may have overtaken it.
            if !listed.contains(&name)
                && !self.is_visible(&name).await?
                && self.low_watermark().await?.window.0 <= window
            {
                return Err(StoreError::damaged(&name, "missing"));
            }
        }
        Ok(())
    }

    /// The objects of those `windows` that share the folder of the first.
    pub(crate) fn names_from(
        &self,
        windows: Range<WindowId>,
    ) -> BoxStream<'static, Result<Path, StoreError>> {
        self.names_in(&plan_name(windows.start).parent().unwrap_or_default(), windows)
    }

    /// The objects of `windows` in `folder`, as a stream, since a folder can have millions.
    fn names_in(
        &self,
        folder: &Path,
        windows: Range<WindowId>,
    ) -> BoxStream<'static, Result<Path, StoreError>> {
        let listing =
            self.objects.list_with_offset(Some(folder), &window_object(windows.start, ""));
        // What lies in a folder further down is not the store's.
        let is_own = |name: &&Path| name.parts().count() == 3;
        let window = move |name: &Path| Some(name).filter(is_own)?.filename().and_then(window_of);
        // A bucket lists in order, so its later pages need not be requested.
        let last = self.folder.is_none().then_some(windows.end);
        let names = listing.map_ok(|object| object.location);
        let names = names.try_take_while(move |it| ready(Ok(last.is_none() || window(it) < last)));
        names
            .try_filter(move |it| ready(window(it).is_some_and(|it| windows.contains(&it))))
            .err_into()
            .boxed()
    }

    /// The folders under `windows/`, keyed by the first window that each can hold.
    pub(crate) async fn folders(&self) -> Result<BTreeMap<WindowId, Path>, StoreError> {
        let folders =
            self.objects.list_with_delimiter(Some(&WINDOWS.into())).await?.common_prefixes;
        let with_first = |windows: Path| {
            let first = windows.filename()?.parse::<u64>().ok()?.checked_mul(WINDOWS_PER_FOLDER)?;
            Some((WindowId(first), windows))
        };
        Ok(folders.into_iter().filter_map(with_first).collect())
    }

    /// Deletes `names` and returns their number. A bucket deletes up to 1,000 objects per request.
    pub(crate) async fn delete_all(&self, names: Vec<Path>) -> Result<usize, StoreError> {
        let count = names.len();
        let mut results = self.objects.delete_stream(stream::iter(names).map(Ok).boxed());
        while let Some(result) = results.next().await {
            match result {
                Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(count)
    }
}
