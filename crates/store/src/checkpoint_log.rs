//! What an exporter keeps in the store: its checkpoint, and what its target would not take.

use object_store::path::Path;
use serde::Serialize;

use crate::envelope::Envelope;
use crate::{Checkpoint, Store, StoreError};

/// The objects under `exports/NAME`.
///
/// Nothing in a store can be replaced, so each checkpoint is a new object with the next number, and
/// the highest counts. Two writers do no harm, as every checkpoint that either saves is true.
#[derive(Debug)]
pub struct CheckpointLog {
    store: Store,
    folder: String,
    next_number: u64,
}

impl CheckpointLog {
    /// The checkpoint log called `name`, with the checkpoint that was saved last.
    pub async fn open(store: &Store, name: &str) -> Result<(Self, Option<Checkpoint>), StoreError> {
        let folder = format!("exports/{name}");
        let mut checkpoint_log = Self { store: store.clone(), folder, next_number: 0 };
        // A store that is away would list as empty.
        store.is_visible(&checkpoint_log.checkpoint_name(0)).await?;
        let numbers = checkpoint_log.numbers().await?;
        checkpoint_log.next_number = numbers.last().map_or(0, |last| last + 1);
        for number in numbers.into_iter().rev() {
            match store
                .get_as(&checkpoint_log.checkpoint_name(number), |checkpoint| checkpoint.json())
                .await
            {
                Ok(Some(checkpoint)) => return Ok((checkpoint_log, Some(checkpoint))),
                // An earlier checkpoint only repeats some work.
                Ok(None) | Err(StoreError::Damaged { .. }) => {}
                Err(error) => return Err(error),
            }
        }
        Ok((checkpoint_log, None))
    }

    /// Saves `checkpoint`, and deletes all earlier ones but the last.
    pub async fn save_checkpoint(&mut self, checkpoint: &Checkpoint) -> Result<(), StoreError> {
        let checkpoint = Envelope::of_json(checkpoint);
        while !self.store.create(&self.checkpoint_name(self.next_number), &checkpoint).await? {
            self.next_number += 1;
        }
        self.next_number += 1;
        let numbers = self.numbers().await?;
        for &number in numbers.iter().rev().skip(2) {
            self.store.delete(&self.checkpoint_name(number)).await?;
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

    fn checkpoint_name(&self, number: u64) -> Path {
        format!("{}/{number:012}.place", self.folder).into()
    }

    async fn numbers(&self) -> Result<Vec<u64>, StoreError> {
        let names = self.store.list_beside(&self.checkpoint_name(0)).await?;
        let number = |name: &Path| name.filename()?.strip_suffix(".place")?.parse().ok();
        let mut numbers: Vec<_> = names.iter().filter_map(number).collect();
        numbers.sort_unstable();
        Ok(numbers)
    }
}
