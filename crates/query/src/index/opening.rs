//! Opens an index from the segments in its folder and in the store, whichever get further.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Result, ensure};
use etg_core::WindowId;
use etg_store::{Location, Manifest, Store};
use tokio::runtime::Handle;
use tracing::warn;

use super::build::common::Common;
use super::folder::Folder;
use super::schema::Limits;
use super::sharing::{copy_from_store, shared_links};
use super::snapshot::{Snapshot, side_by_side};
use super::state::Index;
use super::storage::cache::Cache;
use super::storage::chain::{Link, best_chain, chain_to};
use super::storage::family::Family;
use super::storage::recent::RecentFrames;
use super::storage::segment::{Backend, Body, Damaged, Segment};
use super::terms::Terms;

/// About the memory of a thread that reads for a query.
const THREAD_BYTES: usize = 400_000;
const HEADS_AT_ONCE: usize = 32;

/// What an index is opened with.
pub struct Opening<'a> {
    /// Holds the folders of any number of indexes.
    pub root: &'a Path,
    pub location: &'a Location,
    pub store: &'a Store,
    pub manifest: &'a Manifest,
    pub runtime: &'a Handle,
    pub limits: Limits,
}

impl Opening<'_> {
    /// Passes over the `unusable` segments, and adds those that turn out to be so.
    pub fn open(&self, unusable: &mut Vec<Link>) -> Result<Index> {
        let folder = Arc::new(Folder::lock_first_free(self.root, self.manifest.id)?);
        let limits = [self.limits.of_sampled(), self.limits];
        let (store, runtime) = (self.store.clone(), self.runtime.clone());
        let device = |path: &Path| path.metadata().map(|it| it.dev()).ok();
        let is_mounted_apart = matches!(self.location, Location::Folder(root)
            if device(root).is_some_and(|it| Some(it) != device(folder.path())));
        let backend = Arc::new(Backend {
            is_apart: store.is_billed() || is_mounted_apart,
            answered_at: Default::default(),
            recent: limits.map(|it| RecentFrames::new(folder.path().into(), it.recent_bytes)),
            store,
            format: self.manifest.input,
            runtime,
            spare_threads: tokio::sync::Semaphore::new(self.limits.cache_bytes / THREAD_BYTES),
            cache: Cache::new(self.limits.cache_bytes),
        });
        let mut links = Vec::new();
        let mut open_family = |family: Family| {
            let snapshot = loop {
                match self.assemble(family, limits[family as usize], &folder, &backend, unusable) {
                    Ok(snapshot) => break snapshot,
                    Err(error) => unusable.push(error.downcast::<Damaged>()?.0),
                }
            };
            links.extend(snapshot.segments.iter().map(|it| it.head.link));
            let common = Common::new(self.manifest.input, snapshot.terms, limits[family as usize]);
            anyhow::Ok(Index::new(family, folder.clone(), common, snapshot))
        };
        let mut index = open_family(Family::Errors)?;
        index.sampled = Some(open_family(Family::Sampled)?.into());
        folder.keep_only(&links);
        Ok(index)
    }

    fn assemble(
        &self,
        family: Family,
        limits: Limits,
        folder: &Folder,
        backend: &Arc<Backend>,
        unusable: &[Link],
    ) -> Result<Snapshot> {
        let low_watermark = self.runtime.block_on(family.low_watermark(self.store))?;
        let (shared, mut own) = (shared_links(backend, family)?, folder.links());
        own.retain(|it| it.family == family);
        let all = Vec::from_iter(
            own.iter().chain(shared.keys()).filter(|it| !unusable.contains(it)).copied(),
        );
        let mut chain = best_chain(&all, low_watermark);
        // An index that has reached its size is taken as it is, unless the limit is larger now, so that building it again gives more.
        if let Some(newest) = own.iter().filter(|it| all.contains(it)).max_by_key(|it| it.to)
            && chain.last().is_none_or(|best| best.to < newest.to)
            && folder.open(backend, *newest)?.head.progress.cut_to_bytes >= Some(limits.disk_bytes)
        {
            chain = chain_to(&all, newest.to, low_watermark);
        }
        let segments = self.open_chain(folder, backend, &chain, (&own, &shared))?;
        let mut snapshot =
            Snapshot::new(backend.clone(), Terms::new(self.manifest.id), family, segments);
        snapshot.groups = snapshot.tally_groups()?;
        Ok(snapshot)
    }

    fn open_chain(
        &self,
        folder: &Folder,
        backend: &Arc<Backend>,
        chain: &[Link],
        (own, shared): (&[Link], &BTreeMap<Link, u64>),
    ) -> Result<Vec<Arc<Segment>>> {
        let open = |link: &Link| {
            let segment = match own.contains(link) {
                true => folder.open(backend, *link)?,
                false => Segment::open(backend, *link, Body::Store, shared[link])?,
            };
            segment.is_shared.store(shared.contains_key(link), Relaxed);
            Ok(Arc::new(segment))
        };
        if let Some(newest) = chain.last() {
            ensure!(self.has_history_of(&*open(newest)?)?, Damaged(*newest));
        }
        let segments = side_by_side(HEADS_AT_ONCE, chain, open)?;
        // The server that has shared an unfinished segment deletes that once it is merged.
        let fleeting =
            segments.iter().filter(|it| it.is_only_in_store() && !it.head.link.is_finished);
        side_by_side(self.limits.threads, &Vec::from_iter(fleeting.rev()), |it| {
            copy_from_store(backend, folder, it)
        })?;
        Ok(segments)
    }

    /// A store that was restored from a backup keeps its ID, but may have planned different windows since.
    fn has_history_of(&self, segment: &Segment) -> Result<bool> {
        let progress = segment.head.progress;
        let window: WindowId = progress.checkpoint.window;
        let plan = self.runtime.block_on(self.store.plan(window))?;
        let is_same = plan.is_some_and(|plan| plan.text_hash() == progress.plan_hash)
            || window < self.runtime.block_on(self.store.low_watermark())?.window;
        if !is_same {
            warn!(
                "the store is not the one that was indexed at window {window}, so that is indexed again"
            );
        }
        Ok(is_same)
    }
}
