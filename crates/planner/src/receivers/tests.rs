//! Receivers as the planner sees them, with a cut every 400 ms and a reach of 6 s.

mod queues;
mod retries;

use etg_core::{Delay, LogRoom, ReceiverState};
use etg_senders::UnderWay;
use etg_stream::BootTime;

use super::*;

const CUT_MILLIS: u64 = 400;
const REACH_MILLIS: u64 = 6_000;

struct Rig {
    receivers: Receivers,
    senders: SenderModel,
    faults: Faults,
    outages: Outages,
    /// The newest report of each process, and whether it goes on reporting.
    processes: Vec<(ReceiverReport, bool)>,
    wall_millis: u64,
    time: LogicalTime,
    previous: Option<LogicalTime>,
    confirmed: LogicalTime,
    covered: LogicalTime,
}

impl Rig {
    /// So many receivers, which have been healthy for 10 s. Their senders are balanced, and give up after five minutes.
    fn new(count: u32) -> Self {
        let (faults, outages, processes, time, previous, confirmed) = Default::default();
        let receivers = Receivers::resume(&KnownReceivers::default(), time, time);
        let senders =
            SenderModel { is_balanced: true, patience_millis: 300_000, ..SenderModel::default() };
        let mut rig = Self {
            receivers,
            senders,
            faults,
            outages,
            processes,
            wall_millis: 0,
            time,
            previous,
            confirmed,
            covered: confirmed,
        };
        (0..count).for_each(|id| rig.start(id));
        rig.run(10_000);
        rig
    }

    fn start(&mut self, id: u32) {
        let report = ReceiverReport {
            id,
            process: self.processes.len() as u64,
            address: id.into(),
            started_at: self.wall_millis,
            started: BootTime { boot: 0, millis: self.wall_millis },
            uptime_millis: 0,
            state: ReceiverState::Ready,
            fault_millis: 0,
            last_fault: Delay::default(),
            last_stall: Delay::default(),
            refused_requests: 0,
            accepted_requests: 0,
            claim: None,
            written: Default::default(),
            last_slow_write: Default::default(),
            refused_sizes: 0,
            newest_version: etg_core::Version::NEWEST,
            refused_unready: 0,
            answers_at: None,
            is_answer: false,
            queued_millis: 0,
            connected_ago_millis: 0,
            reserved: 0,
            is_aside: false,
            behind_millis: 0,
            has_grpc_senders: false,
            is_draining: false,
            room: LogRoom { budget_bytes: 70, limit_bytes: 100, is_limited_by_disk: false },
        };
        self.processes.push((report, true));
    }

    fn report(&mut self, process: usize) -> &mut ReceiverReport {
        &mut self.processes[process].0
    }

    fn kill(&mut self, process: usize) {
        self.processes[process].1 = false;
    }

    fn drain(&mut self, process: usize) {
        self.kill(process);
        let report = self.report(process);
        (report.state, report.uptime_millis) = (ReceiverState::Stopped, report.uptime_millis + 1);
    }

    fn refuse(&mut self, process: usize) {
        let report = self.report(process);
        let fault = Delay { until_millis: report.uptime_millis, millis: 250 };
        report.last_fault = report.last_fault.joined(fault);
        report.fault_millis += fault.millis;
        report.refused_requests += 1;
    }

    /// Lets time pass for the receivers alone.
    fn pass(&mut self, millis: u64) {
        self.wall_millis += millis;
        for (report, _) in self.processes.iter_mut().filter(|(_, is_alive)| *is_alive) {
            report.uptime_millis += millis;
            if report.state != ReceiverState::Ready {
                let fault = Delay { until_millis: report.uptime_millis, millis };
                report.last_fault = report.last_fault.joined(fault);
                report.fault_millis += millis;
            }
        }
    }

    fn run(&mut self, millis: u64) {
        for _ in 0..millis / CUT_MILLIS {
            self.pass(CUT_MILLIS);
            let limit = self
                .receivers
                .clock_limit(&self.outages, REACH_MILLIS)
                .unwrap_or(LogicalTime(u64::MAX));
            self.time = self.time.plus(CUT_MILLIS).min(limit).max(self.time);
            let previous = self.previous.replace(self.time);
            let times = CutTimes {
                previous,
                requested: self.time,
                answered: self.time.plus(1),
                elapsed_millis: CUT_MILLIS,
                patience_millis: self.senders.patience_millis,
                discovery_millis: self.senders.discovery_millis(),
                follows_drains: self.senders.follows_drains(),
                reach_millis: REACH_MILLIS,
            };
            let reports = Vec::from_iter(self.processes.iter().map(|it| it.0));
            self.confirmed =
                self.receivers.observe(&reports, times, &mut self.faults, &self.outages);
            self.covered = self.receivers.cover(&mut self.faults, &self.outages, times);
            self.senders.settle(&mut self.faults, LogicalTime(0), REACH_MILLIS);
            self.outages = self.senders.outages(&self.faults, REACH_MILLIS);
        }
    }

    fn change_planner(&mut self) {
        self.receivers = Receivers::resume(&self.receivers.saved(), self.covered, self.time);
        self.previous = None;
    }

