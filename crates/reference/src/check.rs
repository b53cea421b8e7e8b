//! Compares output with the expected answer, one trace at a time.

use std::collections::{HashMap, HashSet};
use std::io::BufRead;
use std::mem;

use anyhow::{Context, Result};

use crate::expected::FailingSpan;
use crate::line::{Digest, TraceId};
use crate::printed::{Printed, for_each_entry};
use crate::{Expected, Flaw, Report};

struct Checker<'a> {
    expected: &'a Expected,
    /// For each failing trace, whether it has been printed.
    seen: Vec<bool>,
    /// The printed traces whose errors are no longer in the streams.
    seen_unknown: HashSet<TraceId>,
    report: Report,
}

impl Expected {
    /// Checks the bytes of `etg cat --format items`, which for lines are those of `--format lines`.
    /// An error means that they could not be read.
    pub fn check(&self, output: impl BufRead) -> Result<Report> {
        let mut checker = Checker {
            expected: self,
            seen: vec![false; self.ids.len()],
            seen_unknown: HashSet::new(),
            report: Report::new(self.traces()),
        };
        let is_healthy = |id: &TraceId| !self.is_partial && !self.indexes.contains_key(id);
        self.late.iter().for_each(|late| late.add_to(&mut checker.report, is_healthy));
        // Without late records, a trace that has all its spans has its error span.
        let rules = (self.late.is_some() || self.is_partial).then_some(&self.rules);
        let is_framed =
            for_each_entry(self.input(), output, rules, |printed| checker.check_entry(&printed));
        if !is_framed.context("cannot read the output")? {
            checker
                .report
                .add(Flaw::Unframed, || "the output does not end with an empty line".to_owned());
        }
        for (trace, &id) in self.ids.iter().enumerate() {
            if !checker.seen[trace] {
                checker.report_flaw(
                    Flaw::Missing,
                    id,
                    "has an error span, but is not in the output",
                );
            }
        }
        Ok(checker.report)
    }
}

