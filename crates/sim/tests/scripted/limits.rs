//! The limit on exports and the policies' rate limits, through faults. All counts are those of the simulator's own reader.

use std::ops::Range;

use etg_core::Export;
use etg_sim::{Fault, Host, Role, Script, SdkSpan, stored_policies};

use crate::tables::shard_counts;

/// In spans a second.
const LIMIT: u32 = 50;
/// For so long the traffic lasts.
const SECONDS: u32 = 70;
const AWAY: Range<f64> = 12.0..52.0;
/// A shard that is taken to keep up with only so many spans a second needs others beside it.
const TINY_SHARD: u64 = 10;

type Change = fn(Script) -> Script;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Limit {
    Export,
    Rate,
    Composite,
}

#[derive(Clone, Copy)]
enum Shape {
    Whole,
    /// The span's parent never comes.
    Orphan,
}

impl Limit {
    fn set(self, script: Script) -> Script {
        let policy = match self {
            Self::Export => {
                return script.layout(|it| it.analysis.export_limit = Some(LIMIT.into()));
            }
            Self::Rate => {
                format!("type: rate_limiting, rate_limiting: {{spans_per_second: {LIMIT}}}")
            }
            Self::Composite => format!(
                "type: composite, composite: {{max_total_spans_per_second: {LIMIT}, policy_order: [all], \
                 composite_sub_policy: [{{name: all, type: always_sample}}], rate_allocation: [{{policy: all, percent: 100}}]}}"
            ),
        };
        let policies = stored_policies(&[&format!("{{name: limit, {policy}}}")]);
        script.layout(|it| it.analysis.policies = Some(policies))
    }

    /// Traffic at four fifths of the limit passes whole. At twice the limit, about the limit does.
    #[track_caller]
    fn check(self, script: fn() -> Script, shape: Shape, fault: Change) {
        let [below, above] = [80, 200].map(|it| self.exported(fault(script()), shape, it));
        println!("{self:?}: {below} and {above}");
        let allowed = LIMIT * SECONDS;
        assert_eq!(below, allowed * 4 / 5, "{self:?}");
        assert!(
            (allowed * 4 / 5..allowed * 6 / 5).contains(&above),
            "{self:?}: {above} of {allowed}"
        );
    }

    /// How many traces of one span are exported, if they come at this `percent` of the limit.
    fn exported(self, script: Script, shape: Shape, percent: u32) -> u32 {
        let per_second = LIMIT * percent / 100;
        let script = (0..SECONDS * per_second).fold(self.set(script), |script, number| {
            let time = 1.0 + f64::from(number * 2 / per_second) / 2.0;
            let span = SdkSpan::new(Role::Internal).enters(number as usize % 2, time).lasts(0.01);
            let span = if self == Self::Export { span.failed() } else { span };
            match shape {
                Shape::Whole => script.sdk_trace(&[span]),
                Shape::Orphan => script.sdk_trace(&[SdkSpan::new(Role::Server), span.child_of(0)]),
            }
        });
        let mut is_sharded = false;
        let script = script.layout(|it| is_sharded = it.pace.shard_spans_per_second == TINY_SHARD);
        let record = script.true_clocks().ends_at(120.0).check();
        assert!(!is_sharded || shard_counts(&record).iter().any(|&it| it > 1));
        record.exports.iter().filter(|it| matches!(it.export, Export::Sent(_))).count() as u32
    }
}

fn of_otlp(script: Script) -> Script {
    let script = script.format("otlp-proto".parse().unwrap());
    script.reach_seconds(5.0).lookback_seconds(300.0).hold_seconds(30.0)
}

/// Each node that `is_hit` has this `fault` while it is away.
fn away(script: Script, fault: fn(Host) -> Fault, is_hit: fn(&Host) -> bool) -> Script {
    let hosts = Vec::from_iter(script.hosts().into_iter().filter(is_hit));
    script.fault_of_each(AWAY, fault, &hosts)
}

