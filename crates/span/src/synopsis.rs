//! The hook by which span metrics and sampling policies see each record while it is indexed.

use std::fmt::Debug;

use serde::{Deserialize, Serialize};

use crate::{Format, Secret};

/// Names an OTLP request by its spans, so that a copy of it has the same name.
///
/// Names are sorted by time first. Requests that arrive together therefore lie close together in a sorted list of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RequestId {
    /// When its last span ended, in seconds on that host's clock.
    #[serde(with = "postcard::fixint::le")]
    pub ended_seconds: u32,
    /// The sum of the hashes of its spans.
    #[serde(with = "postcard::fixint::le")]
    pub digest: u64,
}

/// Makes the synopsis of each record while that is indexed.
pub trait SynopsisMaker: Debug + Send + Sync {
    /// Tells its settings from others.
    fn hash(&self) -> u64;

    /// The synopsis of a well-formed `record`, in the store that has this `secret`.
    fn synopsis(&self, format: Format, record: &[u8], id: RequestId, secret: Secret) -> Vec<u8>;
}
