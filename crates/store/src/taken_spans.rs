//! The spans that an error trace takes from the parts in which it was output as a sampled trace.
//!
//! Retention may delete those parts at any moment, and a part must not depend on when it is made. So the spans are first stored
//! beside the part that will have them, and the part is made from that copy. The copy's list is created only if it is absent,
//! so all assemblers and every repair use the same. Retention deletes these objects with their window.
//!
//! | Object | Holds |
//! |---|---|
//! | `N-S.taken-ID.page` | The [`TakenSpans`] of the trace with this ID |
//! | `N-S.piece-HASH.page` | Some of those spans, as framed items |

use std::collections::BTreeSet;

use etg_core::WindowId;
use etg_span::{Shard, TraceId};
use object_store::path::Path;
use serde::{Deserialize, Serialize};

use crate::envelope::Envelope;
use crate::names::window_object;
use crate::{Store, StoreError};

/// What one error trace has taken in one window.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TakenSpans {
    /// The checksums of the pieces that have the spans.
    pub pieces: Vec<u64>,
    /// Some spans that the trace is known to lack could not be had.
    pub has_lost: bool,
    /// The sampled output had every span from its start to the trace's first error, and all of it was read.
    pub is_complete: bool,
}

fn list_name(window: WindowId, shard: Shard, id: &str) -> Path {
    window_object(window, &format!("-{}.taken-{id}.page", shard.index()))
}

fn piece_name(window: WindowId, shard: Shard, checksum: u64) -> Path {
    window_object(window, &format!("-{}.piece-{checksum:016x}.page", shard.index()))
}

impl Store {
    /// The traces that have taken spans in a part. This lists the part's folder.
    pub async fn traces_that_have_taken(
        &self,
        (window, shard): (WindowId, Shard),
    ) -> Result<BTreeSet<TraceId>, StoreError> {
        let nameless = list_name(window, shard, "");
        let prefix = nameless.as_ref().trim_end_matches(".page");
        let id_of =
            |name: &Path| name.as_ref().strip_prefix(prefix)?.strip_suffix(".page")?.parse().ok();
        Ok(self.list_beside(&nameless).await?.iter().filter_map(id_of).collect())
    }

    /// What the trace `id` has taken in a part, unless that is not stored yet or is damaged.
    pub async fn taken_spans(
        &self,
        (window, shard): (WindowId, Shard),
        id: TraceId,
    ) -> Result<Option<TakenSpans>, StoreError> {
        self.get_if_intact(&list_name(window, shard, &id.to_string())).await
    }

    /// Stores what the trace `id` has `taken`, whose pieces must be stored already. Returns what counts, which is that
    /// of another assembler if that one was first.
    pub async fn settle_taken_spans(
        &self,
        part: (WindowId, Shard),
        id: TraceId,
        taken: TakenSpans,
    ) -> Result<TakenSpans, StoreError> {
        let name = list_name(part.0, part.1, &id.to_string());
        match self.create(&name, &Envelope::of_json(&taken)).await? {
            true => Ok(taken),
            false => Ok(self.taken_spans(part, id).await?.unwrap_or(taken)),
        }
    }

    /// Stores some `framed` items for a part, and returns the checksum of that piece.
    pub async fn write_taken_piece(
        &self,
        (window, shard): (WindowId, Shard),
        framed: &[u8],
    ) -> Result<u64, StoreError> {
        let object = Envelope::of_bytes(framed);
        self.create(&piece_name(window, shard, object.checksum()), &object).await?;
        Ok(object.checksum())
    }

    /// The framed items of a piece, unless that is missing or damaged.
    pub async fn read_taken_piece(
        &self,
        (window, shard): (WindowId, Shard),
        checksum: u64,
    ) -> Result<Option<Vec<u8>>, StoreError> {
        match self.get_as(&piece_name(window, shard, checksum), |it| it.content()).await {
            Err(StoreError::Damaged { .. }) => Ok(None),
            read => read,
        }
    }
}
