//! The elements of [`IndexKind::Rows`].
//!
//! ```text
//! 0 | the row, as a growable struct | its compressed spans
//! ```
//!
//! An element of version 10 begins with the number of its trace ID's digits instead, which is never 0.

use etg_core::{DecodeError, WindowId, growable};
use etg_table::{Class, IndexKind, Pulled, v10};
use serde::{Deserialize, Serialize};

/// The digits and the value of a trace's ID, and the window that made its row.
pub type Identity = ((u8, u128), WindowId);

/// A copy of a row. New fields go at the end, with `#[serde(default)]`.
#[derive(Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct SavedRow {
    pub identity: Identity,
    /// The window that has saved it.
    pub window: WindowId,
    /// How many gaps its table was built under.
    pub gaps: usize,
    #[serde(with = "growable")]
    pub pulled: Pulled,
    /// A trace can have a sampled row first, and then one for an error.
    #[serde(default)]
    pub class: Class,
    /// If set, this is an *increment*: it has only what the row has gained since that window saved it. From version 14 on.
    #[serde(default)]
    pub follows: Option<WindowId>,
}
growable!(SavedRow);

impl SavedRow {
    /// Appends the row and its `spans` to `value`.
    pub fn encode(&self, spans: &[u8], value: &mut Vec<u8>) {
        IndexKind::encode(&(0_u8, self, spans.len()), value);
        value.extend_from_slice(spans);
    }

    /// Takes the first row and its spans off `value`.
    pub fn take<'a>(value: &mut &'a [u8]) -> Result<(Self, &'a [u8]), DecodeError> {
        let take = || {
            let (row, rest) = match value.split_first()? {
                (0, rest) => postcard::take_from_bytes(rest).ok()?,
                _ => Self::take_v10(value)?,
            };
            Some((row, postcard::take_from_bytes(rest).ok()?))
        };
        let (row, (spans, rest)) = take().ok_or(DecodeError("saved row"))?;
        *value = rest;
        Ok((row, spans))
    }

    fn take_v10(value: &[u8]) -> Option<(Self, &[u8])> {
        let ((identity, window, gaps), rest) = postcard::take_from_bytes(value).ok()?;
        let (pulled, rest) = v10::take_pulled(rest)?;
        Some((Self { identity, window, gaps, pulled, class: Class::Error, follows: None }, rest))
    }
}
