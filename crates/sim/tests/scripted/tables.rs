//! The table of traces: its checkpoints, its takeovers, and changes in the number of its shards.

use std::collections::BTreeSet;
use std::ops::Range;

use etg_leader::Retention;
use etg_sim::Fault::*;
use etg_sim::Host::Assembler;
use etg_sim::Role::{Call, Internal, Server};
use etg_sim::{
    CallKind, Moment, Operation, Record, Script, SdkSpan, Step, TableDamage, Trap, seconds,
};

use crate::hold::{failed_root, timeout};

const END: u32 = 40;

/// Each second of `during` begins three traces, which each need something else of a table. The first has a span
/// long before its error. The second is held for its callee. The third is output soon, and then gets a late span,
/// copies of both its spans, and a further error.
fn with_traces(script: Script, during: Range<u32>) -> Script {
    let script = during.map(f64::from).fold(script, |script, at| {
        let early = SdkSpan::new(Call).child_of(0).enters(1, at);
        let callee = SdkSpan::new(Server).child_of(1).enters(1, at + 12.0);
        let late = SdkSpan::new(Internal).child_of(0).enters(1, at + 6.0).enters(0, at + 14.0);
        let retry = SdkSpan::new(Call).child_of(0).failed().enters(1, at + 25.0);
        script
            .sdk_trace(&[failed_root(at + 13.0), early])
            .sdk_trace(&[timeout(at), vec![callee]].concat())
            .sdk_trace(&[failed_root(at).enters(1, at + 10.0), late, retry])
    });
    script.true_clocks()
}

pub fn store(assemblers: usize) -> Script {
    Script::files(2)
        .nodes(2, assemblers)
        .reach_seconds(2.0)
        .hold_seconds(20.0)
        .lookback_seconds(15.0)
}

pub fn shop(assemblers: usize) -> Script {
    with_traces(store(assemblers), 1..END)
}

pub fn restart_all(script: Script, at: f64) -> Script {
    let hosts = script.hosts();
    script.fault_of_each(at..at + 0.5, Crash, &hosts)
}

/// Checks the script, in which no trace has any reason to be marked.
#[track_caller]
pub fn unmarked(script: &Script) -> Record {
    let record = script.check();
    assert_eq!(record.counts.possibly_incomplete, 0, "{:?}", record.counts);
    record
}

/// The numbers of shards that the run has had, in order.
pub fn shard_counts(record: &Record) -> Vec<u32> {
    let mut counts = Vec::from_iter(record.plans.iter().map(|it| it.shards).filter(|&it| it > 0));
    counts.dedup();
    counts
}

fn writes_table(moment: &Moment) -> bool {
    use Step::{Awaits, Learns, Starts};
    matches!(moment.step, Starts(Operation::Write, name) | Awaits(Operation::Write, name)
        | Learns(Operation::Write, name) if name.starts_with("tables/"))
}

#[test]
fn a_takeover_finds_held_and_released_traces_and_the_lookback() {
    for at in [9.0, 20.3, 33.6] {
        unmarked(&restart_all(shop(2), at));
    }
}

#[test]
fn a_takeover_asks_only_for_the_entries_since_the_checkpoint() {
    let script = with_traces(store(1).lookback_seconds(300.0), 1..100);
    let record = unmarked(&script.fault(90.0..90.5, Crash(Assembler(0))));
    let calls = record.calls_of(CallKind::Entries, 90.0..92.0).count();
    assert!(calls < 50, "{calls} calls for entries");
    let blocks: usize = record.calls_of(CallKind::Entries, 90.0..92.0).map(|it| it.blocks).sum();
    assert!(blocks < 50, "the entries of {blocks} blocks were asked for");
}

#[test]
fn a_table_without_memory_decides_the_same() {
    let script = shop(2).layout(|layout| {
        for limits in &mut layout.assemblers {
            (limits.table_bytes, limits.set_bytes, limits.sort_bytes) = (0, 600, 300);
        }
    });
    unmarked(&restart_all(script, 20.0));
}

#[test]
fn an_assembler_is_killed_at_each_step_of_saving_a_checkpoint() {
    let fault_at = |moment: &Moment| writes_table(moment).then_some(Crash(moment.host));
    let script = with_traces(store(1), 1..8);
    for skip in (0..90).step_by(2) {
        let trap = Trap { fault_at, skip, lasts: Some(seconds(0.1)) };
        assert!(unmarked(&script.clone().trap(trap)).trap_has_sprung);
    }
}

