//! What is done with all spans besides looking for errors: sampling by policies, and span metrics.
//!
//! This crate knows only their settings. What they need of a record is its *synopsis*, which the crate `etg-synopsis`
//! makes and reads. The indexes carry it along as opaque bytes.

use serde::{Deserialize, Serialize};

/// The settings of sampling and of span metrics. By default both are off.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Analysis {
    /// The policies by which traces without an error are kept, in the stored form of the crate `etg-policy`.
    pub policies: Option<String>,
    /// Set if all spans are counted.
    pub span_metrics: Option<SpanMetrics>,
    /// Exporters send at most about so many spans a second.
    #[serde(default)]
    pub export_limit: Option<u64>,
}

crate::growable!(Analysis);

impl Analysis {
    /// Whether nothing is set.
    pub fn is_off(&self) -> bool {
        *self == Self::default()
    }

    /// Whether each record needs a synopsis.
    pub fn needs_synopses(&self) -> bool {
        self.policies.is_some() || self.span_metrics.is_some()
    }
}

/// How spans are counted. The defaults are those of the Collector's `spanmetrics` connector, which has no limit on series.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct SpanMetrics {
    /// The attributes that become further labels, sorted. Each has the value for spans that lack it, which may be empty.
    pub dimensions: Vec<(String, String)>,
    /// The upper bounds of the histogram's buckets, ascending. A last bucket has no bound.
    pub bounds_nanos: Vec<u64>,
    /// Spans that would make a series beyond so many are counted in the overflow series.
    pub series_max: u32,
}

crate::growable!(SpanMetrics);

impl Default for SpanMetrics {
    fn default() -> Self {
        let bounds_millis =
            [2, 4, 6, 8, 10, 50, 100, 200, 400, 800, 1000, 1400, 2000, 5000, 10_000, 15_000];
        let bounds_nanos = bounds_millis.map(|millis| millis * 1_000_000).into();
        Self { dimensions: Vec::new(), bounds_nanos, series_max: 10_000 }
    }
}