    /// Runs until a trace that has just entered is released. Returns its wait, and whether it is marked.
    fn release(&mut self, mut meanwhile: impl FnMut(&mut Self, u64)) -> (u64, bool) {
        let (entered, start) = (self.time, self.wall_millis);
        while self.outages.deadline(entered, REACH_MILLIS) > self.covered {
            assert!(self.wall_millis < start + 1_000_000, "the trace is never released");
            meanwhile(self, self.wall_millis - start);
            self.run(CUT_MILLIS);
        }
        let trace = UnderWay {
            during: entered..self.covered,
            error_after: entered,
            began_at_millis: None,
            do_clocks_agree: true,
        };
        (self.wall_millis - start, self.outages.may_have_lost(&trace))
    }
}

/// Does `action` once, when a trace has waited for `millis`.
fn after(millis: u64, action: fn(&mut Rig)) -> impl FnMut(&mut Rig, u64) {
    move |rig, waited| {
        if waited == millis {
            action(rig);
        }
    }
}

#[test]
fn healthy_receivers_cost_one_cut() {
    assert_eq!(Rig::new(3).release(|_, _| ()), (6_400, false));
}

#[test]
fn a_receiver_that_drains_delays_nothing_unless_senders_have_no_other() {
    let begin_drain = |rig: &mut Rig| rig.report(0).is_draining = true;
    assert_eq!(Rig::new(2).release(after(2_000, begin_drain)), (6_400, false));
    let (wait, _) = Rig::new(1).release(|rig, waited| match waited {
        2_000 => begin_drain(rig),
        12_000 => rig.drain(0),
        12_400 => rig.start(0),
        _ => {}
    });
    assert!((40_000..45_000).contains(&wait), "{wait}");
}

#[test]
fn a_receiver_that_is_lost_in_the_last_moment_of_the_reach_holds_the_trace_and_marks_it() {
    let mut rig = Rig::new(3);
    let (wait, is_marked) = rig.release(after(5_600, |rig| rig.kill(0)));
    assert!((26_000..27_000).contains(&wait) && is_marked, "{wait}");
}

#[test]
fn the_only_receiver_holds_such_a_trace_until_a_reach_after_its_outage() {
    let mut rig = Rig::new(1);
    let (wait, _) = rig.release(|rig, waited| match waited {
        5_600 => rig.kill(0),
        10_000 => rig.start(0),
        _ => {}
    });
    assert!((31_000..33_000).contains(&wait), "{wait}");
}

#[test]
fn traces_wait_for_one_retry_more_until_a_lost_receiver_is_replaced() {
    let mut rig = Rig::new(3);
    rig.kill(0);
    rig.run(100_000);
    assert_eq!(rig.release(|_, _| ()), (24_000, true));
    rig.change_planner();
    assert_eq!(rig.release(|_, _| ()), (24_000, true), "a new planner forgets the absence");
    rig.start(0);
    rig.run(10_400);
    assert_eq!(rig.release(|_, _| ()), (6_400, false), "later traces wait for it");
}

#[test]
fn a_quick_restart_delays_traces_and_marks_none() {
    for count in [1, 3] {
        let mut rig = Rig::new(count);
        rig.kill(0);
        let (wait, is_marked) = rig.release(after(1_200, |rig| rig.start(0)));
        assert!((25_000..27_000).contains(&wait) && !is_marked, "{wait}");
    }
}

#[test]
fn a_receiver_that_drains_costs_nothing() {
    let mut rig = Rig::new(2);
    rig.drain(0);
    assert_eq!(rig.release(|_, _| ()), (6_400, false));
}

#[test]
fn a_receiver_that_is_behind_holds_time_back_without_an_outage() {
    let (wait, is_marked) = Rig::new(2).release(|rig, at| {
        rig.report(0).behind_millis = if (5_000..8_000).contains(&at) { at - 4_000 } else { 0 };
    });
    assert_eq!((wait, is_marked), (8_400, false));
}

#[test]
fn the_clock_stands_still_while_no_receiver_accepts() {
    for fault in [Rig::kill, Rig::drain] {
        let mut rig = Rig::new(1);
        fault(&mut rig, 0);
        let (wait, is_marked) = rig.release(after(400_000, |rig| rig.start(0)));
        assert!((451_000..453_000).contains(&wait) && is_marked, "{wait}");
        assert!(rig.time < LogicalTime(73_000), "the clock ran on: {:?}", rig.time);
        let due = rig.outages.due_at_the_earliest(rig.time.minus(1_000), REACH_MILLIS);
        assert!(due <= LogicalTime(10_000), "the lookback was used up: {due:?}");
    }
}

/// The process makes a report and is paused. It runs for a moment 2 s later, which is just enough to write that.
#[test]
fn a_report_that_comes_late_does_not_hide_that_its_receiver_is_paused() {
    let mut rig = Rig::new(2);
    let is_overdue = |rig: &Rig| rig.receivers.progress(rig.senders)[0].is_overdue;
    rig.kill(0);
    rig.run(2_000);
    rig.report(0).uptime_millis += 250;
    rig.run(400);
    assert!(!is_overdue(&rig));
    rig.run(800);
    assert!(is_overdue(&rig) && rig.receivers.progress(rig.senders)[0].silent_for.is_none());
    assert!(!rig.receivers.progress(rig.senders)[1].is_overdue);
}

/// The second receiver has had no request, so it has not noticed.
#[test]
fn a_full_log_is_pulled_and_then_holds_the_clock_and_every_release() {
    assert_full_log_holds_everything_for_400_seconds(401_000);
}