/// It goes on to create a checkpoint whose number has been used and deleted, or to delete what it had listed.
#[test]
fn an_assembler_sleeps_through_many_checkpoints_of_its_shard() {
    let fault_at = |moment: &Moment| {
        (writes_table(moment) && moment.host == Assembler(1)).then_some(Pause(moment.host))
    };
    for skip in (0..45).step_by(2) {
        let trap = Trap { fault_at, skip, lasts: Some(seconds(20.0)) };
        let script = with_traces(store(2), 1..20).trap(trap);
        assert!(unmarked(&script.fault(38.0.., Crash(Assembler(0)))).trap_has_sprung);
    }
}

/// The second assembler is held up just as it creates a checkpoint, and finds that its stand-in has used the number.
#[test]
fn two_assemblers_that_work_on_one_shard_make_one_chain_of_checkpoints() {
    let fault_at = |moment: &Moment| {
        let is_checkpoint = matches!(moment.step, Step::Starts(Operation::Write, it) if it.ends_with(".checkpoint"));
        (is_checkpoint && moment.host == Assembler(1)).then_some(Pause(moment.host))
    };
    let records = (0..6).map(|skip| {
        let trap = Trap { fault_at, skip, lasts: Some(seconds(3.0)) };
        unmarked(&restart_all(with_traces(store(2), 1..25).trap(trap), 30.0))
    });
    let lost_races = Vec::from_iter(records.flat_map(|record| record.lost_races));
    assert!(lost_races.iter().any(|name| name.ends_with(".checkpoint")));
}

#[test]
fn two_assemblers_that_cannot_hear_each_other_leave_tables_that_can_be_taken_over() {
    let cut = shop(2).fault(5.0..45.0, Cut(vec![Assembler(0)], vec![Assembler(1)]));
    let cut = cut.fault(5.0..45.0, StoreSlow(vec![Assembler(0), Assembler(1)], seconds(0.1)));
    let unheard = CutOneWay(vec![Assembler(1)], vec![Assembler(0)]);
    let flapping = shop(2).flapping(5.0..45.0, 5.0, &unheard);
    let flapping = flapping.fault(5.0..45.0, StoreSlow(vec![Assembler(1)], seconds(1.0)));
    for script in [cut, flapping] {
        unmarked(&restart_all(script, 45.0));
    }
}

#[test]
fn a_running_table_survives_any_damage_to_what_it_has_saved() {
    for damage in TableDamage::ALL {
        let record = unmarked(&shop(2).fault(15.0..27.0, Tables(damage)));
        assert!(record.tables_damaged > 0);
    }
}

#[test]
fn a_takeover_survives_any_damage_to_the_saved_table() {
    for damage in TableDamage::ALL {
        let at = if damage == TableDamage::RolledBack { 12.0 } else { 25.0 };
        unmarked(&restart_all(shop(2).fault(at..25.1, Tables(damage)), 24.9));
    }
}

/// A table that kept the damaged files in its checkpoints would leave every later takeover to read all again.
#[test]
fn the_saved_table_is_whole_again_soon_after_a_takeover_has_met_its_damage() {
    for damage in TableDamage::ALL {
        let script = with_traces(store(1).lookback_seconds(300.0), 1..70);
        let script = restart_all(script.fault(20.0..32.0, Tables(damage)), 32.0);
        let record = unmarked(&script.fault(65.0..65.5, Crash(Assembler(0))));
        let calls = record.calls_of(CallKind::Entries, 65.0..67.0).count();
        assert!(calls < 50, "{calls} calls for entries after {damage:?}");
    }
}

#[test]
fn the_saved_table_is_whole_again_soon_after_any_damage() {
    for damage in TableDamage::ALL {
        let script = with_traces(store(1).lookback_seconds(300.0), 1..70);
        let script = script.fault(20.0..32.0, Tables(damage));
        let record = unmarked(&script.fault(65.0..65.5, Crash(Assembler(0))));
        let calls = record.calls_of(CallKind::Entries, 65.0..67.0).count();
        assert!(calls < 50, "{calls} calls for entries after {damage:?}");
    }
}

