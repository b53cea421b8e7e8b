//! What an exporter keeps in the store: its bookmark, and what its target would not take.

use object_store::path::Path;
use serde::Serialize;

use crate::envelope::Envelope;
use crate::{Bookmark, Store, StoreError};

/// The objects under `exports/NAME`.
///
/// Nothing in a store can be replaced, so each bookmark is a new object with the next number, and
/// the highest counts. Two writers do no harm, as every bookmark that either saves is true.
#[derive(Debug)]
pub struct Ledger {
    store: Store,
    folder: String,
    next_number: u64,
}

impl Ledger {
    /// The ledger called `name`, with the bookmark that was saved last.
    pub async fn open(store: &Store, name: &str) -> Result<(Self, Option<Bookmark>), StoreError> {
        let folder = format!("exports/{name}");
        let mut ledger = Self { store: store.clone(), folder, next_number: 0 };
        // A store that is away would list as empty.
        store.is_visible(&ledger.bookmark_name(0)).await?;
        let numbers = ledger.numbers().await?;
        ledger.next_number = numbers.last().map_or(0, |last| last + 1);
        for number in numbers.into_iter().rev() {
            match store.get_as(&ledger.bookmark_name(number), |bookmark| bookmark.json()).await {
                Ok(Some(bookmark)) => return Ok((ledger, Some(bookmark))),
                // An earlier bookmark only repeats some work.
                Ok(None) | Err(StoreError::Damaged { .. }) => {}
                Err(error) => return Err(error),
            }
        }
        Ok((ledger, None))
    }

    /// Saves `bookmark`, and deletes all earlier ones but the last.
    pub async fn save_bookmark(&mut self, bookmark: &Bookmark) -> Result<(), StoreError> {
        let bookmark = Envelope::of_json(bookmark);
        while !self.store.create(&self.bookmark_name(self.next_number), &bookmark).await? {
            self.next_number += 1;
        }
        self.next_number += 1;
        let numbers = self.numbers().await?;
        for &number in numbers.iter().rev().skip(2) {
            self.store.delete(&self.bookmark_name(number)).await?;
        }
        Ok(())
    }

    /// Keeps a report of a rejection for good, and returns the name of its object.
    pub async fn note_rejection(&self, report: &impl Serialize) -> Result<String, StoreError> {
        let report = Envelope::of_json(report);
        let name = format!("{}/rejected/{:016x}", self.folder, report.checksum());
        self.store.create(&name.as_str().into(), &report).await?;
        Ok(name)
    }

    fn bookmark_name(&self, number: u64) -> Path {
        format!("{}/{number:012}.place", self.folder).into()
    }

    async fn numbers(&self) -> Result<Vec<u64>, StoreError> {
        let names = self.store.list_beside(&self.bookmark_name(0)).await?;
        let number = |name: &Path| name.filename()?.strip_suffix(".place")?.parse().ok();
        let mut numbers: Vec<_> = names.iter().filter_map(number).collect();
        numbers.sort_unstable();
        Ok(numbers)
    }
}