/// A Collector counts its patience from each request's first try, so its queue outlasts the one that is declared.
#[test]
fn a_full_log_holds_the_clock_for_a_queue_that_outlasts_the_patience() {
    assert_full_log_holds_everything_for_400_seconds(300_000);
}

fn assert_full_log_holds_everything_for_400_seconds(patience_millis: u64) {
    let mut rig = Rig::new(2);
    rig.senders.patience_millis = patience_millis;
    rig.report(0).state = ReceiverState::LogFull;
    rig.run(400_000);
    assert!(rig.time < LogicalTime(57_000), "the clock has run on to {:?}", rig.time);
    let due = LogicalTime(10_000 + REACH_MILLIS);
    assert_eq!(rig.outages.deadline(LogicalTime(10_000), REACH_MILLIS), due);
    assert!(rig.outages.last_retried(due, REACH_MILLIS) > rig.time.plus(45_000));
    assert!(rig.outages.due_at_the_earliest(rig.time, REACH_MILLIS) < LogicalTime(4_000));
}

#[test]
fn an_operator_hears_of_a_full_log_as_soon_after_an_outage_as_at_any_other_time() {
    let mut rig = Rig::new(1);
    rig.kill(0);
    rig.run(60_000);
    rig.start(0);
    rig.run(4_000);
    rig.report(1).state = ReceiverState::LogFull;
    let is_late = |rig: &Rig| rig.receivers.is_draining_late(&rig.outages, REACH_MILLIS);
    rig.run(8_000);
    assert!(!is_late(&rig));
    rig.run(10_000);
    let stops_at = rig.receivers.drained_at(&rig.outages, REACH_MILLIS).unwrap();
    assert!(is_late(&rig) && rig.time.plus(20_000) < stops_at);
}

#[test]
fn the_clock_runs_on_while_a_full_log_is_unpinned_and_traces_are_marked() {
    let mut rig = Rig::new(1);
    rig.report(0).state = ReceiverState::LogFull;
    rig.run(400);
    rig.receivers.unpin_log(rig.time, &mut rig.faults);
    rig.run(99_600);
    assert_eq!(rig.time, LogicalTime(110_000));
    assert_eq!(rig.release(|_, _| ()), (6_000, true));
}

#[test]
fn one_receivers_small_limit_neither_lowers_the_budget_nor_pins_the_log() {
    let mut rig = Rig::new(2);
    rig.report(0).room = LogRoom { budget_bytes: 7, limit_bytes: 10, is_limited_by_disk: false };
    rig.report(0).state = ReceiverState::LogFull;
    rig.change_planner();
    assert!((25_000..27_000).contains(&rig.release(|_, _| ()).0));
    assert_eq!(rig.receivers.room().map(|it| it.budget_bytes), Some(70));
}

#[test]
fn the_budget_stays_however_long_a_receiver_with_a_small_limit_runs() {
    let mut rig = Rig::new(2);
    rig.report(0).room = LogRoom { budget_bytes: 7, limit_bytes: 10, is_limited_by_disk: false };
    rig.run(120_000);
    assert_eq!(rig.receivers.room().map(|it| it.budget_bytes), Some(70));
}

#[test]
fn a_restart_of_the_receiver_with_the_largest_size_does_not_lower_the_budget() {
    let mut rig = Rig::new(2);
    rig.report(0).room =
        LogRoom { budget_bytes: 700, limit_bytes: 1_000, is_limited_by_disk: false };
    rig.run(10_000);
    rig.drain(0);
    rig.change_planner();
    rig.run(10_000);
    assert_eq!(rig.receivers.room().map(|it| it.budget_bytes), Some(700));
}

#[test]
fn a_new_planner_knows_that_the_only_receiver_is_silent_although_the_clock_stands_still() {
    let mut rig = Rig::new(1);
    rig.kill(0);
    rig.run(30_000);
    rig.change_planner();
    rig.run(400);
    assert!(rig.receivers.progress(rig.senders)[0].silent_for.is_some());
}

#[test]
fn two_receivers_that_fail_in_turn_for_ever_do_not_stop_the_output() {
    let mut rig = Rig::new(3);
    let (wait, _) = rig.release(|rig, waited| {
        for process in 0..2 {
            let is_failing = waited / 8_000 % 2 == process as u64;
            rig.report(process).state =
                if is_failing { ReceiverState::LogUnavailable } else { ReceiverState::Ready };
        }
    });
    assert!((300_000..380_000).contains(&wait), "{wait}");
}

#[test]
fn a_store_that_is_overdrawn_does_not_lower_the_budget() {
    let mut rig = Rig::new(1);
    rig.report(0).room =
        LogRoom { budget_bytes: 900, limit_bytes: 3_000, is_limited_by_disk: true };
    rig.run(100_000);
    (rig.report(0).room.limit_bytes, rig.receivers.keeps_budget) = (1_000, true);
    rig.run(600_000);
    assert_eq!(rig.receivers.room().unwrap().budget_bytes, 900);
}

