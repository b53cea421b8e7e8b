//! Where a trace has spent its time.
//!
//! A span's **own time** is what is left of it without its children. The **critical path** is what the entry span has waited
//! for: from its end backwards, always the child that ended last, and within that child the same. Making anything else faster
//! would not have ended the request sooner.
//!
//! Each child is first placed within its parent, since only the differences on one host's clock can be trusted. The span of
//! a called service that lies outside its call is moved to the middle of that, or to its start if it is the longer. Work that
//! was only set off, such as a message's consumer or a task that outlives its parent, is not waited for.

use std::cmp::Reverse;
use std::ops::Range;

use etg_trace::{Span, Trace};

/// Some SDKs round a start to the millisecond, so a child that ends so much after its parent has not outlived it.
const ROUNDING_NANOS: u64 = 1_000_000;

/// How one span has spent its time.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TimeSpent {
    /// The time in which it waited for no child.
    pub own_nanos: u64,
    /// The stretches in which the critical path lies in this span itself, in nanoseconds from its start, latest first.
    pub critical: Vec<Range<u64>>,
}

/// For each of the trace's [spans](Trace::spans).
pub fn time_spent(trace: &Trace) -> Vec<TimeSpent> {
    let spans = trace.spans();
    let mut awaited = vec![Vec::<(Range<u64>, usize)>::new(); spans.len()];
    for place in trace.call_order() {
        if let Some(parent) = place.parent {
            awaited[parent]
                .extend(wait_for(&spans[parent], &spans[place.span]).map(|it| (it, place.span)));
        }
    }
    let own_time = |(span, children): (&Span, &mut Vec<(Range<u64>, usize)>)| {
        children.sort_by_key(|it| (Reverse(it.0.end), it.0.start));
        let (mut own_nanos, mut covered_from) = (0, span.duration_nanos);
        for (wait, _) in children {
            own_nanos += covered_from.saturating_sub(wait.end);
            covered_from = covered_from.min(wait.start);
        }
        TimeSpent { own_nanos: own_nanos + covered_from, critical: Vec::new() }
    };
    let mut all = Vec::from_iter(spans.iter().zip(&mut awaited).map(own_time));
    let mut on_path = vec![(trace.call_order()[0].span, trace.entry().duration_nanos)];
    while let Some((span, mut until)) = on_path.pop() {
        let mut add = |stretch: Range<u64>| {
            all[span].critical.extend((!stretch.is_empty()).then_some(stretch))
        };
        for (wait, child) in &awaited[span] {
            // Calls that follow each other may seem to overlap a little.
            let slack = ROUNDING_NANOS.min((wait.end - wait.start) / 10);
            if wait.start < until && wait.end <= until.saturating_add(slack) {
                add(wait.end..until);
                on_path.push((*child, wait.end.min(until) - wait.start));
                until = wait.start;
            }
        }
        add(0..until);
    }
    all
}

/// When `parent` has waited for `child`, from its own start.
fn wait_for(parent: &Span, child: &Span) -> Option<Range<u64>> {
    if parent.role() == "producer" && child.service != parent.service || child.role() == "consumer"
    {
        return None;
    }
    let (whole, length) = (parent.duration_nanos, child.duration_nanos);
    let start = child.start_nanos.checked_sub(parent.start_nanos).filter(|&it| it < whole);
    let fits = child.end_nanos() <= parent.end_nanos().saturating_add(ROUNDING_NANOS);
    let is_called = child.service != parent.service || child.role() == "server";
    let start = match start {
        Some(start) if fits => start,
        _ if is_called => whole.saturating_sub(length) / 2,
        None if fits && child.start_nanos < parent.start_nanos => 0,
        _ => return None,
    };
    Some(start..whole.min(start.saturating_add(length))).filter(|it| !it.is_empty())
}

#[cfg(test)]
pub(crate) mod tests {
    use etg_span::{Format, Rules};
    use etg_trace::Decoder;

    use super::*;

    /// Each of `spans` is `ID PARENT START DURATION SERVICE NAME`, with times in milliseconds.
    pub fn trace(spans: &[&str]) -> Trace<'static> {
        let line = |span: &&str| {
            let [id, parent, start, duration, service, name] = Vec::from_iter(span.split(' '))[..]
            else {
                panic!()
            };
            format!("a|{start}000|{id}|{parent}|{duration}000|{service}|{name}|h|span.kind={name}")
                .leak()
                .as_bytes()
        };
        Decoder::new(Format::Lines, Rules::new(&[])).trace(spans.iter().map(line)).unwrap()
    }

    /// The own time of each span, and its time on the critical path. The first is an entry span of 100 ms.
    fn millis(calls: &[&str]) -> Vec<(u64, u64)> {
        let all = time_spent(&trace(&[&["1 0 1000 100 web server"], calls].concat()));
        let critical = |it: &TimeSpent| {
            it.critical.iter().map(|it| it.end - it.start).sum::<u64>() / 1_000_000
        };
        assert_eq!(all.iter().map(critical).sum::<u64>(), 100);
        all.iter().map(|it| (it.own_nanos / 1_000_000, critical(it))).collect()
    }

    #[test]
    fn of_calls_side_by_side_only_the_last_to_end_is_on_the_path() {
        let calls = [
            "2 1 1005 10 web client",
            "3 1 1020 30 web client",
            "4 1 1021 70 web client",
            "5 4 1030 50 db server",
        ];
        assert_eq!(millis(&calls), [(19, 20), (10, 10), (30, 0), (20, 20), (50, 50)]);
    }

    #[test]
    fn a_callee_counts_whatever_its_clock_says_and_for_as_long_as_it_was_awaited() {
        for start in [0, 1015, 1050, 9000] {
            let with = |length| {
                millis(&["2 1 1010 60 web client", &format!("3 2 {start} {length} db server")])
            };
            assert_eq!(with(50), [(40, 40), (10, 10), (50, 50)]);
            assert_eq!(with(500), [(40, 40), (0, 0), (500, 60)]);
        }
    }

    #[test]
    fn work_that_was_only_set_off_is_not_waited_for() {
        let calls =
            ["2 1 1010 5 web producer", "3 2 1012 80 mail consumer", "4 1 1050 900 web internal"];
        assert_eq!(millis(&calls), [(95, 95), (5, 5), (80, 0), (900, 0)]);
    }
}
