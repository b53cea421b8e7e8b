//! The figures of one place at which traces arrive, held against the scenario's demands.

use std::collections::BTreeSet;
use std::time::Duration;

use etg_judge::Flaw;
use serde::Serialize;

use super::demands::{Demands, Fault, JOB_SPANS, MARKED_SHARE_MAX, Recovery};
use super::fault::Blow;
use super::flags::Place;
use super::outputs::Delivery;
use super::verdict::Wait;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, strum::Display)]
#[serde(rename_all = "lowercase")]
pub enum Answer {
    #[strum(to_string = "right")]
    Right,
    /// Nothing that has arrived is wrong, and the rest was still arriving when the patience ended.
    #[strum(to_string = "UNFINISHED")]
    Unfinished,
    #[strum(to_string = "WRONG")]
    Wrong,
}

#[derive(Serialize)]
pub struct Arrivals {
    pub place: Place,
    pub answer: Answer,
    pub expected_traces: usize,
    pub traces: usize,
    pub spans: u64,
    pub bytes: u64,
    pub late_spans: u64,
    pub repeated_spans: u64,
    pub marks: usize,
    /// The median, the 99th percentile and the longest. A backlog has none.
    pub waits_s: Option<[f64; 3]>,
    /// The same of the traces within the minute after receivers were lost, which the above leaves out.
    pub waits_in_recovery_s: Option<[f64; 3]>,
    /// And of the jobs, which it leaves out too.
    pub waits_of_jobs_s: Option<[f64; 3]>,
    #[serde(skip)]
    pub failures: Vec<String>,
}

impl Arrivals {
    pub fn new(
        delivery: &Delivery<'_>,
        demands: Demands,
        blow: Option<&Blow>,
        is_backlog: bool,
    ) -> Self {
        let Delivery { arrived, verdict, .. } = delivery;
        let place = &arrived.place;
        let is_target = demands.target.is_some();
        let recovery = demands.target.map_or(Recovery::TARGET, |it| it.recovery);
        let is_bucket_slow = demands.target.is_some_and(|it| it.fault == Some(Fault::SlowBucket));
        let lost_at = blow
            .filter(|it| is_bucket_slow || is_target && it.has_lost_receivers())
            .map(|it| it.at);
        let is_in_recovery = |wait: &&Wait| {
            lost_at.is_some_and(|lost_at| {
                wait.at > lost_at && wait.at - wait.length < lost_at + recovery.lasts
            })
        };
        let (jobs, others): (Vec<_>, Vec<_>) =
            verdict.waits.iter().partition(|it| is_target && it.spans >= JOB_SPANS);
        let (in_recovery, usual): (Vec<_>, Vec<_>) = others.into_iter().partition(is_in_recovery);
        let quantiles = |waits: &[&Wait]| quantiles_s(waits).filter(|_| !is_backlog);
        let printed = || arrived.traces.iter().chain(&arrived.late_records);
        let (answer, mut failures) = answer(delivery, is_target);

        let has_kill = blow.is_some_and(|it| !it.lost.is_empty());
        let limits = [demands.wait_max(*place == Place::Store, has_kill), recovery.wait_max];
        for (waits, wait_max) in [&usual, &in_recovery].into_iter().zip(limits) {
            let overdue = waits.iter().filter(|wait| wait.length > wait_max).count();
            if overdue > 0 && !is_backlog {
                failures.push(format!("{overdue} traces had a wait over {wait_max:?}"));
            }
        }
        if let Some(ids) = verdict.flaws.get(&Flaw::Marked) {
            let marked = usual.iter().filter(|it| ids.contains(&it.trace_id)).count();
            if !is_target || marked > 0 && marked as f64 >= MARKED_SHARE_MAX * usual.len() as f64 {
                let reason =
                    arrived.first_mark.as_ref().map(|it| format!("; the first mark says: {it}"));
                failures.push(format!("{marked} traces were marked{}", reason.unwrap_or_default()));
            }
        }
        Self {
            place: *place,
            answer,
            expected_traces: delivery.expected_traces,
            traces: arrived.traces.len(),
            spans: printed().map(|it| it.digest.spans).sum(),
            bytes: printed().map(|it| it.bytes).sum(),
            late_spans: arrived.late_records.iter().map(|it| it.digest.spans).sum(),
            repeated_spans: arrived.repeated_spans,
            marks: BTreeSet::from_iter(&arrived.marked).len(),
            waits_s: quantiles(&usual),
            waits_in_recovery_s: quantiles(&in_recovery),
            waits_of_jobs_s: quantiles(&jobs),
            failures: failures.into_iter().map(|failure| format!("{place}: {failure}")).collect(),
        }
    }
}

/// The answer, and a line for each kind of flaw. With `allows_marks`, a mark on a whole trace is none.
fn answer(delivery: &Delivery<'_>, allows_marks: bool) -> (Answer, Vec<String>) {
    let (mut answer, mut failures) = (Answer::Right, Vec::new());
    for (&flaw, ids) in &delivery.verdict.flaws {
        // The store outputs a trace at once. The other places may get it in pieces.
        let may_mend = flaw == Flaw::Missing
            || flaw == Flaw::Partial && delivery.arrived.place != Place::Store;
        if may_mend && delivery.is_under_way {
            answer = answer.max(Answer::Unfinished);
            failures.push(format!(
                "{flaw:?}: {} traces, while others still arrived; see --patience",
                ids.len()
            ));
        } else if flaw != Flaw::Marked || !allows_marks {
            answer = Answer::Wrong;
            let example = ids.first().expect("a flaw has a trace");
            failures.push(format!("{flaw:?}: {} traces, such as {example:032x}", ids.len()));
        }
    }
    failures.extend(
        (delivery.expected_traces == 0).then(|| "no trace failed, so none was checked".into()),
    );
    (answer, failures)
}

fn quantiles_s(waits: &[&Wait]) -> Option<[f64; 3]> {
    let mut lengths = Vec::<Duration>::from_iter(waits.iter().map(|wait| wait.length));
    lengths.sort_unstable();
    let last = lengths.len().checked_sub(1)? as f64;
    Some([0.5, 0.99, 1.0].map(|share| lengths[(last * share) as usize].as_secs_f64()))
}
