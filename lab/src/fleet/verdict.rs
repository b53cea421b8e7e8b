//! Adds up what the streams hold, and has the judge compare the output with that.

use std::collections::HashMap;
use std::fmt;

use anyhow::{Result, ensure};
use etg_judge::{Digest, Flaw, Flaws, Judge, Promise};

use crate::fleet::record::{OutputTrace, StreamChecksums, TraceId};
use crate::fleet::timelines::Timelines;

#[derive(Default)]
pub struct Verdict {
    /// For each trace that was shown, the highest position of its spans.
    pub last_positions: Vec<u64>,
    /// And when the last of them entered its stream.
    pub entered_us: Vec<u64>,
    pub fed_spans: u64,
    spans: u64,
    late_spans: u64,
    flaws: Flaws<TraceId>,
}

/// What all streams hold of one trace.
#[derive(Default)]
struct Fed {
    sum: Digest,
    last_position: u64,
    entered_us: u64,
}

pub fn judge(
    shown: &[OutputTrace],
    late: &[OutputTrace],
    checksums: impl Iterator<Item = Result<Vec<StreamChecksums>>>,
    timelines: &Timelines,
) -> Result<Verdict> {
    let (last_positions, entered_us) = (vec![0; shown.len()], vec![0; shown.len()]);
    let mut verdict = Verdict { last_positions, entered_us, ..Verdict::default() };
    let mut judge = Judge::default();
    for trace in shown {
        judge.take_trace(trace.id, trace.sum);
        judge.flag_if(trace.errors == 0, Flaw::Healthy, trace.id);
        verdict.spans += trace.sum.spans;
    }
    for record in late {
        judge.take_late_record(record.id, record.sum);
        verdict.late_spans += record.sum.spans;
    }
    shown.iter().chain(late).for_each(|it| judge.flag_if(it.malformed > 0, Flaw::Malformed, it.id));
    let mut all_fed = HashMap::<TraceId, Fed>::with_capacity(shown.len());
    let mut unchecked = timelines.lengths();
    for checksums in checksums {
        for StreamChecksums { stream, length, spans, traces } in checksums? {
            ensure!(
                unchecked.remove(&stream) == Some(length),
                "stream {stream} has two checksums, or not as it was fed; is --input right?"
            );
            verdict.fed_spans += spans;
            for trace in traces {
                let fed = all_fed.entry(trace.id).or_default();
                fed.sum.add(trace.sum);
                fed.last_position = fed.last_position.max(trace.last_position);
                fed.entered_us =
                    fed.entered_us.max(timelines.reached_us(stream, trace.last_position));
            }
        }
    }
    ensure!(unchecked.is_empty(), "streams {:?} have no checksums", unchecked.keys());
    for (id, fed) in all_fed {
        if let Some(place) = judge.compare(id, &fed.sum, Promise::WithLateRecords).place {
            verdict.last_positions[place] = fed.last_position;
            verdict.entered_us[place] = fed.entered_us;
        }
    }
    verdict.flaws = judge.finish();
    Ok(verdict)
}

