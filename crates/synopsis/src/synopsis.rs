//! The encoding of a synopsis: a postcard tuple of the fields of [`Synopsis`].
//!
//! A release that cannot use the synopses of an earlier one must change the hash of the settings too. Stored synopses
//! are then passed over, and made again from their records.

use etg_core::{DecodeError, Triggered};
use etg_span::{RequestId, Secret};

use crate::traces::TraceSynopsis;

/// The synopsis of one record.
#[derive(Clone, Copy, Debug, serde::Deserialize)]
pub struct Synopsis<'a> {
    /// The record's request.
    pub request: RequestId,
    /// What the sampling policies will have assembled because of it.
    pub triggered: Triggered,
    /// An encoded [`etg_metrics::Tally`] of its spans.
    pub tally: &'a [u8],
    /// Encoded [`TraceSynopsis`]es, sorted by shard.
    pub(crate) traces: &'a [u8],
}

impl<'a> Synopsis<'a> {
    /// Reads a synopsis.
    #[inline]
    pub fn decode(encoded: &'a [u8]) -> Result<Self, DecodeError> {
        postcard::from_bytes(encoded).map_err(|_| DecodeError("synopsis"))
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        let encoded = Vec::with_capacity(32 + self.tally.len() + self.traces.len());
        let mut encoded = postcard::to_extend(&(self.request, self.triggered), encoded)
            .expect("it is plain data");
        for bytes in [self.tally, self.traces] {
            encoded = postcard::to_extend(&bytes.len(), encoded).expect("it is plain data");
            encoded.extend_from_slice(bytes);
        }
        encoded
    }

    /// What it says of the traces in shard number `shard` of `shards`, in the store that has this `secret`. It has the traces
    /// with a trigger, and all others if a duration can be one.
    pub fn traces(
        &self,
        (shard, shards): (u32, u32),
        secret: Secret,
    ) -> impl Iterator<Item = TraceSynopsis> + use<'a> {
        let all = self.traces.as_chunks().0;
        let decode = move |encoded| TraceSynopsis::decode(encoded, secret);
        let first =
            all.partition_point(|&it| decode(it).is_some_and(|it| it.key.shard(shards) < shard));
        all[first..]
            .iter()
            .copied()
            .filter_map(decode)
            .take_while(move |it| it.key.shard(shards) == shard)
    }
}