#[test]
fn a_disk_that_has_less_room_lowers_the_budget_only_if_that_lasts_or_a_gap_is_accepted() {
    let budget = |rig: &Rig| rig.receivers.room().unwrap().budget_bytes;
    let shrunk = |state| {
        let mut rig = Rig::new(1);
        rig.report(0).room =
            LogRoom { budget_bytes: 900, limit_bytes: 3_000, is_limited_by_disk: true };
        rig.run(100_000);
        (rig.report(0).room.limit_bytes, rig.report(0).state) = (1_000, state);
        rig.run(55_000);
        rig.change_planner();
        rig.run(400);
        assert_eq!(budget(&rig), 900);
        rig.run(25_000);
        rig
    };
    assert_eq!(budget(&shrunk(ReceiverState::Ready)), 700);

    let mut rig = shrunk(ReceiverState::LogFull);
    rig.run(600_000);
    assert_eq!(budget(&rig), 900, "the refused requests may need all of it");
    rig.receivers.unpin_log(rig.time, &mut rig.faults);
    rig.report(0).state = ReceiverState::Ready;
    for _ in 0..20 {
        rig.run(10_000);
        assert_eq!(budget(&rig), 700);
    }
    rig.report(0).room.limit_bytes = 3_000;
    rig.run(400);
    assert_eq!(budget(&rig), 900);
}

/// The first is restarted with a larger size. The second keeps its senders, and refuses them.
#[test]
fn traces_wait_until_all_receivers_of_a_full_log_have_more_room_but_not_for_ever() {
    let mut rig = Rig::new(2);
    (rig.report(0).state, rig.report(1).state) = (ReceiverState::LogFull, ReceiverState::LogFull);
    rig.run(100_000);
    rig.drain(0);
    rig.start(0);
    rig.report(2).room.limit_bytes *= 10;
    let is_waiting = |rig: &Rig| {
        rig.outages.last_retried(LogicalTime(16_000), REACH_MILLIS) > rig.time.plus(45_000)
    };
    rig.run(200_000);
    assert!(is_waiting(&rig) && rig.receivers.drained_at(&rig.outages, REACH_MILLIS).is_none());
    rig.run(200_000);
    assert!(rig.outages.last_retried(LogicalTime(16_000), REACH_MILLIS) < rig.time);
}

#[test]
fn after_a_gap_is_accepted_traces_are_marked_until_the_senders_have_caught_up() {
    let mut rig = Rig::new(1);
    rig.report(0).state = ReceiverState::LogFull;
    rig.run(100_000);
    rig.receivers.unpin_log(rig.time, &mut rig.faults);
    rig.report(0).state = ReceiverState::Ready;
    rig.run(40_000);
    assert!(rig.release(|_, _| ()).1);
    assert!(!rig.release(|_, _| ()).1);
}

#[test]
fn a_fault_that_fills_a_disk_of_under_a_minute_pins_the_log() {
    let mut rig = Rig::new(1);
    rig.pass(15_000);
    (rig.report(0).room.is_limited_by_disk, rig.report(0).state) = (true, ReceiverState::LogFull);
    rig.change_planner();
    rig.run(2_000);
    assert!(rig.receivers.is_log_pinned(), "the log may drop what the refused requests need");
}

#[test]
fn a_receiver_that_keeps_failing_does_not_stop_the_output() {
    let mut rig = Rig::new(1);
    for _ in 0..40 {
        let (wait, _) = rig.release(|rig, _| rig.report(0).fault_millis += 250);
        assert!((22_000..33_000).contains(&wait), "{wait}");
    }
}

#[test]
fn a_new_planner_notices_a_fault_that_came_and_went_before_it_started() {
    let mut rig = Rig::new(2);
    rig.report(1).fault_millis += 8_000;
    rig.change_planner();
    let (wait, is_marked) = rig.release(|_, _| ());
    assert!(wait > 25_000 && is_marked, "{wait}");

    rig.run(60_000);
    rig.change_planner();
    assert_eq!(rig.release(|_, _| ()), (6_400, false), "the same fault counts again");
}

#[test]
fn a_new_planner_notices_for_how_long_no_receiver_ran() {
    for (down_millis, wait, is_marked) in [(1_000, 16_000, false), (60_000, 52_000, true)] {
        let mut rig = Rig::new(1);
        rig.drain(0);
        rig.pass(down_millis);
        rig.start(0);
        rig.change_planner();
        assert_eq!(rig.release(|_, _| ()), (wait, is_marked));
    }
}

#[test]
fn a_receiver_whose_report_is_gone_counts_as_lost() {
    let mut rig = Rig::new(2);
    rig.processes.pop();
    rig.change_planner();
    let (wait, is_marked) = rig.release(|_, _| ());
    assert!(wait > 25_000 && is_marked, "{wait}");
    assert_eq!(rig.receivers.saved().processes.len(), 1, "it is never forgotten");
}

#[test]
fn the_last_receiver_is_never_forgotten() {
    let mut rig = Rig::new(2);
    rig.kill(0);
    rig.run(700_000);
    let obsolete = |rig: &Rig| {
        Vec::from_iter(rig.receivers.progress(rig.senders).iter().map(|it| it.is_obsolete))
    };
    assert_eq!(obsolete(&rig), [true, false]);
    rig.kill(1);
    rig.run(700_000);
    assert_eq!(obsolete(&rig), [false, false]);
}

#[test]
fn the_wait_after_a_killed_receiver_follows_a_time_away_that_no_planner_saw() {
    let mut rig = Rig::new(1);
    rig.kill(0);
    rig.pass(60_000);
    rig.start(0);
    rig.change_planner();
    assert_eq!(rig.release(|_, _| ()), (52_000, true));
}

#[test]
fn senders_on_a_grpc_library_also_get_the_time_that_their_channels_take_to_connect() {
    let mut rig = Rig::new(1);
    rig.report(0).has_grpc_senders = true;
    rig.drain(0);
    let (wait, _) = rig.release(after(60_000, |rig| rig.start(0)));
    assert!((157_000..159_000).contains(&wait), "{wait}");
}

