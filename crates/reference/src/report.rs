//! The verdict of a check.

use std::collections::BTreeMap;
use std::fmt;

/// How many cases of each flaw a report lists. All cases are counted.
const NAMED_MAX: usize = 10;

/// A way in which output can be wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Flaw {
    /// A failing trace is not in the output.
    Missing,
    /// A trace is in the output more than once.
    Repeated,
    /// A trace lacks some of its spans.
    Partial,
    /// A trace that may have broken the reach lacks spans, and no late record has them.
    Unrecorded,
    /// The same, and no late record can bring them any more, as later spans of their stream have been output.
    PassedOver,
    /// A trace has the right spans in the wrong order.
    Misordered,
    /// A trace has no error span in the streams, or none as it was output.
    Healthy,
    /// A trace has other bytes in place of some of its spans.
    Altered,
    /// A trace holds lines besides its spans.
    Foreign,
    /// The output is not a sequence of traces that each end with one empty line.
    Unframed,
}

#[derive(Clone, Debug, Default)]
struct Cases {
    count: u64,
    named: Vec<String>,
}

/// What is wrong with some output, if anything. Print it for the details.
#[derive(Clone, Debug, Default)]
pub struct Report {
    traces_expected: u64,
    pub(crate) traces_output: u64,
    pub(crate) beyond_reach: u64,
    pub(crate) late_records: u64,
    pub(crate) late_spans: u64,
    pub(crate) unchecked: u64,
    pub(crate) with_giants: u64,
    flaws: BTreeMap<Flaw, Cases>,
    /// Traces that lack spans, for which there may be a good reason.
    not_whole: Cases,
}

impl Report {
    pub(crate) fn new(traces_expected: u64) -> Self {
        Self { traces_expected, ..Self::default() }
    }

    pub(crate) fn add(&mut self, flaw: Flaw, describe: impl FnOnce() -> String) {
        let cases = self.flaws.entry(flaw).or_default();
        cases.count += 1;
        if cases.named.len() < NAMED_MAX {
            cases.named.push(describe());
        }
    }

    /// Whether the output is exactly the right answer.
    pub fn is_right(&self) -> bool {
        self.flaws.is_empty()
    }

    /// Whether the output could be the start of the right answer: it lacks whole traces at most.
    pub fn is_right_so_far(&self) -> bool {
        self.flaws.keys().all(|&flaw| flaw == Flaw::Missing)
    }

    /// The report without its missing traces and late records, for output that is known to be unfinished. It still names the
    /// traces that those records would complete.
    #[must_use]
    pub fn excuse_missing(mut self) -> Self {
        self.flaws.remove(&Flaw::Missing);
        self.excuse(Flaw::Unrecorded)
    }

    /// The report for a store that no longer has all its output. An earlier trace with the same ID may have had the spans
    /// that a trace has passed over.
    #[must_use]
    pub fn excuse_passed_over(self) -> Self {
        self.excuse(Flaw::PassedOver)
    }

    fn excuse(mut self, flaw: Flaw) -> Self {
        let Cases { count, named } = self.flaws.remove(&flaw).unwrap_or_default();
        self.not_whole.count += count;
        self.not_whole.named.extend(named);
        self
    }

    /// The report without the traces that lack spans, for a store in which some spans were given up.
    #[must_use]
    pub fn excuse_partial(mut self) -> Self {
        self.flaws.remove(&Flaw::Partial);
        self
    }

    /// How many traces could not be held against the streams in full, as their spans were deleted there.
    pub fn unchecked(&self) -> u64 {
        self.unchecked
    }

    /// How many traces have a span of over 16 MiB, whose place was checked but not its content.
    pub fn with_giants(&self) -> u64 {
        self.with_giants
    }

    /// The kinds of flaw that were found.
    pub fn flaws(&self) -> impl Iterator<Item = Flaw> {
        self.flaws.keys().copied()
    }

    /// How many cases of `flaw` were found.
    pub fn count(&self, flaw: Flaw) -> u64 {
        self.flaws.get(&flaw).map_or(0, |cases| cases.count)
    }

    /// How many spans are in late records.
    pub fn late_spans(&self) -> u64 {
        self.late_spans
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verdict = if self.is_right() { "right" } else { "WRONG" };
        write!(
            f,
            "{verdict}: {} traces output, {} expected",
            self.traces_output, self.traces_expected
        )?;
        if self.late_records > 0 {
            write!(f, ", and {} spans in {} late records", self.late_spans, self.late_records)?;
        }
        let name = |flaw| match flaw {
            Flaw::PassedOver => "passed over".into(),
            _ => format!("{flaw:?}").to_lowercase(),
        };
        let flaws = self.flaws.iter().map(|(&flaw, cases)| (name(flaw), cases));
        let not_whole = Some(("not whole so far".into(), &self.not_whole));
        for (name, cases) in flaws.chain(not_whole.filter(|it| it.1.count > 0)) {
            write!(f, "\n{name}: {}", cases.count)?;
            for case in &cases.named {
                write!(f, "\n  {case}")?;
            }
            if cases.count > cases.named.len() as u64 {
                write!(f, "\n  and {} more", cases.count - cases.named.len() as u64)?;
            }
        }
        if self.beyond_reach > 0 && !self.is_right() {
            write!(
                f,
                "\nthe producers broke the reach in {} cases; those are their fault",
                self.beyond_reach
            )?;
        }
        Ok(())
    }
}
