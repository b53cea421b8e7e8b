//! Keeping traces on request: by their IDs, or because an error trace links to them.
//!
//! ```text
//!  etg keep, the page ---+
//!                        +--> keep/ in the store --> the leader --> plans --> a sampled row for each trace
//!  a part with links ----+
//! ```
//!
//! # Invariants
//!
//! 1. **A request is in the store before it is confirmed**, and is deleted only once stored plans list all its IDs.
//! 2. **Listing an ID again changes no output.** So a new leader simply lists all that it finds in the store.
//! 3. **Only the plans decide.** No table reads a request, so a part stays a function of the plans and the streams.
//! 4. **The lookback stands still for a request that the leader knows of**, until that is listed.

use etg_span::TraceId;
use serde::{Deserialize, Serialize};

use crate::WindowId;

/// Some traces that are to be output and exported, whatever policies and limits say.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeepRequest {
    /// The name of its object in the store.
    pub name: String,
    /// Error traces link to these traces. Otherwise a person has asked for them, and they are listed first.
    pub is_for_links: bool,
    /// The traces, with the 32 digits of OTLP.
    pub ids: Vec<TraceId>,
}

impl KeepRequest {
    /// A person's request names at most so many traces.
    pub const TRACES_MAX: usize = 5_000;
    /// Of one error trace, the links to so many other traces are followed.
    pub const LINKS_MAX: usize = 128;
}

/// What a plan says about the requests to keep traces.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Keeping {
    /// The traces that this window is to keep, sorted and each once.
    #[serde(with = "in_hex", skip_serializing_if = "Vec::is_empty")]
    pub ids: Vec<TraceId>,
    /// The last plan that lists any, which may be this one.
    pub last_listed_in: Option<WindowId>,
    /// The streams have ended and are owned, but a further window follows for the traces that are yet to be listed.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub has_sequel: bool,
}

impl Keeping {
    /// Whether it has nothing to say, as in a store in which no trace was ever asked for.
    pub fn is_unused(&self) -> bool {
        *self == Self::default()
    }
}

mod in_hex {
    use etg_span::TraceId;
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(ids: &[TraceId], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(ids.iter().map(TraceId::to_string))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<TraceId>, D::Error> {
        let texts = Vec::<String>::deserialize(from)?;
        texts.iter().map(|it| it.parse().map_err(Error::custom)).collect()
    }
}