#[test]
fn senders_catch_up_while_no_planner_runs() {
    let mut rig = Rig::new(1);
    rig.kill(0);
    rig.pass(60_000);
    rig.start(0);
    rig.pass(20_000);
    rig.change_planner();
    let (wait, _) = rig.release(|_, _| ());
    assert!((31_000..34_000).contains(&wait), "{wait}");
}

#[test]
fn a_rolling_restart_that_no_planner_saw_costs_nothing() {
    let mut rig = Rig::new(1);
    rig.start(1);
    rig.pass(5_000);
    rig.drain(0);
    rig.change_planner();
    assert_eq!(rig.release(|_, _| ()), (6_400, false));
}

/// The only receiver is away for `millis`, as is the planner. The next runs in `boot`, and its wall clock has stood still.
fn restart_with_a_stopped_clock(millis: u64, boot: u64, stop: fn(&mut Rig, usize)) -> Rig {
    let mut rig = Rig::new(1);
    stop(&mut rig, 0);
    rig.pass(millis);
    rig.start(0);
    rig.report(1).started_at -= millis;
    rig.report(1).started.boot = boot;
    rig.change_planner();
    rig
}

#[test]
fn a_wall_clock_that_has_stood_still_shortens_no_outage() {
    for stop in [Rig::kill, Rig::drain] {
        for (millis, boot) in [(60_000, 0), (60_000, 1), (1_000, 1)] {
            let (waited, is_marked) =
                restart_with_a_stopped_clock(millis, boot, stop).release(|_, _| ());
            assert!(
                waited >= 45_000 + REACH_MILLIS && is_marked,
                "{waited} after {millis} in boot {boot}"
            );
        }
        let (waited, is_marked) = restart_with_a_stopped_clock(1_000, 0, stop).release(|_, _| ());
        assert!(waited < 30_000 && !is_marked, "{waited} after a quick restart");
    }
}

#[test]
fn a_quick_restart_before_the_first_plan_is_no_long_outage() {
    let mut rig = Rig::new(0);
    rig.start(0);
    rig.pass(500);
    rig.kill(0);
    rig.pass(1_000);
    rig.start(0);
    rig.change_planner();
    let (waited, is_marked) = rig.release(|_, _| ());
    assert!(waited < 30_000 && !is_marked, "{waited}");
}

/// The trace began in the outage, 30 s after its end by the receiver's clock. A sender's retry brings its error.
#[test]
fn a_wall_clock_that_has_stood_still_clears_no_trace() {
    for boot in [0, 1] {
        let mut rig = restart_with_a_stopped_clock(60_000, boot, Rig::kill);
        rig.run(40_000);
        let during = rig.time.minus(REACH_MILLIS)..rig.time;
        let (error_after, began_at_millis) = (during.start, Some(40_000));
        let trace = UnderWay { during, error_after, began_at_millis, do_clocks_agree: true };
        assert!(rig.outages.may_have_lost(&trace));
    }
}

#[test]
fn an_unseen_absence_beside_a_healthy_receiver_marks_traces_whatever_the_wall_clock_says() {
    let mut rig = Rig::new(2);
    rig.kill(0);
    rig.pass(60_000);
    rig.start(0);
    rig.report(2).started_at -= 60_000;
    rig.change_planner();
    assert!(rig.release(|_, _| ()).1);
}

#[test]
fn a_replacement_whose_clock_is_behind_ends_the_absence() {
    let mut rig = Rig::new(2);
    rig.run(100_000);
    rig.kill(0);
    rig.start(0);
    rig.report(2).started_at -= 60_000;
    rig.run(40_000);
    assert_eq!(rig.release(|_, _| ()), (6_400, false));
}

#[test]
fn a_receiver_that_shares_its_id_with_a_live_one_is_not_replaced_by_that() {
    let mut rig = Rig::new(1);
    rig.start(0);
    rig.run(10_000);
    rig.kill(0);
    rig.change_planner();
    rig.run(40_000);
    assert_eq!(rig.release(|_, _| ()), (24_000, true));
}

#[test]
fn a_quick_replacement_at_another_address_marks_the_traces_whose_requests_hang() {
    let mut rig = Rig::new(2);
    rig.kill(0);
    let replace: fn(&mut Rig) = |rig| {
        rig.start(0);
        rig.report(2).address = 7;
    };
    assert!(rig.release(after(1_200, replace)).1);
}

/// A receiver stays failed beyond its failover. That costs spans only if some sender still goes to it.
#[test]
fn traces_are_marked_for_as_long_as_senders_are_refused() {
    for is_in_use in [false, true] {
        let mut rig = Rig::new(2);
        rig.report(0).state = ReceiverState::LogUnavailable;
        for _ in 0..100 {
            rig.report(0).refused_requests += u64::from(is_in_use);
            rig.run(1_200);
        }
        assert_eq!(rig.release(|_, _| ()).1, is_in_use);
    }
}

#[test]
fn refusals_that_are_seconds_apart_are_one_fault() {
    for (times, is_marked) in
        [(&[0, 1_200, 2_400, 5_200, 9_200][..], true), (&[0, 1_200, 12_000], false)]
    {
        let refuse = |rig: &mut Rig, waited| {
            if times.contains(&waited) {
                rig.refuse(0);
            }
        };
        assert_eq!(Rig::new(1).release(refuse).1, is_marked);
    }
}

