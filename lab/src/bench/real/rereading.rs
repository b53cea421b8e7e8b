//! How often the collectors have fetched the log and decompressed its spans, and what for.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// The sums of the collectors' counters, by name and then by purpose.
#[derive(Default, Deserialize, Serialize)]
pub struct ReadCounts(BTreeMap<String, BTreeMap<String, f64>>);

/// How often something was done to all that the collectors have indexed, by purpose.
#[derive(Debug, PartialEq, Serialize)]
pub struct Times(pub BTreeMap<String, f64>);

impl ReadCounts {
    /// Adds what a node has counted between two scrapes.
    pub fn add(&mut self, earlier: &str, later: &str) {
        for (page, sign) in [(earlier, -1.0), (later, 1.0)] {
            page.lines().for_each(|line| _ = self.add_line(line, sign));
        }
    }

    pub fn merge(&mut self, other: Self) {
        for (name, counts) in other.0 {
            counts.iter().for_each(|(purpose, &it)| self.add_count(&name, purpose, it));
        }
    }

    fn add_line(&mut self, line: &str, sign: f64) -> Option<()> {
        let (series, value) = line.strip_prefix("etg_collector_")?.rsplit_once(' ')?;
        let (name, labels) = series.split_once("_total")?;
        let purpose = labels.split('"').nth(1).unwrap_or_default();
        self.add_count(name, purpose, sign * value.parse::<f64>().ok()?);
        Some(())
    }

    fn add_count(&mut self, name: &str, purpose: &str, count: f64) {
        *self.0.entry(name.into()).or_default().entry(purpose.into()).or_default() += count;
    }

    /// How often the log was fetched, if there is one.
    pub fn log_reads(&self) -> Option<Times> {
        self.times("fetched_bytes", "indexed_log_bytes")
    }

    /// How often spans were decompressed for pulls.
    pub fn inflations(&self) -> Option<Times> {
        self.times("opened_spans", "indexed_spans")
    }

    fn times(&self, name: &str, all: &str) -> Option<Times> {
        let all = self.0.get(all)?.get("").filter(|&&it| it > 0.0)?;
        Some(Times(self.0.get(name)?.iter().map(|(it, count)| (it.clone(), count / all)).collect()))
    }
}

impl Times {
    pub fn sum(&self) -> f64 {
        self.0.values().sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_collectors_of_all_machines_add_up_without_what_came_before() {
        let page = |[indexed, owned, look]: [u32; 3]| {
            format!(
                "etg_collector_indexed_spans_total {indexed}\n\
                 etg_collector_opened_spans_total{{purpose=\"owned\"}} {owned}\n\
                 etg_collector_opened_spans_total{{purpose=\"look\"}} {look}\netg_ready 1\n"
            )
        };
        let [mut counts, mut other] = <[ReadCounts; 2]>::default();
        counts.add(&page([10, 10, 90]), &page([110, 110, 90]));
        other.add("", &page([100, 100, 50]));
        counts.merge(other);
        let times = Times([("look".into(), 0.25), ("owned".into(), 1.0)].into());
        assert_eq!((counts.inflations(), counts.log_reads()), (Some(times), None));
    }
}
