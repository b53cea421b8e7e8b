//! Tells a sender of metrics, logs or profiles that they were not kept.
//!
//! OTLP's partial success is the one answer that says so without causing retries. It has the number of rejected items.

use etg_span::otlp::json::Reader;
use etg_span::otlp::protobuf::{Fields, Value};

use crate::route::Signal;

/// A larger request is not read just to count its items.
pub const COUNTED_BYTES_MAX: usize = 4 << 20;

/// The numbers and the names in JSON of the fields that lead from one message to the next on the way to a signal's items.
type Step = (&'static [u32], &'static [&'static str]);

const TO_LOG_RECORDS: &[Step] = &[
    (&[1], &["resourceLogs", "resource_logs"]),
    (&[2], &["scopeLogs", "scope_logs"]),
    (&[2], &["logRecords", "log_records"]),
];
const TO_DATA_POINTS: &[Step] = &[
    (&[1], &["resourceMetrics", "resource_metrics"]),
    (&[2], &["scopeMetrics", "scope_metrics"]),
    (&[2], &["metrics"]),
    (
        &[5, 7, 9, 10, 11],
        &["gauge", "sum", "histogram", "exponentialHistogram", "exponential_histogram", "summary"],
    ),
    (&[1], &["dataPoints", "data_points"]),
];
const TO_PROFILES: &[Step] = &[
    (&[1], &["resourceProfiles", "resource_profiles"]),
    (&[2], &["scopeProfiles", "scope_profiles"]),
    (&[2], &["profiles"]),
];

/// How many items a `request` of `signal` has, unless it is malformed.
pub fn count(signal: Signal, request: &[u8], is_json: bool) -> Option<usize> {
    let steps = match signal {
        Signal::Logs => TO_LOG_RECORDS,
        Signal::Metrics => TO_DATA_POINTS,
        Signal::Profiles => TO_PROFILES,
        Signal::Traces => return None,
    };
    if is_json { in_json(&mut Reader::new(request), steps) } else { in_protobuf(request, steps) }
}

/// What the sender is told.
pub fn reason(signal: Signal) -> String {
    let name: &str = signal.into();
    let variable = name.to_uppercase();
    format!(
        "etg keeps only traces, and has discarded these {name}; set OTEL_EXPORTER_OTLP_{variable}_ENDPOINT to \
         send them elsewhere, or OTEL_{variable}_EXPORTER=none"
    )
}

fn in_protobuf(message: &[u8], steps: &[Step]) -> Option<usize> {
    let Some(((numbers, _), rest)) = steps.split_first() else { return Some(1) };
    let (mut fields, mut count) = (Fields(message), 0);
    while !fields.0.is_empty() {
        if let (number, Value::Bytes(child)) = fields.read()?
            && numbers.contains(&number)
        {
            count += in_protobuf(child, rest)?;
        }
    }
    Some(count)
}

fn in_json(reader: &mut Reader, steps: &[Step]) -> Option<usize> {
    let Some(((_, names), rest)) = steps.split_first() else { return reader.skip().map(|()| 1) };
    let mut count = 0;
    let mut add = |reader: &mut Reader| in_json(reader, rest).map(|more| count += more);
    reader.members(|reader, key| match names.iter().any(|it| it.as_bytes() == key) {
        true if reader.peek()? == b'[' => reader.array(&mut add),
        true => add(reader),
        false => reader.skip(),
    })?;
    Some(count)
}
