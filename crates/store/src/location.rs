//! The location of a store, as the user writes it.

use std::io;
use std::io::ErrorKind::{NotADirectory, NotFound};
use std::path::PathBuf;
use std::str::FromStr;

use object_store::path::Path;

use crate::folder::create_durably;
use crate::{Provider, Store, StoreError};

/// A folder, or a URL such as `s3://BUCKET/PREFIX`. It never holds a secret, so it may be shown and passed on.
#[derive(Clone, Debug, PartialEq, Eq, derive_more::Display)]
pub enum Location {
    /// An absolute path.
    #[display("{}", _0.display())]
    Folder(PathBuf),
    /// In an object store.
    #[display("{provider}://{bucket}/{prefix}")]
    Bucket {
        /// Who serves it.
        provider: Provider,
        /// The bucket's name.
        bucket: String,
        /// What the names of the store's objects start with. It may be empty.
        prefix: Path,
    },
}

impl Location {
    /// The location called `name` within this one.
    pub fn join(&self, name: &str) -> Self {
        match self {
            Self::Folder(root) => Self::Folder(root.join(name)),
            Self::Bucket { provider, bucket, prefix } => Self::Bucket {
                provider: *provider,
                bucket: bucket.clone(),
                prefix: prefix.clone().join(name),
            },
        }
    }

    /// For a bucket, what tells it from one of the same name elsewhere. Two ways to one server differ too.
    pub fn server(&self) -> Option<String> {
        match self {
            Self::Folder(_) => None,
            Self::Bucket { provider, .. } => Some(crate::bucket::server_of(*provider)),
        }
    }

    /// Opens the store without making a request. Returns `None` for a folder that is known not to exist.
    pub fn open(&self) -> Result<Option<Store>, StoreError> {
        match self {
            Self::Folder(root) => match root.metadata() {
                Ok(found) if found.is_dir() => Store::in_folder(root).map(Some),
                Err(error) if !matches!(error.kind(), NotFound | NotADirectory) => {
                    Err(StoreError::Unavailable(format!("cannot look at {self}: {error}")))
                }
                _ => Ok(None),
            },
            Self::Bucket { provider, bucket, prefix } => {
                Store::in_bucket(*provider, bucket, prefix).map(Some)
            }
        }
    }

    /// Opens the store, and creates its folder if necessary. A bucket must exist already.
    pub fn create(&self) -> Result<Store, StoreError> {
        if let Self::Folder(root) = self {
            create_durably(root)?;
        }
        Ok(self.open()?.ok_or(io::Error::from(NotFound))?)
    }
}

impl FromStr for Location {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let Some((scheme, rest)) = text.split_once("://") else {
            return std::path::absolute(text).map(Self::Folder).map_err(|error| error.to_string());
        };
        let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
        let is_name = |byte: u8| byte.is_ascii_alphanumeric() || b"-._".contains(&byte);
        let is_sound = !bucket.is_empty() && bucket.bytes().all(is_name) && !rest.contains('?');
        let (Ok(provider), true) = (scheme.parse(), is_sound) else {
            return Err(
                "give a folder, s3://BUCKET/PREFIX, gs://BUCKET/PREFIX or az://CONTAINER/PREFIX, \
                        with credentials in AWS_*, GOOGLE_* or AZURE_*"
                    .into(),
            );
        };
        let prefix = Path::parse(prefix).map_err(|error| error.to_string())?;
        Ok(Self::Bucket { provider, bucket: bucket.into(), prefix })
    }
}

#[cfg(all(test, unix))]
mod tests {
    use super::*;

    #[test]
    fn a_folder_that_cannot_be_looked_at_is_not_taken_for_a_missing_one() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("log");
        assert!(Location::Folder(path.clone()).open().unwrap().is_none());
        // Unlike a lack of rights, a link to itself also stops the superuser.
        std::os::unix::fs::symlink(&path, &path).unwrap();
        assert!(matches!(Location::Folder(path).open(), Err(StoreError::Unavailable(_))));
    }
}