fn is_assembler(host: &Host) -> bool {
    matches!(host, Host::Assembler(_))
}

fn is_collector(host: &Host) -> bool {
    matches!(host, Host::Collector(_))
}

fn is_receiver(host: &Host) -> bool {
    matches!(host, Host::Receiver(_))
}

#[track_caller]
fn check_both_directions(script: fn() -> Script, shape: Shape, fault: Change) {
    Limit::Export.check(script, shape, fault);
    Limit::Rate.check(script, shape, fault);
}

fn files() -> Script {
    of_otlp(Script::files(2))
}

fn topic() -> Script {
    of_otlp(Script::topic(2)).nodes(2, 4)
}

fn log() -> Script {
    Script::receivers(1).senders_back_off()
}

#[test]
fn without_a_fault() {
    check_both_directions(files, Shape::Whole, |it| it);
}

#[test]
fn after_a_pause_of_the_assemblers() {
    check_both_directions(log, Shape::Whole, |it| away(it, Fault::Pause, is_assembler));
}

#[test]
fn after_a_crash_of_the_collectors() {
    check_both_directions(topic, Shape::Whole, |it| away(it, Fault::Crash, is_collector));
}

#[test]
fn after_a_crash_of_the_receiver() {
    check_both_directions(log, Shape::Whole, |it| away(it, Fault::Crash, is_receiver));
}

#[test]
fn after_a_pause_of_the_receiver() {
    check_both_directions(log, Shape::Whole, |it| away(it, Fault::Pause, is_receiver));
}

#[test]
fn after_a_stop_of_the_whole_cluster() {
    check_both_directions(log, Shape::Whole, |it| away(it, Fault::Shutdown, |_| true));
}

/// Only wall clocks can tell for how long the machines were down.
#[test]
fn after_a_reboot_of_all_machines() {
    check_both_directions(topic, Shape::Whole, |it| {
        away(it.layout(|it| it.reboots = true), Fault::Crash, |_| true)
    });
}

#[test]
fn after_the_store_was_out_of_reach() {
    check_both_directions(files, Shape::Whole, |it| {
        let hosts = it.hosts();
        it.fault(AWAY, Fault::StoreCut(hosts))
    });
}

/// Each trace awaits its root until its hold runs out, which is long after the fault.
#[test]
fn after_a_pause_whose_traces_are_held() {
    check_both_directions(files, Shape::Orphan, |it| away(it, Fault::Pause, is_assembler));
}

#[test]
fn a_composite_policy_after_a_pause_of_the_collectors() {
    Limit::Composite.check(log, Shape::Whole, |it| away(it, Fault::Pause, is_collector));
}

/// No cut has seen the first 50 s enter, so only the spans' own times tell how long that took.
#[test]
fn in_a_backlog_from_before_the_first_start() {
    check_both_directions(topic, Shape::Whole, |it| {
        let hosts = it.hosts();
        it.fault_of_each(0.0..50.0, Fault::Crash, &hosts)
    });
}

#[test]
fn after_a_cut_between_the_senders_and_the_receiver() {
    check_both_directions(log, Shape::Whole, |it| {
        (0..2).fold(it.connected_senders(), |it, sender| it.fault(AWAY, Fault::SenderCut(sender)))
    });
}

fn sharded() -> Script {
    log().layout(|it| (it.pace.threads, it.pace.shard_spans_per_second) = (2, TINY_SHARD))
}

#[test]
fn exports_on_several_shards_after_a_crash_of_the_assemblers() {
    Limit::Export.check(sharded, Shape::Whole, |it| away(it, Fault::Crash, is_assembler));
}

#[test]
fn a_rate_limit_on_several_shards_after_a_pause_of_the_collectors() {
    Limit::Rate.check(sharded, Shape::Whole, |it| away(it, Fault::Pause, is_collector));
}

#[test]
fn a_composite_policy_on_several_shards_after_a_crash_of_the_receiver() {
    Limit::Composite.check(sharded, Shape::Whole, |it| away(it, Fault::Crash, is_receiver));
}
