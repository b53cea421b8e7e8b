//! Stalls and slow writes beside the queues of senders.

use super::*;

/// Makes a report tell of a delay that has just ended.
type Delaying = fn(&mut ReceiverReport);

const DELAYS: [Delaying; 3] = [
    |it| it.last_slow_write = Delay { until_millis: it.uptime_millis + 1, millis: 800 },
    |it| it.last_slow_write = Delay { until_millis: it.uptime_millis + 1, millis: 2_400 },
    |it| it.last_stall = Delay { until_millis: it.uptime_millis + 1, millis: 700 },
];

fn set_queue(report: &mut ReceiverReport, millis: u64) {
    (report.behind_millis, report.queued_millis) = (millis, millis);
}

/// A Collector gets a fifth of its spans through for a minute, in which its receiver keeps holding requests up. Then it sends twice
/// as fast as spans come. Returns the longest wait of the traces of that minute.
fn longest_wait_in_a_slow_minute(delay: Delaying) -> u64 {
    let mut rig = Rig::new(2);
    let (began, mut waiting, mut longest_millis) = (rig.time, Vec::new(), 0);
    for millis in (0..120_000_u64).step_by(CUT_MILLIS as usize) {
        set_queue(rig.report(0), (millis * 4 / 5).min(108_000_u64.saturating_sub(millis)));
        if millis < 60_000 {
            delay(rig.report(0));
            waiting.push(began.plus(millis));
        }
        rig.run(CUT_MILLIS);
        let is_due = |it: &mut LogicalTime| rig.outages.deadline(*it, REACH_MILLIS) <= rig.covered;
        let waits = waiting.extract_if(.., is_due).map(|it| rig.time.since(it));
        longest_millis = waits.fold(longest_millis, Ord::max);
    }
    assert_eq!(waiting, []);
    longest_millis
}

#[test]
fn delays_that_go_on_add_next_to_nothing_to_the_wait_for_a_queue() {
    let for_queue_alone = longest_wait_in_a_slow_minute(|_| ());
    assert!((54_000..55_000).contains(&for_queue_alone), "{for_queue_alone}");
    for millis in DELAYS.map(longest_wait_in_a_slow_minute) {
        assert!((for_queue_alone..for_queue_alone + 1_500).contains(&millis), "{millis}");
    }
}

/// A write at receiver 1 is slow just as a trace falls due, and leaves a queue that has not passed that time 30 s later. It shows only
/// after later times are confirmed. Receiver 0 may have had a queue until the write's end.
#[test]
fn the_queue_that_a_slow_write_leaves_is_awaited_whether_or_not_another_is_known() {
    for other_millis in [0, 2_400, 10_000] {
        let mut rig = Rig::new(2);
        for millis in (0..=other_millis).step_by(CUT_MILLIS as usize) {
            set_queue(rig.report(0), millis);
            rig.run(CUT_MILLIS);
        }
        let (wait_millis, _) = rig.release(|rig, waited| {
            if waited == 11_200 {
                set_queue(rig.report(0), 0);
            }
            let report = rig.report(1);
            match waited {
                5_200..11_600 => {
                    report.last_slow_write =
                        Delay { until_millis: report.uptime_millis + 1, millis: 2_400 };
                    report.behind_millis = (waited - 5_200) * u64::from(waited < 11_200);
                }
                11_600..36_000 => set_queue(report, waited - 5_200),
                _ => set_queue(report, 0),
            }
        });
        assert!((36_000..38_000).contains(&wait_millis), "{other_millis}: {wait_millis}");
    }
}

#[test]
fn a_write_of_five_seconds_behind_a_queue_marks_the_traces_that_it_may_have_cost_a_span() {
    let mut rig = Rig::new(1);
    let (_, is_marked) = rig.release(|rig, waited| {
        let report = rig.report(0);
        set_queue(report, if waited < 20_000 { waited } else { 0 });
        if waited == 16_000 {
            report.last_slow_write =
                Delay { until_millis: report.uptime_millis + 1, millis: 5_000 };
        }
    });
    assert!(is_marked);
}
