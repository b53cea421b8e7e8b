//! Totals in Prometheus's text format, as the Collector's `prometheus` exporter names them.

use std::fmt::{self, Write};

use crate::labels::Series;
use crate::totals::Totals;

const CALLS: &str = "traces_span_metrics_calls";
const DURATION: &str = "traces_span_metrics_duration_milliseconds";
const UNCOUNTED: &str = "etg_span_metrics_uncounted_spans";

/// What Prometheus calls the attribute with this `key`.
pub fn label_name(key: &str) -> String {
    let prefix = if key.starts_with(|it: char| it.is_ascii_digit()) { "key_" } else { "" };
    let characters = key.chars().map(|it| if it.is_ascii_alphanumeric() { it } else { '_' });
    prefix.chars().chain(characters).collect()
}

fn labels(series: &Series) -> String {
    let label = |(key, value): (&str, &str)| {
        let value = value.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n");
        format!("{}=\"{value}\"", label_name(key))
    };
    Vec::from_iter(series.labels().into_iter().map(label)).join(",")
}

impl Totals {
    /// All series, in the OpenMetrics text format.
    pub fn to_open_metrics(&self) -> String {
        let mut text = String::new();
        self.write(&mut text).expect("a string takes any text");
        text
    }

    fn write(&self, text: &mut String) -> fmt::Result {
        let all = Vec::from_iter(self.series().map(|it| (labels(&it), it)));
        writeln!(text, "# HELP {CALLS} Spans, before sampling.\n# TYPE {CALLS} counter")?;
        for (labels, series) in &all {
            writeln!(text, "{CALLS}_total{{{labels}}} {}", series.calls())?;
        }
        writeln!(text, "# HELP {DURATION} Their durations.\n# TYPE {DURATION} histogram")?;
        let bounds = self.bounds_nanos().iter().map(|&nanos| (nanos as f64 / 1e6).to_string());
        let bounds = Vec::from_iter(bounds.chain(["+Inf".into()]));
        for (labels, series) in &all {
            let mut count = 0;
            for (bound, more) in bounds.iter().zip(series.buckets) {
                count += more;
                writeln!(text, "{DURATION}_bucket{{{labels},le=\"{bound}\"}} {count}")?;
            }
            writeln!(text, "{DURATION}_sum{{{labels}}} {}", series.sum_nanos as f64 / 1e6)?;
            writeln!(text, "{DURATION}_count{{{labels}}} {count}")?;
        }
        if self.uncounted_spans > 0 {
            writeln!(
                text,
                "# HELP {UNCOUNTED} Spans that the streams lost before they were counted."
            )?;
            writeln!(
                text,
                "# TYPE {UNCOUNTED} counter\n{UNCOUNTED}_total {}",
                self.uncounted_spans
            )?;
        }
        writeln!(text, "# EOF")
    }
}
