//! Lists the few names in a large folder that begin alike. [`ObjectStore`](object_store::ObjectStore) lists only whole folders.

use std::fmt::Debug;

use async_trait::async_trait;

use crate::StoreError;

/// A way to list a part of a folder, at a cost that does not grow with the rest.
#[async_trait]
pub trait PrefixListing: Debug + Send + Sync {
    /// The names in `folder` that begin with `prefix`, in ascending order.
    async fn names(&self, folder: &str, prefix: &str) -> Result<Vec<String>, StoreError>;
}