impl Checker<'_> {
    fn check_entry(&mut self, printed: &Printed) {
        self.report.traces_output += 1;
        let Some(id) = printed.id else {
            let number = self.report.traces_output;
            return self
                .report
                .add(Flaw::Unframed, || format!("entry {number} of the output holds no span"));
        };
        if printed.foreign_lines > 0 {
            self.report_flaw(
                Flaw::Foreign,
                id,
                &format!("holds {} lines that are not its spans", printed.foreign_lines),
            );
        }
        let Some(&trace) = self.expected.indexes.get(&id) else {
            return self.check_unknown(id, printed);
        };
        if mem::replace(&mut self.seen[trace as usize], true) {
            return self.report_flaw(Flaw::Repeated, id, "was already output");
        }
        self.compare(id, trace, printed);
    }

    /// Checks a trace that has no error span in the streams.
    fn check_unknown(&mut self, id: TraceId, printed: &Printed) {
        if !self.expected.is_partial || !printed.has_error {
            self.report_flaw(Flaw::Healthy, id, "has no error span in the streams");
        } else if !self.seen_unknown.insert(id) {
            self.report_flaw(Flaw::Repeated, id, "was already output");
        } else {
            self.report.unchecked += 1;
        }
    }

    /// The digests of a trace's late records, and last of the trace itself, without the spans that were deleted
    /// from the streams.
    fn comparable(&mut self, id: TraceId, trace: u32, printed: &Printed) -> Vec<Vec<Digest>> {
        let (expected, late) = (self.expected, self.expected.late.as_ref());
        let mut records = late.map_or(Vec::new(), |late| late.of(id).to_vec());
        let mut own = printed.digests.clone();
        if expected.is_partial {
            let known =
                HashSet::<_>::from_iter(expected.spans_of(trace).iter().map(|it| it.digest));
            let is_whole = records.iter().flatten().chain(&own).all(|it| known.contains(it));
            self.report.unchecked += u64::from(!is_whole);
            records.iter_mut().chain([&mut own]).for_each(|it| it.retain(|it| known.contains(it)));
        }
        records.push(own);
        records
    }

    fn compare(&mut self, id: TraceId, trace: u32, printed: &Printed) {
        let with_copies = self.expected.spans_of(trace);
        let wanted = || with_copies.iter().filter(|span| !span.is_copy);
        let late = self.expected.late.as_ref().map_or(&[][..], |late| late.of(id));
        if late.is_empty() && wanted().map(|span| &span.digest).eq(&printed.digests) {
            return;
        }
        let may_be_late = self.expected.late.is_some()
            && (self.expected.reach.is_none() || self.distance_beyond_reach(id).is_some());
        if may_be_late && !printed.has_error {
            return self.report_flaw(Flaw::Healthy, id, "was output without its error span");
        }
        let mut pieces = self.comparable(id, trace, printed);
        self.report.with_giants += u64::from(restore_giants(with_copies, &mut pieces));
        let pieces = || pieces.iter();
        let starts = with_copies.iter().filter(|_| self.expected.is_partial);
        let starts = HashMap::<_, _>::from_iter(starts.map(|span| (span.digest, span.start)));
        // The copy that is first in the order may be the one that came late. The span was then
        // output in the place of another copy.
        let may_be_copy = may_be_late || self.expected.has_reach_in_time;
        let is_sorted = |piece: &Vec<Digest>| {
            if self.expected.is_partial {
                // Of spans with one start time, a deleted copy may have decided the order.
                return piece.iter().map(|digest| starts.get(digest)).is_sorted();
            }
            let mut rest = with_copies.iter().filter(|span| may_be_copy || !span.is_copy);
            piece.iter().all(|digest| rest.any(|span| span.digest == *digest))
        };

        // Identical lines are separate spans, so we compare how often each one occurs.
        let mut balance: HashMap<Digest, i64> = HashMap::new();
        wanted().for_each(|span| *balance.entry(span.digest).or_default() -= 1);
        pieces().flatten().for_each(|&digest| *balance.entry(digest).or_default() += 1);
        let absent: i64 = balance.values().map(|&n| (-n).max(0)).sum();
        let extra: i64 = balance.values().map(|&n| n.max(0)).sum();
        let spans = wanted().count();
        let (flaw, detail) = match (absent, extra) {
            (0, 0) if !late.is_empty() && !may_be_late => {
                (Flaw::Partial, "kept the reach, but has a late record".to_owned())
            }
            (0, 0) if pieces().all(is_sorted) => return,
            (1.., 0) if may_be_late && pieces().all(is_sorted) => {
                let is_absent = |span: &FailingSpan| balance[&span.digest] < 0;
                let is_final = is_any_passed_over(with_copies, is_absent);
                let flaw = if is_final { Flaw::PassedOver } else { Flaw::Unrecorded };
                (flaw, format!("and its late records lack {absent} of {spans} spans"))
            }
            (0, 0) => (Flaw::Misordered, format!("has all {spans} spans, in the wrong order")),
            (_, 0) => (Flaw::Partial, format!("lacks {absent} of its {spans} spans")),
            (0, _) if spans < with_copies.len() => (
                Flaw::Foreign,
                format!("holds {extra} spans more than the streams do, where copies count once"),
            ),
            (0, _) => (Flaw::Foreign, format!("holds {extra} spans more than the streams do")),
            _ => (
                Flaw::Altered,
                format!("has {extra} unknown spans in place of {absent} of its {spans}"),
            ),
        };
        self.report_flaw(flaw, id, &detail);
    }

    fn report_flaw(&mut self, flaw: Flaw, id: TraceId, detail: &str) {
        let distance = self.distance_beyond_reach(id);
        self.report.beyond_reach += u64::from(distance.is_some());
        self.report.add(flaw, || match distance {
            Some(lines) => format!(
                "trace {id} {detail} (it breaks the reach: its spans are {lines} lines apart)"
            ),
            None => format!("trace {id} {detail}"),
        });
    }

    /// How far apart a failing trace's spans are, if that is more than the producers promised.
    fn distance_beyond_reach(&self, id: TraceId) -> Option<u64> {
        let (reach, &trace) = (self.expected.reach?, self.expected.indexes.get(&id)?);
        let distance =
            self.expected.positions(trace).max()? - self.expected.positions(trace).min()?;
        (distance > reach).then_some(distance)
    }
}

/// A giant span is output with other bytes. So the first unknown spans among the `pieces` get the digests of the giants among a trace's
/// `spans`. Returns whether it has any.
fn restore_giants(spans: &[FailingSpan], pieces: &mut [Vec<Digest>]) -> bool {
    let giants = Vec::from_iter(spans.iter().filter(|it| it.is_giant && !it.is_copy));
    if giants.is_empty() {
        return false;
    }
    let known = HashSet::<_>::from_iter(spans.iter().map(|it| it.digest));
    let unknown = pieces.iter_mut().flatten().filter(|it| !known.contains(*it));
    unknown.zip(giants).for_each(|(digest, giant)| *digest = giant.digest);
    true
}

/// Whether an absent one of a trace's `spans` can no longer come, as a span from a later record of its stream has been output.
fn is_any_passed_over(spans: &[FailingSpan], is_absent: impl Fn(&FailingSpan) -> bool) -> bool {
    // Of identical spans, nothing shows which one was output.
    let mut occurrences = HashMap::<Digest, usize>::new();
    spans.iter().for_each(|span| *occurrences.entry(span.digest).or_default() += 1);
    let mut last_output = HashMap::<u32, u64>::new();
    for span in spans.iter().filter(|span| !is_absent(span) && occurrences[&span.digest] == 1) {
        let last = last_output.entry(span.stream).or_default();
        *last = span.position.max(*last);
    }
    spans.iter().any(|it| is_absent(it) && Some(&it.position) < last_output.get(&it.stream))
}
