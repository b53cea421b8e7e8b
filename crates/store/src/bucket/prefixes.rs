//! The [`PrefixListing`] of a bucket.

use std::fmt::{self, Debug};
use std::sync::Arc;

use async_trait::async_trait;
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;

use super::hedging::{Class, Hedging};
use crate::{PrefixListing, StoreError};

pub(super) struct Prefixes {
    pub pages: Arc<dyn PaginatedListStore>,
    pub hedging: Arc<Hedging>,
    /// Where the store is in its bucket.
    pub root: Path,
}

#[async_trait]
impl PrefixListing for Prefixes {
    async fn names(&self, folder: &str, prefix: &str) -> Result<Vec<String>, StoreError> {
        let prefix = format!("{}/{prefix}", self.root.clone().join(folder));
        let (mut names, mut options) = (Vec::new(), PaginatedListOptions::default());
        loop {
            let send = |_| self.pages.list_paginated(Some(&prefix), options.clone());
            let page = self.hedging.request(Class::LIST, send).await?;
            let found = page.result.objects.iter().filter_map(|it| it.location.filename());
            names.extend(found.map(str::to_owned));
            options.page_token = page.page_token.filter(|it| !it.is_empty());
            if options.page_token.is_none() {
                return Ok(names);
            }
        }
    }
}

impl Debug for Prefixes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.root.fmt(f)
    }
}
