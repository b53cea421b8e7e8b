//! Old manifests and settings, as they are stored.

use etg_core::{Distance, Hold};
use etg_span::{Format, Rule};
use etg_store::TopicOrigin;
use serde::Deserialize;

#[derive(Deserialize)]
pub struct OldManifest {
    #[serde(default)]
    pub id: u64,
    pub input: Format,
    pub streams: Vec<String>,
    pub topic: Option<OldTopic>,
    pub origin: Option<V1Origin>,
    pub log: Option<OldLogOrigin>,
    #[serde(flatten)]
    pub settings: PlaceOfSettings,
}

#[derive(Deserialize)]
#[serde(untagged)]
pub enum OldTopic {
    V1Name(String),
    Origin(TopicOrigin),
}

#[derive(Clone, Default, Deserialize)]
pub struct V1Origin {
    pub id: String,
    pub starts: Vec<u64>,
}

#[derive(Deserialize)]
pub struct OldLogOrigin {
    pub id: u64,
    pub is_with_store: bool,
}

#[derive(Deserialize)]
#[serde(untagged)]
pub enum PlaceOfSettings {
    Field { settings: OldSettings },
    V1(OldSettings),
}

#[derive(Deserialize)]
pub struct OldSettings {
    pub bounds: OldBounds,
    pub error_rules: Vec<Rule>,
    pub hold: Option<Hold>,
}

#[derive(Deserialize)]
pub struct OldBounds {
    pub reach: Distance,
    #[serde(alias = "horizon")]
    pub lookback: Option<Distance>,
}