/// The write of its last report had hung in a cut network, and arrives when that heals.
#[test]
fn a_dead_receivers_report_that_arrives_after_its_replacements_begins_no_absence() {
    let mut rig = Rig::new(2);
    rig.kill(0);
    rig.run(4_000);
    rig.start(0);
    rig.run(6_000);
    rig.report(0).uptime_millis += 500;
    rig.run(40_000);
    assert_eq!(rig.release(|_, _| ()), (6_400, false));
}

/// No planner runs. A second process starts 48 s after the first was killed, and fails for 20 s more.
#[test]
fn a_restart_within_an_outage_lets_only_a_clock_that_has_kept_time_clear_a_mark() {
    let is_marked = |behind_millis: u64, began_millis: u64| {
        let mut rig = Rig::new(1);
        rig.kill(0);
        rig.pass(48_000);
        rig.start(0);
        rig.report(1).started_at -= behind_millis;
        rig.report(1).state = ReceiverState::LogUnavailable;
        rig.pass(18_000);
        rig.change_planner();
        rig.run(2_000);
        rig.report(1).state = ReceiverState::Ready;
        rig.run(20_000);
        rig.outages.may_have_lost(&UnderWay {
            during: rig.time..rig.time.plus(REACH_MILLIS),
            error_after: rig.time,
            began_at_millis: Some(began_millis),
            do_clocks_agree: true,
        })
    };
    assert!(!is_marked(0, 95_000), "a trace is marked that began 17 s after the fault");
    assert!(is_marked(0, 75_000) && is_marked(30_000, 75_000), "a mark is missing");
}

/// The first finds the log full while the second, which has ten times the size, restarts.
#[test]
fn a_small_receiver_holds_traces_only_while_it_goes_on_refusing_senders() {
    for (refuses_for_millis, waits_millis) in
        [(0, 10_000..40_000), (200_000, 200_000..260_000), (600_000, 300_000..360_000)]
    {
        let (mut rig, room) = (
            Rig::new(2),
            LogRoom { budget_bytes: 700, limit_bytes: 1_000, is_limited_by_disk: false },
        );
        rig.report(1).room = room;
        rig.run(60_000);
        let due = rig.time.plus(REACH_MILLIS);
        rig.kill(1);
        rig.report(0).state = ReceiverState::LogFull;
        rig.run(4_000);
        rig.start(1);
        rig.report(2).room = room;
        let (start, mut rest_millis) = (rig.wall_millis, 6_000);
        let mut tries_at = start + rest_millis;
        while rig.outages.last_retried(due, REACH_MILLIS) > rig.confirmed {
            if (tries_at..start + refuses_for_millis).contains(&rig.wall_millis) {
                rig.report(0).refused_requests += 1;
                rest_millis = (rest_millis * 3 / 2).min(44_000);
                tries_at = rig.wall_millis + rest_millis;
            }
            rig.run(CUT_MILLIS);
        }
        assert!(waits_millis.contains(&(rig.wall_millis - start)), "{}", rig.wall_millis - start);
    }
}

#[test]
fn a_new_planner_does_not_take_a_dead_receivers_last_fault_for_a_present_one() {
    let mut rig = Rig::new(2);
    rig.report(0).state = ReceiverState::LogUnavailable;
    rig.run(10_000);
    rig.kill(0);
    rig.start(0);
    rig.run(60_000);
    rig.change_planner();
    rig.run(400);
    assert!(rig.receivers.progress(rig.senders)[0].is_replaced);
    assert_eq!(rig.release(|_, _| ()), (6_400, false));
}

/// The receiver stays healthy, but another may have come and failed in the time whose plans are set aside.
#[test]
fn a_rewind_marks_the_backlog_if_a_report_may_have_been_deleted_since_the_last_plan() {
    for (lost_millis, is_marked) in [(60_000, false), (GONE_KEPT_MILLIS, true)] {
        let mut rig = Rig::new(1);
        rig.pass(lost_millis);
        rig.change_planner();
        rig.receivers.is_rewound = true;
        assert_eq!(rig.release(|_, _| {}).1, is_marked);
        assert!(!rig.release(|_, _| {}).1, "a later trace is marked");
    }
}

/// Each rest is the longest that a Collector takes, and each try goes to the other receiver.
#[test]
fn a_sender_that_is_turned_away_again_is_waited_for_again() {
    let tries = [400, 7_600, 18_800, 35_600, 60_800, 98_800, 143_600];
    for count in 1..tries.len() {
        let mut rig = Rig::new(2);
        let (wait, _) = rig.release(|rig, waited| {
            if let Some(number) = tries[..count].iter().position(|&at| at == waited) {
                rig.refuse(number % 2);
            }
        });
        let next = tries[count];
        assert!((next + 5_000..next + 20_000).contains(&wait), "{wait} after {count} refusals");
    }
}

#[test]
fn senders_that_are_turned_away_for_ever_delay_traces_by_their_patience() {
    let mut rig = Rig::new(1);
    let (wait, is_marked) = rig.release(|rig, _| rig.refuse(0));
    assert!((300_000..420_000).contains(&wait) && is_marked, "{wait}");
}

#[test]
fn a_stop_counts_as_a_kill_unless_senders_are_balanced() {
    let mut rig = Rig::new(2);
    rig.senders.is_balanced = false;
    rig.drain(0);
    rig.run(100_000);
    assert_eq!(rig.release(|_, _| ()), (24_000, true));
    rig.senders.is_balanced = true;
    rig.run(CUT_MILLIS);
    assert_eq!(rig.release(|_, _| ()), (6_400, false));
}

