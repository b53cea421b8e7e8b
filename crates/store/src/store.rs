//! Names, and the few operations that the cluster needs.

use std::sync::Arc;

use etg_core::{Plan, Shard, WindowId};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};

use crate::envelope::Envelope;
use crate::folder::Folder;
use crate::{Manifest, StoreError};

pub(crate) const MANIFEST: &str = "manifest";
const END: &str = "end";
/// Keeps folders small enough to list by hand.
const WINDOWS_PER_FOLDER: u64 = 10_000;

/// A handle on a store. Whatever it returns, or says exists, is durable.
#[derive(Clone, Debug)]
pub struct Store {
    objects: Arc<dyn ObjectStore>,
    folder: Option<Folder>,
}

/// A plan that is in the store: the only kind from which a part can be written.
#[derive(Debug)]
pub struct StoredPlan {
    plan: Arc<Plan>,
    pub(crate) checksum: u64,
}

impl StoredPlan {
    /// The plan alone.
    pub fn shared(&self) -> Arc<Plan> {
        self.plan.clone()
    }
}

impl std::ops::Deref for StoredPlan {
    type Target = Plan;

    fn deref(&self) -> &Plan {
        &self.plan
    }
}

pub(crate) fn window_object(window: WindowId, suffix: &str) -> Path {
    format!("windows/{:06}/{:010}{suffix}", window.0 / WINDOWS_PER_FOLDER, window.0).into()
}

pub(crate) fn plan_name(window: WindowId) -> Path {
    window_object(window, ".plan")
}

pub(crate) fn part_name(window: WindowId, shard: Shard) -> Path {
    window_object(window, &format!("-{}.part", shard.index()))
}

impl Store {
    /// A store on `objects`, whose writes must be durable once they are visible.
    pub fn new(objects: Arc<dyn ObjectStore>) -> Self {
        Self { objects, folder: None }
    }

    /// A store in the folder `root`, which must exist.
    pub fn in_folder(root: &std::path::Path) -> Result<Self, StoreError> {
        let objects = Arc::new(LocalFileSystem::new_with_prefix(root)?.with_fsync(true));
        Ok(Self { objects, folder: Some(Folder::new(root.canonicalize()?)) })
    }

    /// A store in the folder `root`, which is made, durably, if it does not exist.
    pub fn in_new_folder(root: &std::path::Path) -> Result<Self, StoreError> {
        crate::folder::create_durably(root)?;
        Self::in_folder(root)
    }

    /// The store's settings, or `None` if it was never initialised.
    pub async fn manifest(&self) -> Result<Option<Manifest>, StoreError> {
        self.get_as(&MANIFEST.into(), |envelope| envelope.json()).await
    }

    /// Initialises the store unless someone has. Returns the manifest that it has afterwards.
    pub async fn initialise(&self, manifest: &Manifest) -> Result<Manifest, StoreError> {
        let has_windows = self.objects.head(&plan_name(WindowId(0))).await.is_ok();
        match self.manifest().await? {
            Some(existing) => return Ok(existing),
            None if has_windows => return Err(StoreError::damaged(&MANIFEST.into(), "missing")),
            None => {}
        }
        self.put_if_absent(&MANIFEST.into(), &Envelope::of_json(manifest)).await?;
        self.manifest().await?.ok_or_else(|| StoreError::damaged(&MANIFEST.into(), "missing"))
    }

    /// The plan of `window`, if it has one yet.
    pub async fn plan(&self, window: WindowId) -> Result<Option<StoredPlan>, StoreError> {
        self.get_as(&plan_name(window), |envelope| {
            let plan = envelope.json().filter(|plan: &Plan| plan.window == window)?;
            Some(StoredPlan { plan: Arc::new(plan), checksum: envelope.checksum() })
        })
        .await
    }

    /// The plan of a window that is known to have one.
    pub async fn existing_plan(&self, window: WindowId) -> Result<StoredPlan, StoreError> {
        self.plan(window).await?.ok_or_else(|| StoreError::damaged(&plan_name(window), "missing"))
    }

    /// The newest plan. Plans are numbered without gaps, so it is found without listing them.
    pub async fn latest_plan(&self) -> Result<Option<StoredPlan>, StoreError> {
        // Every window below `planned` has a plan, and `unplanned` had none when it was tried.
        let (mut planned, mut unplanned) = (0, None);
        while unplanned != Some(planned) {
            let probe =
                unplanned.map_or(2 * planned, |unplanned| u64::midpoint(planned, unplanned));
            if self.is_visible(&plan_name(WindowId(probe))).await? {
                planned = probe + 1;
            } else {
                unplanned = Some(probe);
            }
        }
        match planned.checked_sub(1) {
            Some(latest) => Ok(Some(self.existing_plan(WindowId(latest)).await?)),
            None => Ok(None),
        }
    }

