//! The early pieces of held traces, which exporters with `--early` send.

use etg_sim::Fault::Crash;
use etg_sim::Host::Assembler;
use etg_sim::Role::{Internal, Server};
use etg_sim::{Record, Script, SdkSpan, stored_policies};
use etg_store::Section;

use crate::hold::{failed_root, timeout};

/// The default reach, hold and lookback.
fn plain() -> Script {
    let script = Script::files(2).format("otlp-proto".parse().unwrap());
    script.reach_seconds(6.0).lookback_seconds(300.0).hold_seconds(60.0)
}

fn early() -> Script {
    plain().layout(|it| it.exports_early_from = Some(0))
}

fn step(at: f64) -> SdkSpan {
    SdkSpan::new(Internal).child_of(0).enters(1, at)
}

/// How many spans an exporter sends of each piece, trace and late record.
fn sent(record: &Record) -> Vec<usize> {
    let offers = record.offers.iter().flatten();
    let offers = offers.filter(|it| it.section != Section::Arriving || it.notes.is_early_piece);
    offers
        .map(|it| it.spans.iter().filter(|it| !it.was_in_a_piece && !it.was_sampled).count())
        .collect()
}

/// The callee comes 40 s late, and a copy of the call with it.
#[test]
fn each_span_of_a_held_trace_is_sent_once_also_through_a_takeover() {
    let mut spans = timeout(1.0);
    spans[1] = spans[1].clone().enters(1, 40.0);
    spans.extend([step(15.0), SdkSpan::new(Server).child_of(1).enters(1, 40.0)]);
    let script = early().sdk_trace(&spans).true_clocks();
    for crash in [None, Some(12.0), Some(30.0)] {
        let script = match crash {
            None => script.clone().waits_at_most(8.0),
            Some(at) => script.clone().fault(at.., Crash(Assembler(0))),
        };
        assert_eq!(sent(&script.check()), [2, 1, 1], "{crash:?}");
    }
}

#[test]
fn a_marked_trace_has_one_span_sent_again_only_if_none_is_left() {
    let record = early().sdk_trace(&timeout(1.0)).true_clocks().waits_at_most(8.0).check();
    assert_eq!((sent(&record), record.counts.possibly_incomplete), (vec![2, 1], 1));
}

#[test]
fn a_trace_that_keeps_growing_is_sent_in_pieces() {
    for (gap, padding_bytes) in [(0.5, 0), (5.5, 0), (3.0, 600_000)] {
        let steps = (1..).map(|it| 1.0 + gap * f64::from(it)).take_while(|&at| at < 70.0);
        let steps = steps.map(|at| step(at).padded(padding_bytes));
        let spans = Vec::from_iter([failed_root(1.0)].into_iter().chain(steps));
        let sent = sent(&early().sdk_trace(&spans).true_clocks().waits_at_most(8.0).check());
        assert!((5..=8).contains(&sent.len()), "{gap}: {sent:?}");
    }
}

#[test]
fn a_trace_that_is_held_already_gets_a_piece_once_an_exporter_asks() {
    let script = plain().layout(|it| it.exports_early_from = Some(1));
    let spans = [timeout(1.0), vec![SdkSpan::new(Server).child_of(1).enters(1, 40.0)]].concat();
    let record = script.reconfigured_at(20.0, 6.0, 300.0, 60.0).sdk_trace(&spans).true_clocks();
    assert_eq!(sent(&record.check()), [2, 1]);
}

/// It is output as a sampled trace, and then fails with an open end in another tenant.
#[test]
fn a_piece_leaves_out_what_a_sampled_trace_has_had() {
    let policies = stored_policies(&["{name: all, type: always_sample}"]);
    let mut spans = timeout(30.0);
    spans[0] = SdkSpan::new(Server).enters(0, 1.0);
    spans.push(SdkSpan::new(Server).child_of(1).enters(1, 50.0));
    let script = early().layout(|it| it.analysis.policies = Some(policies));
    assert_eq!(sent(&script.sdk_trace(&spans).true_clocks().check()), [1, 1, 1]);
}

/// Its root fails too, in another tenant, and comes last.
#[test]
fn a_trace_says_that_its_pieces_had_another_tenant() {
    let root = failed_root(30.0).lasts(29.5).of_team(1);
    let spans = [root, step(2.0).failed().lasts(0.1).of_team(2)];
    let record = early().sdk_trace(&spans).true_clocks().check();
    let notes = record.offers.iter().flatten().map(|it| &it.notes);
    let sent = notes.filter(|it| it.is_early_piece || it.first_piece_in.is_some());
    let tenants = Vec::from_iter(sent.map(|it| (it.tenant.name(), it.has_changed_tenant)));
    assert_eq!(tenants, [("team-2", false), ("team-1", true)]);
}