#[test]
fn a_declaration_applies_at_once_to_a_fault_that_is_under_way() {
    for (failover_millis, retry_millis, wait) in
        [(Some(10_000), None, 6_400), (None, Some(3_000), 9_600)]
    {
        let mut rig = Rig::new(2);
        rig.kill(0);
        rig.run(60_000);
        rig.change_planner();
        rig.senders = SenderModel { failover_millis, retry_millis, ..rig.senders };
        rig.run(CUT_MILLIS);
        assert_eq!(rig.release(|_, _| ()), (wait, false));
    }
}

#[test]
fn a_plan_with_only_outages_goes_on_waiting_for_a_lost_receiver() {
    let mut rig = Rig::new(2);
    rig.kill(0);
    let (wait, is_marked) = rig.release(after(8_000, |rig| {
        rig.faults = Faults::after(&rig.outages);
        rig.change_planner();
    }));
    assert!((26_000..27_000).contains(&wait) && is_marked, "{wait}");
    rig.run(60_000);
    assert_eq!(rig.release(|_, _| ()), (24_000, true));
}

#[test]
fn only_new_connections_to_a_receiver_that_drains_are_timed_for_the_status() {
    for (connected_ago_millis, used_seconds) in [(0, 0), (1, 11)] {
        let mut rig = Rig::new(2);
        rig.report(0).is_draining = true;
        rig.run(12_000);
        rig.report(0).accepted_requests += 1;
        rig.report(0).connected_ago_millis = connected_ago_millis;
        rig.run(CUT_MILLIS);
        rig.report(0).connected_ago_millis = 0;
        rig.run(5_000);
        assert_eq!(rig.receivers.progress(rig.senders)[0].used_for.as_secs(), used_seconds);
    }
}

#[test]
fn requests_to_a_receiver_that_is_not_ready_are_timed_for_the_status() {
    let mut rig = Rig::new(2);
    rig.report(0).state = ReceiverState::LogUnavailable;
    rig.run(12_000);
    rig.report(0).refused_requests += 1;
    rig.run(5_000);
    assert_eq!(rig.receivers.progress(rig.senders)[0].used_for.as_secs(), 11);
}

/// Each is of another request, as its size shows.
#[test]
fn single_refusals_that_never_end_hold_no_trace_for_long() {
    let (wait, is_marked) = Rig::new(2).release(|rig, waited| {
        if waited % 10_000 == 400 {
            rig.refuse(0);
            rig.report(0).refused_sizes = 1 << (waited / 10_000 % 64);
        }
    });
    assert!(wait < 30_000 && !is_marked, "{wait}");
}

/// A receiver wakes 100 s after a declared failover. Its first report has not been found yet.
fn woken_long_after_its_failover() -> Rig {
    let mut rig = Rig::new(2);
    rig.senders.failover_millis = Some(10_000);
    rig.kill(0);
    rig.run(100_000);
    rig.processes[0].1 = true;
    let report = rig.report(0);
    (report.uptime_millis, report.fault_millis) = (report.uptime_millis + 100_000, 100_000);
    report.last_fault = Delay { until_millis: report.uptime_millis, millis: 100_000 };
    rig
}

#[test]
fn a_receiver_that_wakes_long_after_its_failover_costs_nothing() {
    let mut rig = woken_long_after_its_failover();
    (rig.report(0).refused_requests, rig.report(0).refused_unready) = (3, 3);
    rig.report(0).last_stall = Delay { until_millis: 13_000, millis: 3_000 };
    assert_eq!(rig.release(|_, _| ()), (6_400, false));
}

#[test]
fn no_declaration_covers_an_overload_just_after_a_failure() {
    for cuts in 0..8 {
        let mut rig = woken_long_after_its_failover();
        rig.run(cuts * CUT_MILLIS);
        rig.refuse(0);
        let (wait, _) = rig.release(|_, _| ());
        assert!(wait >= 7_500 + REACH_MILLIS, "{wait} after {cuts} cuts");
    }
}

/// It has refused requests for 5 s while the leader changed, and has been ready all along.
#[test]
fn no_declaration_covers_an_overload_that_no_planner_saw() {
    let mut rig = Rig::new(2);
    rig.senders.retry_millis = Some(3_000);
    for _ in 0..20 {
        rig.pass(250);
        rig.refuse(0);
    }
    rig.change_planner();
    let (wait, _) = rig.release(|_, _| ());
    assert!(wait >= 11_250 + REACH_MILLIS, "{wait}");
}

/// It has turned requests away for 20 s, and senders have been catching up for 30 s since.
#[test]
fn senders_that_were_turned_away_catch_up_while_no_planner_runs() {
    let mut rig = Rig::new(2);
    for _ in 0..80 {
        rig.pass(250);
        rig.refuse(0);
    }
    rig.pass(30_000);
    rig.change_planner();
    let (wait, _) = rig.release(|_, _| ());
    assert!((15_000 + REACH_MILLIS..30_000).contains(&wait), "{wait}");
}