    /// Records `plan`, or returns `None` if its window has one already.
    pub async fn create_plan(&self, plan: Plan) -> Result<Option<StoredPlan>, StoreError> {
        let envelope = Envelope::of_json(&plan);
        let is_ours = self.create(&plan_name(plan.window), &envelope).await?;
        Ok(is_ours.then(|| StoredPlan { plan: Arc::new(plan), checksum: envelope.checksum() }))
    }

    /// Whether a part was written.
    pub async fn has_part(&self, window: WindowId, shard: Shard) -> Result<bool, StoreError> {
        self.exists(&part_name(window, shard)).await
    }

    /// Records that `last`, and every window before it, is finished.
    pub async fn end(&self, last: &StoredPlan) -> Result<(), StoreError> {
        assert!(last.is_last(), "the streams have not ended");
        self.create(&END.into(), &Envelope::of_json(&last.window)).await.map(drop)
    }

    /// Whether all the work is done.
    pub async fn has_ended(&self) -> Result<bool, StoreError> {
        self.exists(&END.into()).await
    }

    /// The object `name`, as `decode` reads it. One that it cannot read is damaged.
    pub(crate) async fn get_as<T>(
        &self,
        name: &Path,
        decode: impl FnOnce(Envelope) -> Option<T>,
    ) -> Result<Option<T>, StoreError> {
        let bytes = match self.objects.get(name).await {
            Ok(object) => object.bytes().await?,
            Err(object_store::Error::NotFound { .. }) => return self.absent(name).map(|()| None),
            Err(error) => return Err(error.into()),
        };
        self.make_durable(name).await?;
        let value = Envelope::open(bytes).and_then(decode);
        value.map(Some).ok_or_else(|| StoreError::damaged(name, "damaged"))
    }

    /// Returns whether this call made the object. Either way it is durably there afterwards.
    pub(crate) async fn create(&self, name: &Path, object: &Envelope) -> Result<bool, StoreError> {
        self.check_present()?;
        let is_ours = self.put_if_absent(name, object).await?;
        match &self.folder {
            Some(folder) if is_ours => folder.anchor(name).await?,
            _ => self.make_durable(name).await?,
        }
        self.check_present()?;
        Ok(is_ours)
    }

    pub(crate) async fn delete(&self, name: &Path) -> Result<(), StoreError> {
        match self.objects.delete(name).await {
            Ok(()) | Err(object_store::Error::NotFound { .. }) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    /// The objects in the same folder as `name`.
    pub(crate) async fn list_beside(&self, name: &Path) -> Result<Vec<Path>, StoreError> {
        let listing = self.objects.list_with_delimiter(name.parent().as_ref()).await?;
        Ok(listing.objects.into_iter().map(|object| object.location).collect())
    }

    async fn put_if_absent(&self, name: &Path, object: &Envelope) -> Result<bool, StoreError> {
        match self.objects.put_opts(name, object.bytes().into(), PutMode::Create.into()).await {
            Ok(_) => Ok(true),
            Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
            Err(error) => Err(error.into()),
        }
    }

    async fn exists(&self, name: &Path) -> Result<bool, StoreError> {
        let exists = self.is_visible(name).await?;
        if exists {
            self.make_durable(name).await?;
        }
        Ok(exists)
    }

    pub(crate) async fn is_visible(&self, name: &Path) -> Result<bool, StoreError> {
        match self.objects.head(name).await {
            Ok(_) => Ok(true),
            Err(object_store::Error::NotFound { .. }) => self.absent(name).map(|()| false),
            Err(error) => Err(error.into()),
        }
    }

    /// Tells an object that is not there from a store that is not.
    fn absent(&self, name: &Path) -> Result<(), StoreError> {
        if name.as_ref() == MANIFEST { Ok(()) } else { self.check_present() }
    }

    fn check_present(&self) -> Result<(), StoreError> {
        Ok(self.folder.as_ref().map_or(Ok(()), Folder::check_present)?)
    }

    async fn make_durable(&self, name: &Path) -> Result<(), StoreError> {
        match &self.folder {
            Some(folder) => Ok(folder.make_durable(name).await?),
            None => Ok(()),
        }
    }
}