#[test]
fn held_and_released_traces_pass_to_more_and_to_fewer_shards() {
    let script = shop(5).fault(..10.0, Assemblers(2)).fault(20.0..32.0, Assemblers(3));
    let record = unmarked(&script.fault(44.0.., Assemblers(1)));
    assert_eq!(shard_counts(&record), [2, 5, 3, 5, 1]);
    let folders = record.saved_tables.iter().filter_map(|name| name.split('/').nth(1));
    assert_eq!(BTreeSet::from_iter(folders).len(), 1, "{:?}", record.saved_tables);
}

/// The new shards cannot save until the fault is over, so each takeover must go by the old shards' files.
#[test]
fn a_takeover_comes_before_the_new_shards_have_a_checkpoint() {
    let fault_at = |moment: &Moment| {
        let is_new = matches!(moment.step, Step::Starts(_, it) | Step::Learns(_, it) if !it.contains("/0000000000-"));
        (writes_table(moment) && is_new).then_some(Crash(moment.host))
    };
    for (before, skip) in [2, 4].into_iter().cycle().zip((0..60).step_by(3)) {
        let script = with_traces(store(4), 1..20).fault(..18.0, Assemblers(before));
        let script = script.fault(18.0.., Assemblers(3));
        let record = unmarked(&script.trap(Trap { fault_at, skip, lasts: Some(seconds(0.3)) }));
        assert!(record.trap_has_sprung && shard_counts(&record) == [before as u32, 3]);
    }
}

/// With retention, the files of the shards before are all that is left of the released traces.
#[test]
fn the_number_of_assemblers_changes_again_before_the_new_shards_are_saved() {
    let retention = Retention {
        age: Some(seconds(0.001)),
        bytes: None,
        interval: seconds(0.05),
        ..Default::default()
    };
    let script = with_traces(store(4).lookback_seconds(30.0), 1..20);
    let script = script.layout(|layout| layout.retention = retention);
    let slow = StoreSlow((0..4).map(Assembler).collect(), seconds(0.15));
    for lasts in [1.5, 2.5, 3.5, 4.5, 5.5] {
        let script = script.clone().fault(18.0..18.0 + lasts, Assemblers(3));
        unmarked(&script.fault(18.0 + lasts.., Assemblers(2)).fault(18.0..30.0, slow.clone()));
    }
}

#[test]
fn new_shards_do_without_the_damaged_files_of_the_old() {
    for damage in TableDamage::ALL {
        for (resharded, until) in [(20.0, 20.1), (20.45, 20.5)] {
            let at = if damage == TableDamage::RolledBack { 8.0 } else { resharded };
            let script = shop(3).fault(resharded.., Assemblers(2)).fault(at..until, Tables(damage));
            assert_eq!(shard_counts(&unmarked(&script)), [3, 2]);
        }
    }
}

#[test]
fn retention_keeps_the_parts_whose_records_are_not_saved() {
    let retention = Retention {
        age: Some(seconds(0.001)),
        bytes: None,
        interval: seconds(0.05),
        ..Default::default()
    };
    let script = with_traces(store(2).lookback_seconds(30.0), 1..20);
    for at in [13.0, 14.5, 16.0] {
        let script = script.clone().layout(|layout| layout.retention = retention);
        assert!(unmarked(&restart_all(script, at)).deletions.objects > 0);
    }
}

/// Retention passes the first trace at 20 s, and the planner goes on counting its record for a while. The trace fails again
/// then, just after the saved tables are lost.
#[test]
fn retention_keeps_the_records_that_still_count() {
    let retention = Retention {
        age: Some(seconds(3.0)),
        bytes: None,
        interval: seconds(20.0),
        ..Default::default()
    };
    let again = SdkSpan::new(Internal).child_of(0).failed().enters(1, 24.0);
    let script = store(1).lookback_seconds(4.0).sdk_trace(&[failed_root(2.0), again]).true_clocks();
    let script = (1..30).fold(script, |it, at| it.sdk_trace(&[failed_root(at.into())]));
    let script = script.layout(|layout| layout.retention = retention);
    let record = restart_all(script.fault(22.0..22.2, Tables(TableDamage::AllLost)), 22.0).check();
    assert!(record.deletions.objects > 0);
    assert_eq!(record.counts.late_spans, 1, "the trace was forgotten");
}

/// Over 400 checkpoints are saved for this shard.
#[test]
fn saved_files_are_merged_and_deleted() {
    let script = Script::files(1).nodes(1, 1).reach_seconds(1.0).lookback_seconds(15.0);
    let script = script.layout(|layout| layout.pace.cut_interval = seconds(1.0));
    let saved = script.trickle(0.5..1_800.0).check().saved_tables;
    assert!(saved.len() < 60, "{} objects: {saved:?}", saved.len());
}

