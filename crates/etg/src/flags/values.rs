//! A store's settings one by one, as an operator names them.
//!
//! [`etg_core::Settings`] groups them as the engine needs them. For example, three flags share one list of policies.
//! Replacing such a group would change settings that nobody has named, so commands compare and replace only [`Values`].

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Map, Value};
use strum::IntoEnumIterator;

/// One setting. Its name is that of its flag, and is stored in the origins of revisions.
#[derive(Clone, Copy, PartialEq, Eq, strum::AsRefStr, strum::EnumIter, strum::EnumString)]
#[strum(serialize_all = "kebab-case")]
pub enum Setting {
    /// In lines or in time.
    Reach,
    Lookback,
    Hold,
    SilentPeer,
    ErrorRule,
    Balanced,
    Failover,
    SenderRetry,
    SenderPatience,
    Policies,
    KeepSlowerThan,
    KeepPercent,
    SpanMetrics,
    SpanMetricsDimension,
    SpanMetricsBuckets,
    SpanMetricsSeries,
    ExportLimit,
    TenantAttribute,
    FollowLinks,
}

impl Setting {
    /// The declarations about the senders.
    pub const DECLARATIONS: [Self; 4] =
        [Self::Balanced, Self::Failover, Self::SenderRetry, Self::SenderPatience];
    /// These exist only while span metrics are on.
    pub const SPAN_METRICS_DETAILS: [Self; 3] =
        [Self::SpanMetricsDimension, Self::SpanMetricsBuckets, Self::SpanMetricsSeries];

    /// The setting of a flag with its value, such as `--hold 1m`.
    pub fn of_flag(flag: &str) -> Option<Self> {
        flag.strip_prefix("--")?.split(' ').next()?.parse().ok()
    }

    /// Whether its value is a sorted set, whose items are independent of each other.
    pub fn is_set(self) -> bool {
        matches!(self, Self::SilentPeer | Self::ErrorRule | Self::SpanMetricsDimension)
    }
}

/// The values of some settings, or of all. A setting that is off has a value too, so absent means "not named".
#[derive(Clone, Default, PartialEq)]
pub struct Values(pub Map<String, Value>);

impl Values {
    pub fn get(&self, setting: Setting) -> Option<&Value> {
        self.0.get(setting.as_ref())
    }

    pub fn names(&self, setting: Setting) -> bool {
        self.get(setting).is_some()
    }

    /// The items of a [set](Setting::is_set). One that is not named has none.
    pub fn items(&self, setting: Setting) -> &[Value] {
        self.get(setting).and_then(Value::as_array).map_or(&[], Vec::as_slice)
    }

    pub fn read<T: DeserializeOwned>(&self, setting: Setting) -> Result<T> {
        T::deserialize(self.get(setting).unwrap_or_default())
            .with_context(|| format!("the value of --{} cannot be read", setting.as_ref()))
    }

    pub fn set(&mut self, setting: Setting, value: impl Serialize) {
        let value = serde_json::to_value(value).expect("settings are plain data");
        self.0.insert(setting.as_ref().into(), value);
    }

    pub fn set_if_given(&mut self, setting: Setting, value: Option<impl Serialize>) {
        if let Some(value) = value {
            self.set(setting, value);
        }
    }

    /// Sets a set from a flag that may be repeated, unless that was not given at all.
    pub fn set_if_any<T: Ord + Serialize>(&mut self, setting: Setting, items: &[T]) {
        let sorted = std::collections::BTreeSet::from_iter(items);
        self.set_if_given(setting, (!items.is_empty()).then_some(sorted));
    }

    /// These values, with those of `changes` in their place.
    pub fn with(mut self, changes: &Self) -> Self {
        self.0.extend(changes.0.clone());
        self
    }

    /// The values of the settings that are `wanted`.
    pub fn only(&self, is_wanted: impl Fn(Setting) -> bool) -> Self {
        let mut chosen = Self::default();
        for setting in Setting::iter().filter(|&it| is_wanted(it)) {
            chosen.set_if_given(setting, self.get(setting));
        }
        chosen
    }
}