impl Verdict {
    pub fn is_right(&self) -> bool {
        self.flaws.is_empty()
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Self { spans, late_spans, .. }, traces) = (self, self.last_positions.len());
        let word = if self.is_right() { "right" } else { "WRONG" };
        writeln!(f, "{word}: {traces} traces with {spans} spans, and {late_spans} late spans")?;
        for (flaw, ids) in &self.flaws {
            let example = String::from_utf8_lossy(ids.first().expect("one was reported"));
            writeln!(f, "{flaw:?}: {}, such as {}", ids.len(), example.trim_end_matches('\0'))?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use etg_reference::Input;
    use prost::encoding::{bytes, fixed64, uint64};

    use super::*;
    use crate::fleet::checksum::checksum;
    use crate::fleet::watch::watch;

    /// A trace, a start time, a service, and whether the span failed.
    type Span = (u8, u64, &'static str, bool);

    const A_EARLY: Span = (0xa1, 5, "web", false);
    const A_ERROR: Span = (0xa1, 7, "pay", true);
    const B_ERROR: Span = (0xb2, 6, "pay", true);
    const HEALTHY: Span = (0xc3, 6, "web", false);
    const HEALTHY_LATER: Span = (0xc3, 8, "web", false);
    /// Stands for what ends a trace.
    const END: Span = (0, 0, "", false);
    const INPUTS: [Input; 2] = [Input::Lines, Input::OtlpProto];

    fn field(number: u32, content: &[u8]) -> Vec<u8> {
        let mut field = Vec::new();
        bytes::encode(number, &content.to_vec(), &mut field);
        field
    }

    /// A record of all `spans`, with the service as each one's resource, or a line for each.
    fn record(input: Input, spans: &[Span]) -> Vec<u8> {
        let line = |&(id, start, service, failed): &Span| match id {
            0 => "\n".into(),
            _ => format!("{id:x}|{start}|s|p|1|{service}|GET|h|error={failed}\n").into_bytes(),
        };
        let resource_spans = |&(id, start, service, failed): &Span| {
            let (mut span, mut status) = (field(1, &[id; 16]), Vec::new());
            fixed64::encode(7, &start, &mut span);
            uint64::encode(3, &(2 * u64::from(failed)), &mut status);
            span.extend(field(15, &status));
            field(1, &[field(1, service.as_bytes()), field(2, &field(2, &span))].concat())
        };
        if input == Input::Lines {
            return spans.iter().flat_map(line).collect();
        }
        let request: Vec<_> =
            spans.iter().filter(|&&s| s != END).flat_map(resource_spans).collect();
        [&(request.len() as u32).to_be_bytes(), &request[..]].concat()
    }

    /// Two machines with a stream each. The first is fed later, at 100 µs and 200 µs.
    fn judged(input: Input, output: &[Span], late: &[Span], tallied: &[u64]) -> Result<Verdict> {
        let watch = |spans: &[Span]| {
            let items: Vec<_> = spans.iter().flat_map(|&span| record(input, &[span])).collect();
            watch(input, &items[..]).unwrap()
        };
        let streams = [
            [record(input, &[A_ERROR]), record(input, &[B_ERROR])].concat(),
            [record(input, &[HEALTHY, HEALTHY_LATER]), record(input, &[A_EARLY])].concat(),
        ];
        let length = if input == Input::Lines { 3 } else { 2 };
        let timelines = Timelines([(0, vec![(1, 100), (2, 200)]), (1, vec![(length, 50)])].into());
        let shown = watch(output);
        let ids = shown.iter().map(|trace| trace.id).collect();
        let checksum = |&n: &u64| Ok(vec![checksum(input, n, &streams[n as usize][..], &ids)?]);
        judge(&shown, &watch(late), tallied.iter().map(checksum), &timelines)
    }

    #[test]
    fn whole_traces_are_right_and_end_with_their_last_span() {
        for (input, last_positions) in INPUTS.into_iter().zip([[2, 1], [1, 1]]) {
            let verdict =
                judged(input, &[A_EARLY, A_ERROR, END, B_ERROR, END], &[], &[0, 1]).unwrap();
            assert!(verdict.is_right());
            assert_eq!(verdict.last_positions, last_positions);
            assert_eq!((verdict.entered_us, verdict.fed_spans), (vec![100, 200], 5));
        }
    }

    #[test]
    fn a_late_record_completes_its_trace() {
        for input in INPUTS {
            let verdict = judged(input, &[A_ERROR, END, B_ERROR, END], &[A_EARLY, END], &[0, 1]);
            assert!(verdict.unwrap().is_right());
        }
    }

    #[test]
    fn every_kind_of_wrong_late_record_is_caught() {
        for input in INPUTS {
            let flaws = |first: Span, late: &[Span]| {
                let verdict = judged(input, &[first, END, B_ERROR, END], late, &[0, 1]);
                Vec::from_iter(verdict.unwrap().flaws.into_keys())
            };
            assert_eq!(flaws(A_ERROR, &[A_EARLY, END, HEALTHY, END]), [Flaw::Unexpected]);
            assert_eq!(flaws(A_ERROR, &[A_EARLY, END, A_EARLY, END]), [Flaw::Altered]);
            assert_eq!(flaws(A_ERROR, &[A_EARLY]), [Flaw::Malformed]);
            assert_eq!(flaws(A_EARLY, &[A_ERROR, END]), [Flaw::Healthy]);
        }
    }

    #[test]
    fn a_resent_otlp_span_counts_once_but_a_repeated_line_twice() {
        for (input, spans) in INPUTS.into_iter().zip([2, 1]) {
            let stream = record(input, &[A_ERROR]).repeat(2);
            let sums = checksum(input, 0, &stream[..], &HashSet::new()).unwrap();
            assert_eq!(sums.traces[0].sum.spans, spans);
        }
    }

    #[test]
    fn each_stream_must_be_tallied_once() {
        for tallied in [&[0][..], &[0, 1, 1]] {
            assert!(judged(Input::Lines, &[A_ERROR, END, B_ERROR, END], &[], tallied).is_err());
        }
    }

    #[test]
    fn every_kind_of_wrong_output_is_caught() {
        for input in INPUTS {
            let flaws = |output: &[&[Span]]| {
                Vec::from_iter(
                    judged(input, &output.concat(), &[], &[0, 1]).unwrap().flaws.into_keys(),
                )
            };
            let (a, b) = (&[A_EARLY, A_ERROR, END][..], &[B_ERROR, END][..]);
            assert_eq!(flaws(&[a]), [Flaw::Missing]);
            assert_eq!(flaws(&[a, b, a]), [Flaw::Repeated]);
            assert_eq!(flaws(&[&[A_ERROR, END], b]), [Flaw::Partial]);
            assert_eq!(flaws(&[&[A_EARLY], a, b]), [Flaw::Altered]);
            assert_eq!(flaws(&[&[(0xa1, 5, "wed", false), A_ERROR, END], b]), [Flaw::Altered]);
            assert_eq!(flaws(&[a, b, &[HEALTHY, HEALTHY_LATER, END]]), [Flaw::Healthy]);
            assert_eq!(flaws(&[&[A_ERROR, A_EARLY, END], b]), [Flaw::Malformed]);
            assert_eq!(flaws(&[a, &[B_ERROR]]), [Flaw::Malformed]);
        }
    }
}