/// One failing trace, and then `traces` after a long silence. Cuts are rare, so that the run is short.
fn after_silence(first: SdkSpan, traces: &[Vec<SdkSpan>]) -> Script {
    let script = store(1).nodes(1, 1).layout(|layout| layout.pace.cut_interval = seconds(1.0));
    traces.iter().fold(script.sdk_trace(&[first]), |it, trace| it.sdk_trace(trace)).true_clocks()
}

#[test]
fn hours_of_silence_make_no_plans_and_lose_no_record() {
    const LATER: f64 = 3.0 * 3_600.0;
    let script = after_silence(failed_root(1.0).enters(1, LATER), &[timeout(LATER + 1.0)]);
    let record = restart_all(script, LATER - 100.0).check();
    assert!(record.counts.traces == 2 && record.late.is_empty(), "{:?}", record.counts);
    assert!(record.plans.len() < 100, "{} plans", record.plans.len());
}

/// The first trace's copy comes just within a day. The second trace is forgotten in the end.
#[test]
fn a_trace_is_remembered_for_a_day_and_no_longer() {
    const DAY: f64 = 24.0 * 3_600.0;
    let now_and_then = (1..27).map(|hour| vec![failed_root(3_600.0 * f64::from(hour))]);
    let traces = [vec![failed_root(1.0).enters(1, DAY + 7_000.0)]].into_iter().chain(now_and_then);
    let script = after_silence(failed_root(1.0).enters(1, DAY - 10.0), &Vec::from_iter(traces));
    let record = script.check();
    assert_eq!((record.counts.traces, record.counts.late_records), (29, 0));
}

/// The store makes each takeover last over a second.
#[test]
fn a_stand_in_holds_on_to_a_shard_that_was_dear_to_take() {
    let script = shop(2).bucket_takes(0.15).flapping(10.0..40.0, 2.0, &Crash(Assembler(1)));
    let record = unmarked(&script);
    let calls = record.calls_of(CallKind::Assemble, 13.0..19.0).filter(|it| it.to == Assembler(1));
    assert_eq!(calls.count(), 0);
}

/// New settings make a window look at a held trace, which adds no record. Its assembler dies before the next checkpoint.
/// A log need not be able to make such a part again, so its damage must stop no takeover.
#[test]
fn a_takeover_needs_no_part_that_had_nothing_to_save() {
    let fault_at = |moment: &Moment| {
        let is_saving = matches!(moment.step, Step::Starts(Operation::Write, it) if it.ends_with(".checkpoint"));
        is_saving.then_some(Crash(moment.host))
    };
    let callee = SdkSpan::new(Server).child_of(1).enters(1, 50.0);
    let script = store(1).hold_seconds(60.0).sdk_trace(&[timeout(1.0), vec![callee]].concat());
    let script = script.reconfigured_at(30.0, 2.0, 20.0, 60.0).fault(40.0..40.0, PartLost(0));
    for skip in 0..4 {
        let trap = Trap { fault_at, skip, lasts: Some(seconds(0.5)) };
        let record = script.clone().trap(trap).fault(40.5..41.0, Crash(Assembler(0))).check();
        assert_eq!((record.parts_given_up, record.counts.possibly_incomplete), (0, 0));
    }
}

/// Each change of the settings makes a part. They follow each other so quickly that the last two get no checkpoint.
#[test]
fn nor_does_it_need_such_a_part_that_is_newer_than_the_checkpoint() {
    let callee = SdkSpan::new(Server).child_of(1).enters(1, 50.0);
    let script = Script::files(2).nodes(2, 1).reach_seconds(2.0).lookback_seconds(30.0);
    let script = script.hold_seconds(60.0).sdk_trace(&[timeout(1.0), vec![callee]].concat());
    let changes = [(30.0, 20.0), (31.2, 21.0), (32.4, 22.0), (33.6, 23.0)];
    let script = changes
        .into_iter()
        .fold(script, |it, (at, lookback)| it.reconfigured_at(at, 2.0, lookback, 60.0));
    let script = script.fault(40.0..40.0, PartLost(0)).fault(40.5..41.0, Crash(Assembler(0)));
    let record = script.check();
    assert_eq!((record.parts_given_up, record.counts.possibly_incomplete), (0, 0));
}