/// The logical clock has left the whole outage out. A sender that has failed throughout it rests for 45 s.
#[test]
fn a_refusal_after_an_outage_gets_the_backoff_of_that_outages_real_length() {
    let mut rig = Rig::new(1);
    rig.kill(0);
    rig.pass(60_000);
    rig.start(1);
    rig.change_planner();
    let (wait, _) = rig.release(after(10_000, |rig| rig.refuse(1)));
    assert!(wait >= 10_000 + 45_000 + REACH_MILLIS, "{wait}");
}

#[test]
fn a_senders_queue_is_awaited_for_a_whole_failover_after_its_receiver_is_lost() {
    for (failover_millis, changes_planner, awaited_millis) in
        [(None, false, 20_000), (None, true, 20_000), (Some(30_000), false, 67_500)]
    {
        let mut rig = Rig::new(2);
        rig.senders.failover_millis = failover_millis;
        let delivered_until = rig.confirmed;
        for millis in (CUT_MILLIS..=60_000).step_by(CUT_MILLIS as usize) {
            (rig.report(0).behind_millis, rig.report(0).queued_millis) = (millis, millis);
            rig.run(CUT_MILLIS);
        }
        rig.kill(0);
        rig.run(4_000);
        if changes_planner {
            rig.change_planner();
        }
        rig.run(awaited_millis - 4_000);
        assert!(rig.confirmed <= delivered_until.plus(CUT_MILLIS), "{failover_millis:?}");
        rig.run(5_000);
        assert!(rig.time.since(rig.confirmed) < 1_000, "a sender that has died is awaited further");
    }
}

#[test]
fn no_trace_waits_twice_for_a_failover_and_for_the_queue_that_it_has_caused() {
    let wait_with_queue = |queued_millis| {
        let mut rig = Rig::new(2);
        rig.senders.failover_millis = Some(10_000);
        rig.run(60_000);
        rig.kill(0);
        let (wait_millis, _) = rig.release(|rig, passed_millis| {
            let millis = if passed_millis >= 15_000 { queued_millis } else { 0 };
            (rig.report(1).behind_millis, rig.report(1).queued_millis) = (millis, millis);
        });
        wait_millis
    };
    assert!(wait_with_queue(15_000) <= wait_with_queue(0) + CUT_MILLIS);
    assert!(wait_with_queue(40_000) >= REACH_MILLIS + 40_000);
}

/// A Collector brings a queue of 15 s to the other receiver, which shrinks to 3 s and then stays.
#[test]
fn after_a_failover_traces_wait_only_for_what_is_left_of_its_queue() {
    let mut rig = Rig::new(2);
    rig.senders.failover_millis = Some(10_000);
    rig.kill(0);
    rig.run(15_000);
    for millis in (3_000..15_000).rev().step_by(200) {
        (rig.report(1).behind_millis, rig.report(1).queued_millis) = (millis, millis);
        rig.run(CUT_MILLIS);
    }
    let (wait_millis, _) = rig.release(|_, _| {});
    assert!((9_000..10_500).contains(&wait_millis), "{wait_millis}");
}

/// Time is confirmed for 20 s after the failure before the queue shows. It has spans from the failure's start, and hardly moves.
#[test]
fn a_trace_waits_for_a_failovers_queue_that_shows_after_its_time_was_confirmed() {
    let mut rig = Rig::new(2);
    rig.senders.failover_millis = Some(10_000);
    rig.kill(0);
    let (wait_millis, _) = rig.release(|rig, passed_millis| {
        let millis = if (20_000..50_000).contains(&passed_millis) { passed_millis } else { 0 };
        (rig.report(1).behind_millis, rig.report(1).queued_millis) = (millis, millis);
    });
    assert!((49_000..52_000).contains(&wait_millis), "{wait_millis}");
}

#[test]
fn a_receiver_takes_back_what_it_has_confirmed_when_a_sender_brings_a_queue_from_another() {
    let mut rig = Rig::new(2);
    for (process, millis) in [(0, 30_000), (1, 30_000), (0, 0)] {
        (rig.report(process).behind_millis, rig.report(process).queued_millis) = (millis, millis);
        rig.run(if (process, millis) == (0, 30_000) { 40_000 } else { 2_000 });
        assert!(rig.time.since(rig.confirmed) >= 30_000);
    }
}

/// The second receiver has no connection, so it cannot notice that it is cut off too.
#[test]
fn a_declared_failover_frees_the_log_only_once_another_receiver_is_reached() {
    let mut rig = Rig::new(2);
    rig.senders.failover_millis = Some(10_000);
    let cut_at = rig.time;
    rig.report(0).state = ReceiverState::RepliesLost;
    rig.run(120_000);
    assert!(rig.outages.stranded_since(rig.time, REACH_MILLIS) <= cut_at);
    rig.report(1).accepted_requests += 1;
    rig.run(60_000);
    assert_eq!(rig.outages.stranded_since(rig.time, REACH_MILLIS), rig.time);
}

#[test]
fn a_receiver_that_has_stood_aside_ends_a_time_without_any_as_a_new_one_does() {
    let release = |returns: fn(&mut Rig)| {
        let mut rig = Rig::new(2);
        rig.report(0).is_draining = true;
        rig.run(30_000);
        rig.release(|rig, waited| match waited {
            2_000 => rig.kill(1),
            22_000 => returns(rig),
            _ => {}
        })
    };
    let (wait, is_marked) = release(|rig| rig.report(0).is_draining = false);
    let (expected, _) = release(|rig| rig.start(2));
    assert!(is_marked && wait.abs_diff(expected) <= 1_000, "{wait} and not {expected}");
}
