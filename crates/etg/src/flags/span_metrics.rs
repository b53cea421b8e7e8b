//! The flags for span metrics.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use etg_core::SpanMetrics;
use etg_metrics::{Series, label_name};
use etg_span::Format;

use super::values::{Setting, Values};

const BOUNDS_MAX: usize = 64;
const DIMENSIONS_MAX: usize = 32;
const SERIES_MAX: i64 = 100_000;

#[derive(clap::Args)]
pub struct SpanMetricsFlags {
    /// Count the calls, errors and durations of all spans before sampling, for `etg metrics`. --span-metrics=false
    /// stops that
    #[arg(long, value_name = "BOOL", num_args = 0..=1, require_equals = true)]
    #[arg(default_missing_value = "true", hide_possible_values = true)]
    span_metrics: Option<bool>,
    /// Also label span metrics by this attribute of the span or its resource. May be repeated. Those that are given
    /// replace the present ones, and '' gives none
    #[arg(long = "span-metrics-dimension", value_name = "KEY[=DEFAULT]")]
    span_metrics_dimensions: Vec<String>,
    /// The bounds of the histogram of durations, as in 5ms,100ms,2s [default: those of the spanmetrics connector]
    #[arg(long, value_name = "TIME,..", value_delimiter = ',', value_parser = nanos)]
    span_metrics_buckets: Vec<u64>,
    /// Spans that would make more series than this are counted in one overflow series [default: 10000]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=SERIES_MAX))]
    span_metrics_series: Option<u32>,
}

fn nanos(text: &str) -> Result<u64, &'static str> {
    let time = humantime::parse_duration(text).ok().and_then(|it| it.as_nanos().try_into().ok());
    time.ok_or("write times such as 250us, 5ms or 2s")
}

impl SpanMetricsFlags {
    /// Adds the settings that are given. Any of the further flags turns counting on.
    pub fn add_to(&self, values: &mut Values) {
        let dimensions = &self.span_metrics_dimensions;
        let given = dimensions.iter().filter(|it| !it.is_empty());
        let given = BTreeSet::from_iter(given.map(|it| it.split_once('=').unwrap_or((it, ""))));
        values.set_if_given(Setting::SpanMetricsDimension, dimensions.first().and(Some(given)));
        values.set_if_any(Setting::SpanMetricsBuckets, &self.span_metrics_buckets);
        values.set_if_given(Setting::SpanMetricsSeries, self.span_metrics_series);
        let has_details = Setting::SPAN_METRICS_DETAILS.iter().any(|&it| values.names(it));
        values
            .set_if_given(Setting::SpanMetrics, self.span_metrics.or(has_details.then_some(true)));
    }
}

/// Adds each of the `settings`. While counting is off, its details are the defaults.
pub fn split(settings: Option<&SpanMetrics>, values: &mut Values) {
    values.set(Setting::SpanMetrics, settings.is_some());
    let settings = settings.cloned().unwrap_or_default();
    values.set(Setting::SpanMetricsDimension, settings.dimensions);
    values.set(Setting::SpanMetricsBuckets, settings.bounds_nanos);
    values.set(Setting::SpanMetricsSeries, settings.series_max);
}

/// Whether the dimensions, the buckets or the number of series in `values` are not the defaults.
pub fn has_details(values: &Values) -> bool {
    let mut defaults = Values::default();
    split(None, &mut defaults);
    Setting::SPAN_METRICS_DETAILS.iter().any(|&it| values.get(it) != defaults.get(it))
}

/// The inverse of [`split`]. Fails for settings that cannot work.
pub fn join(values: &Values, input: Format) -> Result<Option<SpanMetrics>> {
    if !values.read::<bool>(Setting::SpanMetrics)? {
        return Ok(None);
    }
    ensure!(input != Format::Lines, "span metrics need OTLP, and the input is lines");
    let mut settings = SpanMetrics {
        dimensions: values.read(Setting::SpanMetricsDimension)?,
        bounds_nanos: values.read(Setting::SpanMetricsBuckets)?,
        series_max: values.read(Setting::SpanMetricsSeries)?,
    };
    settings.dimensions.sort();
    ensure!(
        settings.bounds_nanos.len() <= BOUNDS_MAX,
        "give at most {BOUNDS_MAX} --span-metrics-buckets"
    );
    check_labels(&settings.dimensions)?;
    Ok(Some(settings))
}

/// Prometheus refuses a whole page on which one series has a label twice.
fn check_labels(dimensions: &[(String, String)]) -> Result<()> {
    ensure!(
        dimensions.len() <= DIMENSIONS_MAX,
        "give --span-metrics-dimension at most {DIMENSIONS_MAX} times"
    );
    let built_in = Series::LABELS.into_iter().chain([Series::OVERFLOW_LABEL, "le", ""]);
    let mut taken = BTreeSet::from_iter(built_in.map(label_name));
    for (key, _) in dimensions {
        let label = label_name(key);
        ensure!(
            !label.starts_with("__") && taken.insert(label.clone()),
            "--span-metrics-dimension '{key}' would make the label `{label}`, which is taken; leave it out"
        );
    }
    Ok(())
}

/// The flags that would produce `settings`.
pub fn flags(settings: &SpanMetrics) -> Vec<String> {
    let (mut flags, default) = (vec!["--span-metrics".to_owned()], SpanMetrics::default());
    for (key, value) in &settings.dimensions {
        let equals = if value.is_empty() { "" } else { "=" };
        flags.push(format!("--span-metrics-dimension '{key}{equals}{value}'"));
    }
    if settings.bounds_nanos != default.bounds_nanos {
        let bounds = settings.bounds_nanos.iter().map(|&it| Duration::from_nanos(it));
        let bounds = bounds.map(|it| humantime::format_duration(it).to_string().replace(' ', ""));
        flags.push(format!("--span-metrics-buckets {}", Vec::from_iter(bounds).join(",")));
    }
    if settings.series_max != default.series_max {
        flags.push(format!("--span-metrics-series {}", settings.series_max));
    }
    flags
}
