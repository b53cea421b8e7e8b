//! The location of a store, as the user writes it.

use std::io;
use std::path::PathBuf;
use std::str::FromStr;

use object_store::path::Path;

use crate::folder::create_durably;
use crate::{Store, StoreError};

/// A folder, or `s3://BUCKET/PREFIX`. It never holds a secret, so it may be shown and passed on.
#[derive(Clone, Debug, PartialEq, Eq, derive_more::Display)]
pub enum Location {
    /// An absolute path.
    #[display("{}", _0.display())]
    Folder(PathBuf),
    /// In S3, or in a server that speaks its protocol.
    #[display("s3://{bucket}/{prefix}")]
    Bucket {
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
            Self::Bucket { bucket, prefix } => {
                Self::Bucket { bucket: bucket.clone(), prefix: prefix.clone().join(name) }
            }
        }
    }

    /// Opens the store without making a request. Returns `None` for a folder that does not exist.
    pub fn open(&self) -> Result<Option<Store>, StoreError> {
        match self {
            Self::Folder(root) if !root.is_dir() => Ok(None),
            Self::Folder(root) => Store::in_folder(root).map(Some),
            Self::Bucket { bucket, prefix } => Store::in_bucket(bucket, prefix).map(Some),
        }
    }

    /// Opens the store, and creates its folder if necessary. A bucket must exist already.
    pub fn create(&self) -> Result<Store, StoreError> {
        if let Self::Folder(root) = self {
            create_durably(root)?;
        }
        Ok(self.open()?.ok_or(io::Error::from(io::ErrorKind::NotFound))?)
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
        if scheme != "s3" || bucket.is_empty() || !bucket.bytes().all(is_name) || rest.contains('?')
        {
            return Err("give a folder or s3://BUCKET/PREFIX, with credentials in AWS_*".into());
        }
        let prefix = Path::parse(prefix).map_err(|error| error.to_string())?;
        Ok(Self::Bucket { bucket: bucket.into(), prefix })
    }
}
