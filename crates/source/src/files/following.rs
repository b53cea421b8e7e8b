//! What the leader and a collector tell each other, so that the leader can keep the [`FileMap`] up to date.

use std::io::Read;

use etg_core::{FileMap, StreamState};
use flate2::Compression;
use flate2::read::{DeflateDecoder, DeflateEncoder};
use serde::{Deserialize, Serialize};

/// No map is larger than this as JSON.
const MAP_BYTES_MAX: u64 = 256 << 20;

/// What the leader knows when it asks where files end.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Query {
    /// The revision of its map.
    pub revision: u64,
    /// That map, if it is new. It saves the collector a request to the store.
    pub map: Option<PackedMap>,
    /// Each stream, in order.
    pub progress: Vec<StreamState>,
}
etg_core::growable!(Query);

/// A [`FileMap`] as compressed JSON, which unlike the encoding of calls can leave fields out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackedMap(Vec<u8>);

impl PackedMap {
    /// Packs `map`.
    pub fn of(map: &FileMap) -> Self {
        let (json, mut packed) =
            (serde_json::to_vec(map).expect("a map is plain data"), Vec::new());
        let mut encoder = DeflateEncoder::new(&json[..], Compression::fast());
        encoder.read_to_end(&mut packed).expect("memory can be read");
        Self(packed)
    }

    /// Its size.
    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    /// The map, unless no collector could have made it.
    pub fn unpack(&self) -> Option<FileMap> {
        let mut json = Vec::new();
        DeflateDecoder::new(&self.0[..]).take(MAP_BYTES_MAX).read_to_end(&mut json).ok()?;
        serde_json::from_slice(&json).ok().filter(FileMap::is_plausible)
    }
}
