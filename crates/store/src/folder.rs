//! What a local folder needs, beyond `object_store`, to behave like a bucket.

use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use object_store::path::Path;

use crate::store::MANIFEST;

/// The folder of a local store.
#[derive(Clone, Debug)]
pub struct Folder {
    root: PathBuf,
    /// The last folder that is known to be durably linked all the way up.
    anchored: Arc<Mutex<PathBuf>>,
}

/// Makes `root` and the folders above it, so that they survive a loss of power.
pub fn create_durably(root: &std::path::Path) -> io::Result<()> {
    std::fs::create_dir_all(root)?;
    let root = root.canonicalize()?;
    // A folder that we may not read is not one that we made.
    let mut above = root.ancestors().skip(1).filter_map(|folder| File::open(folder).ok());
    above.try_for_each(|folder| match folder.sync_all() {
        // A read-only file system.
        Err(error) if error.kind() == io::ErrorKind::InvalidInput => Ok(()),
        result => result,
    })
}

impl Folder {
    pub fn new(root: PathBuf) -> Self {
        Self { root, anchored: Arc::default() }
    }

    /// Fails if the store was moved or unmounted. A write would then start a second store in its
    /// place, and report as saved what the real one never got.
    pub fn check_present(&self) -> io::Result<()> {
        if self.root.join(MANIFEST).try_exists()? {
            return Ok(());
        }
        Err(io::Error::other(format!("{} is gone, or is not mounted", self.root.display())))
    }

    /// Makes an object that is visible survive a loss of power. Its writer synced the bytes before
    /// linking them, but may not have synced the link yet, or may have died first.
    pub async fn make_durable(&self, object: &Path) -> io::Result<()> {
        let folder = self.folder_of(object);
        self.sync(folder.clone(), 1).await?;
        self.anchor(object).await
    }

    /// Makes the folders above `object` durable, which whoever made them may not have lived to do.
    pub async fn anchor(&self, object: &Path) -> io::Result<()> {
        let folder = self.folder_of(object);
        if *self.anchored.lock().unwrap() != folder {
            self.sync(folder.clone(), object.parts().count()).await?;
            *self.anchored.lock().unwrap() = folder;
        }
        Ok(())
    }

    fn folder_of(&self, object: &Path) -> PathBuf {
        let mut folder = self.root.join(object.as_ref());
        folder.pop();
        folder
    }

    async fn sync(&self, folder: PathBuf, levels: usize) -> io::Result<()> {
        let sync =
            move || folder.ancestors().take(levels).try_for_each(|dir| File::open(dir)?.sync_all());
        tokio::task::spawn_blocking(sync).await?
    }
}
