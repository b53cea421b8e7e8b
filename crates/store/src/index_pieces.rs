//! Pieces of the page's index, which a new page takes over instead of reading all parts again.
//!
//! The store knows neither their format nor the meaning of their names. A piece is cut into slices that lie among the
//! objects of the last window that it covers, so retention deletes them with that window. An empty object in `index/`
//! is written last, and says that the piece is whole.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use etg_core::WindowId;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::envelope::Envelope;
use crate::names::{INDEX, window_object};
use crate::{Store, StoreError};

const SLICE_BYTES: u64 = 4 << 20;
const SLICES_AT_ONCE: usize = 4;

/// Identifies a piece of the page's index.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IndexPiece {
    /// The last window that it covers.
    pub window: WindowId,
    /// Its size.
    pub bytes: u64,
    /// Letters, digits and dashes.
    pub name: String,
}

impl IndexPiece {
    fn marker(&self) -> Path {
        format!("{INDEX}/{:010}.{}.{}", self.window.0, self.name, self.bytes).into()
    }

    fn of_marker(marker: &Path) -> Option<Self> {
        let [window, name, bytes] = Vec::from_iter(marker.filename()?.split('.'))[..] else {
            return None;
        };
        let window = WindowId(window.parse().ok()?);
        Some(Self { window, bytes: bytes.parse().ok()?, name: name.into() })
    }

    /// The objects that have this `range` of it, each with its share of the range.
    fn slices(&self, range: Range<u64>) -> Vec<(Path, Range<u64>)> {
        let slice = |number: u64| {
            let (start, end) = (number * SLICE_BYTES, (number + 1) * SLICE_BYTES);
            let name = window_object(self.window, &format!(".{}-{number}.index", self.name));
            (name, start.max(range.start)..end.min(range.end))
        };
        (range.start / SLICE_BYTES..range.end.div_ceil(SLICE_BYTES)).map(slice).collect()
    }
}

fn traffic_name() -> Path {
    Path::from(INDEX).join("traffic")
}

fn incidents_name() -> Path {
    Path::from(INDEX).join("incidents")
}

impl Store {
    /// The incidents that a page has found, if they are intact.
    pub async fn known_incidents<T: DeserializeOwned>(&self) -> Result<Option<T>, StoreError> {
        self.get_if_intact(&incidents_name()).await
    }

    /// Replaces those incidents.
    pub async fn write_known_incidents(&self, known: &impl Serialize) -> Result<(), StoreError> {
        self.replace(&incidents_name(), &Envelope::of_json(known)).await
    }

    /// The samples that a page has taken of the span metrics, if they are intact.
    pub async fn traffic_samples<T: DeserializeOwned>(&self) -> Result<Option<T>, StoreError> {
        self.get_if_intact(&traffic_name()).await
    }

    /// Replaces those samples.
    pub async fn write_traffic_samples(&self, samples: &impl Serialize) -> Result<(), StoreError> {
        self.replace(&traffic_name(), &Envelope::of_json(samples)).await
    }

    /// All pieces, including any whose slices retention has deleted.
    pub async fn index_pieces(&self) -> Result<Vec<IndexPiece>, StoreError> {
        Ok(self.list(Some(&INDEX.into())).await?.iter().filter_map(IndexPiece::of_marker).collect())
    }

    /// Stores `file` as `piece`. Reading the file blocks the thread.
    pub async fn write_index_piece(
        &self,
        piece: &IndexPiece,
        file: &File,
    ) -> Result<(), StoreError> {
        if self.disk().await?.is_some_and(|disk| !disk.has_room_for_index(piece.bytes)) {
            return Err(StoreError::Unavailable("the rest of its disk is kept for traces".into()));
        }
        let write = async |(name, range): (Path, Range<u64>)| {
            let mut bytes = vec![0; (range.end - range.start) as usize];
            file.read_exact_at(&mut bytes, range.start)?;
            self.create_bytes(&name, bytes.into()).await.map(drop)
        };
        let slices = stream::iter(piece.slices(0..piece.bytes));
        slices.map(write).buffer_unordered(SLICES_AT_ONCE).try_collect::<()>().await?;
        self.create_bytes(&piece.marker(), Default::default()).await.map(drop)
    }

    /// This `range` of `piece`. It fails with [`StoreError::Expired`] once retention has deleted that.
    pub async fn read_index_piece(
        &self,
        piece: &IndexPiece,
        range: Range<u64>,
    ) -> Result<Vec<u8>, StoreError> {
        let mut all = Vec::new();
        for slice in piece.slices(range) {
            all.extend_from_slice(&self.read_slice(piece, slice).await?);
        }
        Ok(all)
    }

    /// Copies all of `piece` into `file`. Writing the file blocks the thread.
    pub async fn copy_index_piece(
        &self,
        piece: &IndexPiece,
        file: &File,
    ) -> Result<(), StoreError> {
        let copy = async |slice: (Path, Range<u64>)| {
            let start = slice.1.start;
            Ok(file.write_all_at(&self.read_slice(piece, slice).await?, start)?)
        };
        let slices = stream::iter(piece.slices(0..piece.bytes));
        slices.map(copy).buffer_unordered(SLICES_AT_ONCE).try_collect().await
    }

    async fn read_slice(
        &self,
        piece: &IndexPiece,
        (name, range): (Path, Range<u64>),
    ) -> Result<bytes::Bytes, StoreError> {
        let (start, bytes) = (range.start % SLICE_BYTES, range.end - range.start);
        match self.read(&name, Some((start..start + bytes).into())).await {
            Ok(Some(read)) if read.len() as u64 == bytes => Ok(read),
            // A range beyond the end of a slice that was cut short gives no particular error.
            Err(error) if self.size(&name).await? >= Some(start + bytes) => Err(error),
            _ => Err(self.explain(piece.window, StoreError::damaged(&name, "missing")).await),
        }
    }

    /// Deletes `pieces`, so that each is whole for as long as it is listed.
    pub async fn delete_index_pieces(&self, pieces: &[IndexPiece]) -> Result<(), StoreError> {
        self.delete_all(pieces.iter().map(IndexPiece::marker).collect()).await?;
        let slices = pieces.iter().flat_map(|it| it.slices(0..it.bytes));
        self.delete_all(slices.map(|(name, _)| name).collect()).await.map(drop)
    }
}
