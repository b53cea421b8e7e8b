//! A further fault never shortens the wait for a silent sender, removes its mark, or frees the log sooner.
//!
//! There are two exceptions. A receiver's failure explains the silences that begin during it at its own slot. And under a declaration, a
//! silence that begins with a failure counts as a lost machine while that receiver stays away. The log is kept even then.

use etg_senders::{
    Cause, Failure, Faults, Forwarder, How, Outages, SenderModel, SilentSender, UnderWay,
};
use etg_stream::{LogicalTime, StreamId};
use proptest::prelude::*;

/// The sender falls silent at this time and slot.
const SINCE: LogicalTime = LogicalTime(200_000);
const SLOT: StreamId = StreamId(0);
const REACH_MILLIS: u64 = 6_000;

#[derive(Clone, Copy, Debug)]
enum Further {
    Failure { slot: StreamId, how: How, away_millis: Option<u64> },
    Silence { lasts_millis: Option<u64> },
    Lateness(u64),
    SdkSilence(u64),
    Stall(u64),
}

fn further() -> impl Strategy<Value = Further> {
    let lasts = || proptest::option::of(500..150_000_u64);
    let how = prop_oneof![Just(How::Failed), Just(How::Stopped)];
    let failure =
        |(slot, how, away_millis)| Further::Failure { slot: StreamId(slot), how, away_millis };
    prop_oneof![
        4 => (0..2_u32, how, lasts()).prop_map(failure),
        2 => lasts().prop_map(|lasts_millis| Further::Silence { lasts_millis }),
        1 => (6_000..200_000_u64).prop_map(Further::Lateness),
        1 => (3_000..80_000_u64).prop_map(Further::SdkSilence),
        1 => (500..3_000_u64).prop_map(Further::Stall),
    ]
}

fn models() -> impl Strategy<Value = SenderModel> {
    let plain = SenderModel::default();
    proptest::sample::select(vec![
        plain,
        SenderModel { is_balanced: true, ..plain },
        SenderModel { failover_millis: Some(10_000), ..plain },
        SenderModel { retry_millis: Some(3_000), ..plain },
        SenderModel { patience_millis: 30_000, ..plain },
    ])
}

fn silent(connection: u32, since: LogicalTime, is_forwarder: bool) -> SilentSender {
    let forwarder = is_forwarder.then(Forwarder::default);
    SilentSender { connection, since, slot: Some(SLOT), forwarder, ..SilentSender::default() }
}

fn record(faults: &mut Faults, at: LogicalTime, further: Further) {
    match further {
        Further::Failure { slot, how, away_millis } => {
            let failure = Failure {
                process: 1,
                address: Some(1),
                how,
                was_never_used: false,
                slot: Some(slot),
                is_slot_taken: false,
                fails_tries_at_once: false,
                has_refused: false,
                has_grpc_senders: false,
                back: away_millis.map(|it| at.plus(it)),
                relapsed_until: None,
                unseen_millis: 0,
                cut_off: None,
                loss: None,
            };
            faults.record_failure(at..at.plus(away_millis.unwrap_or(0)), failure, 3_600_000, false);
        }
        Further::Silence { lasts_millis } => {
            faults.record_silence(silent(2, at, false));
            lasts_millis.inspect(|&it| _ = faults.record_reachable(2, at.plus(it), it));
        }
        Further::Lateness(millis) => faults.record_lateness(at..at, millis, 500),
        Further::SdkSilence(millis) => faults.record_sdk_silence(at, millis),
        Further::Stall(millis) => faults.record(at..at.plus(millis), Cause::Stall(millis)),
    }
}

