//! The planner's note: the one object that is replaced. No output depends on it, and losing it
//! costs only some figures in `etg status`.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::envelope::Envelope;
use crate::{Store, StoreError};

const NOTE: &str = "note";

impl Store {
    /// The note, unless there is none that can be read as a `T`.
    pub async fn note<T: DeserializeOwned>(&self) -> Result<Option<T>, StoreError> {
        match self.get_as(&NOTE.into(), |envelope| envelope.json()).await {
            Err(StoreError::Damaged { .. }) => Ok(None),
            note => note,
        }
    }

    /// Replaces the note.
    pub async fn write_note(&self, note: &impl Serialize) -> Result<(), StoreError> {
        self.replace(&NOTE.into(), &Envelope::of_json(note)).await
    }
}
