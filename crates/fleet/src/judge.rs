//! Holds what was shown against what the streams hold.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fmt;

use anyhow::Result;

use crate::record::{Held, Shown, Sum, TraceId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Flaw {
    Missing,
    Repeated,
    /// Its spans are not just those that the streams hold.
    Partial,
    Healthy,
    Misshapen,
}

#[derive(Default)]
pub struct Verdict {
    /// For each trace that was shown, the highest position of its spans.
    pub last_positions: Vec<u64>,
    spans: u64,
    late_spans: u64,
    flaws: BTreeMap<Flaw, HashSet<TraceId>>,
}

pub fn judge(
    shown: &[Shown],
    late: &[Shown],
    tallies: impl Iterator<Item = Result<Vec<Held>>>,
) -> Result<Verdict> {
    let mut verdict = Verdict { last_positions: vec![0; shown.len()], ..Verdict::default() };
    let mut places = HashMap::with_capacity(shown.len());
    for (place, trace) in shown.iter().enumerate() {
        let is_first = *places.entry(trace.id).or_insert(place) == place;
        verdict.blame_unless(is_first, Flaw::Repeated, trace.id);
        verdict.blame_unless(trace.errors > 0, Flaw::Healthy, trace.id);
        verdict.blame_unless(trace.misfits == 0, Flaw::Misshapen, trace.id);
        verdict.spans += trace.sum.spans;
    }
    let mut output: Vec<_> = shown.iter().map(|trace| trace.sum).collect();
    for record in late {
        let place = places.get(&record.id).inspect(|&&place| output[place].add(record.sum));
        verdict.blame_unless(place.is_some() && record.misfits == 0, Flaw::Misshapen, record.id);
        verdict.late_spans += record.sum.spans;
    }
    let mut input = vec![Sum::default(); shown.len()];
    for tally in tallies {
        for held in tally? {
            verdict.blame_unless(places.contains_key(&held.id), Flaw::Missing, held.id);
            let Some(&place) = places.get(&held.id) else { continue };
            input[place].add(held.sum);
            verdict.last_positions[place] = verdict.last_positions[place].max(held.last_position);
        }
    }
    for (id, place) in places {
        verdict.blame_unless(output[place] == input[place], Flaw::Partial, id);
    }
    Ok(verdict)
}

impl Verdict {
    pub fn is_right(&self) -> bool {
        self.flaws.is_empty()
    }

    fn blame_unless(&mut self, is_right: bool, flaw: Flaw, id: TraceId) {
        if !is_right {
            self.flaws.entry(flaw).or_default().insert(id);
        }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Self { spans, late_spans, .. }, traces) = (self, self.last_positions.len());
        let word = if self.is_right() { "right" } else { "WRONG" };
        writeln!(f, "{word}: {traces} traces with {spans} spans, and {late_spans} late spans")?;
        for (flaw, ids) in &self.flaws {
            let example = String::from_utf8_lossy(ids.iter().min().expect("one was blamed"));
            writeln!(f, "{flaw:?}: {}, such as {}", ids.len(), example.trim_end_matches('\0'))?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rayon::prelude::*;

    use super::*;
    use crate::tally::tally;
    use crate::watch::watch;

    const A_EARLY: &str = "a1|5|s|p|1|web|GET|h|\n";
    const A_ERROR: &str = "a1|7|s|p|1|pay|POST|h|error=1\n";
    const B_ERROR: &str = "b2|6|s|p|1|pay|POST|h|error=true\n";
    const HEALTHY: &str = "c3|6|s|p|1|web|GET|h|\n";

    /// Two machines with a stream each.
    fn verdict(output: &[&str], late: &str) -> Verdict {
        let shown = watch(output.concat().as_bytes()).unwrap();
        let streams = [[A_ERROR, B_ERROR].concat(), [HEALTHY, HEALTHY, A_EARLY].concat()];
        let tallies = streams.iter().map(|s| Ok(tally(&shown, [s.as_bytes()].into_par_iter())?));
        judge(&shown, &watch(late.as_bytes()).unwrap(), tallies).unwrap()
    }

    fn flaws(output: &[&str]) -> Vec<Flaw> {
        verdict(output, "").flaws.into_keys().collect()
    }

    #[test]
    fn whole_traces_are_right_and_end_at_their_highest_position() {
        let verdict = verdict(&[A_EARLY, A_ERROR, "\n", B_ERROR, "\n"], "");
        assert!(verdict.is_right());
        assert_eq!(verdict.last_positions, [2, 1]);
    }

    #[test]
    fn a_late_record_completes_its_trace() {
        assert!(verdict(&[A_ERROR, "\n", B_ERROR, "\n"], &[A_EARLY, "\n"].concat()).is_right());
    }

    #[test]
    fn every_kind_of_wrong_output_is_caught() {
        let (a, b) = (&*[A_EARLY, A_ERROR, "\n"].concat(), &*[B_ERROR, "\n"].concat());
        assert_eq!(flaws(&[a]), [Flaw::Missing]);
        assert_eq!(flaws(&[a, b, a]), [Flaw::Repeated]);
        assert_eq!(flaws(&[A_ERROR, "\n", b]), [Flaw::Partial]);
        assert_eq!(flaws(&[A_EARLY, a, b]), [Flaw::Partial]);
        assert_eq!(flaws(&[&a.replace("web", "wed"), b]), [Flaw::Partial]);
        assert_eq!(flaws(&[a, b, HEALTHY, HEALTHY, "\n"]), [Flaw::Healthy]);
        assert_eq!(flaws(&[A_ERROR, A_EARLY, "\n", b]), [Flaw::Misshapen]);
        assert_eq!(flaws(&[a, B_ERROR]), [Flaw::Misshapen]);
    }
}