/// When a trace is released that has `entered` then, whether it would be marked if it were released after one reach, and from when the
/// log is kept for it.
fn fate(outages: &Outages, entered: LogicalTime) -> (LogicalTime, bool, LogicalTime) {
    let trace = UnderWay {
        during: entered..entered.plus(REACH_MILLIS),
        error_after: entered,
        began_at_millis: None,
        do_clocks_agree: true,
    };
    let kept_from = outages.sent_at_the_earliest(entered, REACH_MILLIS);
    (outages.deadline(entered, REACH_MILLIS), outages.may_have_lost(&trace), kept_from)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4_000))]

    #[test]
    fn a_further_fault_takes_nothing_from_a_silent_sender(
        model in models(),
        is_forwarder: bool,
        lasts_millis in proptest::option::of(3_000..300_000_u64),
        further in further(),
        at in (170_000..230_000_u64).prop_map(LogicalTime),
    ) {
        let mut is_lost_machine = false;
        if let Further::Failure { slot, how: How::Failed, away_millis } = further {
            let back = at.plus(away_millis.unwrap_or(u64::MAX));
            if slot == SLOT && (at.minus(2_800)..=back).contains(&SINCE) {
                return Ok(());
            }
            is_lost_machine = model.leave_failed_receivers()
                && away_millis.is_none()
                && at.0.abs_diff(SINCE.0) <= 5_000;
        }
        let [alone, both] = [None, Some(further)].map(|further| {
            let mut faults = Faults::default();
            faults.record_silence(silent(1, SINCE, is_forwarder));
            further.inspect(|&it| record(&mut faults, at, it));
            lasts_millis.inspect(|&it| _ = faults.record_reachable(1, SINCE.plus(it), it));
            model.outages(&faults, REACH_MILLIS)
        });
        for entered in (190_000..1_000_000).step_by(3_300).map(LogicalTime) {
            let (alone, both) = (fate(&alone, entered), fate(&both, entered));
            let keeps_wait_and_mark = both.0 >= alone.0 && both.1 >= alone.1;
            prop_assert!(keeps_wait_and_mark || is_lost_machine, "at {entered:?}: {alone:?}, {both:?}");
            prop_assert!(both.2 <= alone.2, "at {entered:?} the log is freed: {alone:?}, {both:?}");
        }
    }
}

#[test]
fn the_log_is_kept_for_each_silence_by_itself() {
    for is_sdk in [true, false] {
        let mut faults = Faults::default();
        let starts = (0..20).map(|round| SINCE.plus(30_000 * round));
        for since in starts.clone() {
            if is_sdk {
                faults.record_sdk_silence(since, 6_000);
            } else {
                faults.record_silence(silent(1, since, true));
                faults.record_reachable(1, since.plus(10_000), 10_000);
            }
        }
        let outages = SenderModel::default().outages(&faults, REACH_MILLIS);
        for since in starts {
            let kept_millis = since.since(fate(&outages, since.plus(1)).2);
            assert!(kept_millis <= 60_000, "at {since:?} it reaches {kept_millis} ms back");
        }
    }
}

#[test]
fn no_trace_waits_for_a_silent_sender_beyond_the_patience() {
    let model = SenderModel { patience_millis: 30_000, ..SenderModel::default() };
    for lasts_millis in [None, Some(25_000)] {
        let mut faults = Faults::default();
        faults.record_silence(silent(1, SINCE, true));
        lasts_millis.inspect(|&it| _ = faults.record_reachable(1, SINCE.plus(it), it));
        let (released, is_marked, _) = fate(&model.outages(&faults, REACH_MILLIS), SINCE);
        assert!((30_000..=30_000 + REACH_MILLIS).contains(&released.since(SINCE)) && is_marked);
    }
}

#[test]
fn a_sender_that_is_heard_after_the_lease_does_not_end_the_wait_for_one_that_came_in_time() {
    let mut faults = Faults::default();
    for (connection, millis) in [(1, 110_000), (2, 125_000)] {
        faults.record_silence(silent(connection, SINCE, true));
        faults.record_reachable(connection, SINCE.plus(millis), millis);
    }
    let outages = SenderModel::default().outages(&faults, REACH_MILLIS);
    assert_eq!(fate(&outages, SINCE).0, SINCE.plus(110_000 + 45_000 + REACH_MILLIS));
}
