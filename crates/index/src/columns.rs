//! Serializes a long list of numbers as one run of bytes, for `#[serde(with)]`.
//!
//! The columns of an index hold hashes. Encoding those one by one, as variable-length numbers, would take longer than
//! indexing them did.

use std::sync::OnceLock;

use etg_span::Fingerprint;
use serde::{Deserialize, Deserializer, Serializer};

use super::entry::EntryHash;

/// An element of a column, which takes `N` bytes.
pub trait Cell<const N: usize>: Copy {
    fn to_bytes(self) -> [u8; N];
    fn from_bytes(bytes: [u8; N]) -> Self;
}

impl Cell<1> for u8 {
    fn to_bytes(self) -> [u8; 1] {
        [self]
    }

    fn from_bytes([byte]: [u8; 1]) -> Self {
        byte
    }
}

impl Cell<4> for u32 {
    fn to_bytes(self) -> [u8; 4] {
        self.to_le_bytes()
    }

    fn from_bytes(bytes: [u8; 4]) -> Self {
        Self::from_le_bytes(bytes)
    }
}

impl Cell<4> for Fingerprint {
    fn to_bytes(self) -> [u8; 4] {
        self.0.to_le_bytes()
    }

    fn from_bytes(bytes: [u8; 4]) -> Self {
        Self(u32::from_le_bytes(bytes))
    }
}

impl Cell<8> for EntryHash {
    fn to_bytes(self) -> [u8; 8] {
        self.0.to_le_bytes()
    }

    fn from_bytes(bytes: [u8; 8]) -> Self {
        Self(u64::from_le_bytes(bytes))
    }
}

pub fn serialize<const N: usize, S: Serializer>(
    column: &[impl Cell<N>],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(Vec::from_iter(column.iter().map(|it| it.to_bytes())).as_flattened())
}

pub fn deserialize<'de, const N: usize, T: Cell<N>, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<T>, D::Error> {
    let bytes = <&[u8]>::deserialize(deserializer)?;
    Ok(bytes.as_chunks().0.iter().copied().map(T::from_bytes).collect())
}

/// The same for a column that is computed on first use. An empty column counts as not computed.
pub mod lazy {
    use super::{Deserializer, OnceLock, Serializer};

    pub fn serialize<S: Serializer>(
        column: &OnceLock<Box<[u32]>>,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        super::serialize(column.get().map_or(&[][..], |it| it), serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<OnceLock<Box<[u32]>>, D::Error> {
        let column: Vec<u32> = super::deserialize(deserializer)?;
        Ok(if column.is_empty() { OnceLock::new() } else { column.into_boxed_slice().into() })
    }
}
