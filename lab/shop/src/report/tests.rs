use opentelemetry_proto::tonic::trace::v1::status::StatusCode;
use opentelemetry_proto::tonic::trace::v1::{Span, Status};

use super::*;
use crate::record::{EndedSpan, RecordedTrace};
use crate::sampler::Printed;
use crate::traces::ArrivedSpan;

const TRACE: &str = "aa";

fn printed(spans: &[u8]) -> Printed {
    let span_ids = spans.iter().map(|&span| hex(&[span])).collect();
    Printed { at: Duration::from_secs(9), trace_id: TRACE.into(), span_ids }
}

/// Judges a trace whose error span 1 arrived after 1 s, and whose healthy span 2 after 2 s.
fn judge(record: Option<&Record>, traces: Vec<Printed>, late_records: Vec<Printed>) -> Report {
    let spans = [(1, StatusCode::Error), (2, StatusCode::Unset)].map(|(id, code)| Span {
        span_id: vec![id],
        status: Some(Status { code: code.into(), ..Status::default() }),
        ..Span::default()
    });
    let spans = spans.iter().map(|span| ArrivedSpan {
        arrival: Duration::from_secs(span.span_id[0].into()),
        service: "checkout",
        span,
    });
    let arrived = BTreeMap::from([(TRACE.into(), Trace { spans: spans.collect() })]);
    Report::new(&arrived, record, &Output { traces, late_records, ..Output::default() })
}

#[test]
fn a_trace_is_whole_or_completed_late_or_incomplete() {
    let reports = [
        judge(None, vec![printed(&[2, 1])], vec![]),
        judge(None, vec![printed(&[1])], vec![printed(&[2])]),
        judge(None, vec![printed(&[1])], vec![]),
    ];
    let expected = [
        Tally { whole: 1, waits: vec![Duration::from_secs(7)], ..Tally::default() },
        Tally { completed_late: 1, ..Tally::default() },
        Tally { incomplete: 1, ..Tally::default() },
    ];
    assert_eq!(reports.each_ref().map(Report::total), expected);
    assert_eq!(reports.each_ref().map(|report| report.spans_lost), [0, 0, 1]);
    assert!(reports.iter().all(|report| report.violations.is_empty()));
}

#[test]
fn what_is_missing_repeated_or_invented_is_a_violation() {
    let healthy = Printed { trace_id: "bb".into(), ..printed(&[1]) };
    let cases = [
        (vec![], vec![], "Missing: trace aa"),
        (vec![printed(&[1]), printed(&[2])], vec![], "Repeated: trace aa"),
        (vec![printed(&[1, 2])], vec![printed(&[2])], "Altered: trace aa"),
        (vec![printed(&[1, 2, 3])], vec![], "Altered: trace aa"),
        (vec![printed(&[1, 2]), healthy], vec![], "Unexpected: trace bb"),
    ];
    for (traces, late_records, violation) in cases {
        assert_eq!(judge(None, traces, late_records).violations, [violation]);
    }
}

#[test]
fn an_overdue_trace_is_a_violation() {
    let output = Output { overdue: [TRACE.into()].into(), ..Output::default() };
    let violations = Report::new(&BTreeMap::new(), None, &output).violations;
    assert_eq!(violations, ["trace aa did not come out before the streams ended"]);
}

#[test]
fn only_a_crash_excuses_a_difference_between_the_record_and_the_streams() {
    let spans = [("01", false, false), ("03", false, false), ("04", false, true)].map(
        |(id, is_error, process_crashed)| {
            (id.into(), EndedSpan { at: Duration::ZERO, is_error, process_crashed })
        },
    );
    let trace = RecordedTrace { kind: Some("retry".into()), spans: spans.into() };
    let record = Record { traces: [(TRACE.into(), trace)].into(), ..Record::default() };
    let report = judge(Some(&record), vec![printed(&[1, 2])], vec![]);
    let violations = [
        "span 01 of trace aa has another status in the streams than in the record",
        "span 03 of trace aa ended, but never reached the streams",
        "span 02 of trace aa is not in the record",
    ];
    assert_eq!(report.violations, violations);
    assert_eq!((report.spans_lost_in_crashes, report.kinds["retry"].whole), (1, 1));
}
