//! The revisions of the [`FileMap`]. Revision N is `files/N`, and only the newest counts.
//!
//! Old revisions are deleted, so a leader that has slept may create a number again. That does no harm, as it reads the newest
//! revision before it uses any. Each has a spare copy, which stands in for it if it is damaged or lost.

use etg_core::FileMap;
use object_store::path::Path;

use crate::envelope::Envelope;
use crate::names::{FILES, number_of};
use crate::spares::spare_name;
use crate::{Store, StoreError};

/// So many revisions are kept, so that a listing beside a writer finds the newest or the one before.
const KEPT: u64 = 4;

fn map_name(revision: u64) -> Path {
    format!("{FILES}/{revision:012}").into()
}

impl Store {
    /// The newest map of the store's files, unless its revision is `known` or lower.
    pub async fn file_map(&self, known: u64) -> Result<Option<FileMap>, StoreError> {
        let decode = |object: Envelope| object.json().filter(FileMap::is_plausible);
        loop {
            let folders = [FILES.into(), spare_name(&FILES.into())];
            let (names, spares) =
                futures::try_join!(self.list(Some(&folders[0])), self.list(Some(&folders[1])))?;
            let numbers = names.iter().chain(&spares).filter_map(number_of);
            let Some(newest) = numbers.max().filter(|&it| it > known).map(map_name) else {
                return self.check_present().map(|()| None);
            };
            let spare = async || self.get_as(&spare_name(&newest), decode).await;
            let map = match self.get_as(&newest, decode).await {
                Err(damage @ StoreError::Damaged { .. }) => Some(spare().await?.ok_or(damage)?),
                Ok(None) => spare().await?,
                map => map?,
            };
            if map.is_some() {
                return Ok(map);
            }
        }
    }

    /// Stores `map`, unless its revision is taken.
    pub async fn propose_file_map(&self, map: &FileMap) -> Result<(), StoreError> {
        let (name, object) = (map_name(map.revision), Envelope::of_json(map));
        if self.create(&name, &object).await? {
            let old = map.revision.checked_sub(KEPT).map(map_name);
            let old = Vec::from_iter(old.into_iter().flat_map(|it| [spare_name(&it), it]));
            let spare = spare_name(&name);
            // The map is stored, and a failure here only leaves it without a spare or leaves an old one behind.
            _ = futures::join!(self.create(&spare, &object), self.delete_all(old));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_first_proposal_of_the_newest_revision_counts_and_outlives_damage_and_loss() {
        let store = Store::in_memory();
        let map = |revision, folder_inode| FileMap { revision, folder_inode, ..FileMap::default() };
        for revision in (1..=9).chain([2, 9]) {
            let is_new = store.file_map(revision - 1).await.unwrap().is_none();
            store.propose_file_map(&map(revision, is_new.into())).await.unwrap();
        }
        store.replace(&map_name(9), &Envelope::of_json(&"damaged")).await.unwrap();
        assert_eq!(store.file_map(0).await.unwrap(), Some(map(9, 1)));
        assert_eq!(store.list(Some(&FILES.into())).await.unwrap().len(), 5);
        store.delete_all(store.list(Some(&FILES.into())).await.unwrap()).await.unwrap();
        assert_eq!(store.file_map(0).await.unwrap(), Some(map(9, 1)));
    }
}
