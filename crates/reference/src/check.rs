//! Holds output against the right answer, one trace at a time.

use std::collections::HashMap;
use std::io::BufRead;
use std::mem;

use anyhow::{Context, Result};

use crate::input::Entry;
use crate::line::{Digest, TraceId};
use crate::{Expected, Flaw, Report};

/// The lines between two empty ones.
#[derive(Default)]
struct Printed {
    /// That of the first line that is a span.
    id: Option<TraceId>,
    /// The spans with that ID, in the order printed.
    digests: Vec<Digest>,
    /// How many lines are malformed, or spans of another trace.
    strangers: u64,
}

impl Printed {
    fn add(&mut self, entry: Entry<'_>) {
        match entry {
            Entry::Span(span) if *self.id.get_or_insert(span.trace_id) == span.trace_id => {
                self.digests.push(span.digest())
            }
            _ => self.strangers += 1,
        }
    }
}

struct Checker<'a> {
    expected: &'a Expected,
    /// For each failing trace, whether it has been printed.
    seen: Vec<bool>,
    report: Report,
}

impl Expected {
    /// Checks the bytes of `etg cat --format items`, which for lines are those of `--format lines`.
    /// An error means that they could not be read.
    pub fn check(&self, output: impl BufRead) -> Result<Report> {
        let mut checker = Checker {
            expected: self,
            seen: vec![false; self.ids.len()],
            report: Report::new(self.traces()),
        };
        let mut printed = Printed::default();
        self.input()
            .for_each(output, None, |_, entry| match entry {
                Entry::Padding => checker.judge(&mem::take(&mut printed)),
                entry => printed.add(entry),
            })
            .context("cannot read the output")?;

        if printed.id.is_some() || printed.strangers > 0 {
            checker.judge(&printed);
            checker
                .report
                .add(Flaw::Unframed, || "the output does not end with an empty line".to_owned());
        }
        for (trace, &id) in self.ids.iter().enumerate() {
            if !checker.seen[trace] {
                checker.blame(Flaw::Missing, id, "has an error span, but is not in the output");
            }
        }
        Ok(checker.report)
    }
}

impl Checker<'_> {
    fn judge(&mut self, printed: &Printed) {
        self.report.traces_output += 1;
        let Some(id) = printed.id else {
            let number = self.report.traces_output;
            return self
                .report
                .add(Flaw::Unframed, || format!("entry {number} of the output holds no span"));
        };
        if printed.strangers > 0 {
            self.blame(
                Flaw::Foreign,
                id,
                &format!("holds {} lines that are not its spans", printed.strangers),
            );
        }
        let Some(&trace) = self.expected.indexes.get(&id) else {
            return self.blame(Flaw::Healthy, id, "has no error span in the streams");
        };
        if mem::replace(&mut self.seen[trace as usize], true) {
            return self.blame(Flaw::Repeated, id, "was already output");
        }
        let wanted = self.expected.records(trace);
        if wanted.iter().map(|record| &record.digest).eq(&printed.digests) {
            return;
        }

        // Identical lines are separate spans, so we compare how often each one occurs.
        let mut balance: HashMap<Digest, i64> = HashMap::new();
        wanted.iter().for_each(|record| *balance.entry(record.digest).or_default() -= 1);
        printed.digests.iter().for_each(|&digest| *balance.entry(digest).or_default() += 1);
        let absent: i64 = balance.values().map(|&n| (-n).max(0)).sum();
        let surplus: i64 = balance.values().map(|&n| n.max(0)).sum();
        let spans = wanted.len();
        let (flaw, detail) = match (absent, surplus) {
            (0, 0) => (Flaw::Misordered, format!("has all {spans} spans, in the wrong order")),
            (_, 0) => (Flaw::Partial, format!("lacks {absent} of its {spans} spans")),
            (0, _) => (Flaw::Foreign, format!("holds {surplus} spans more than the streams do")),
            _ => (
                Flaw::Altered,
                format!("has {surplus} unknown spans in place of {absent} of its {spans}"),
            ),
        };
        self.blame(flaw, id, &detail);
    }

    fn blame(&mut self, flaw: Flaw, id: TraceId, detail: &str) {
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
