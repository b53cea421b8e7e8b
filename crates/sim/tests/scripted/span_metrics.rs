//! Span metrics. Every span of the simulation has a name, and so a series, of its own.

use etg_core::SpanMetrics;
use etg_metrics::Totals;
use etg_sim::{CallKind, Fault, Host, Record, Role, Script, SdkSpan, run, seconds};

fn counting(script: Script) -> Script {
    script.layout(|it| it.analysis.span_metrics = Some(SpanMetrics::default()))
}

fn last_totals(record: &Record) -> Totals {
    Totals::decode(SpanMetrics::default(), &record.span_metrics.last().unwrap().1.0).unwrap()
}

#[test]
fn counting_is_prompt_and_delays_no_trace() {
    let record = counting(Script::receivers(2).exports(1.0..20.0, 10.0).as_if_healthy()).check();
    let last_request = *record.log.acknowledged.values().max().unwrap();
    assert!((record.span_metrics.last().unwrap().0 - last_request).as_secs() < 5);
    assert_eq!(last_totals(&record).series().count(), 570);
}

#[test]
fn nothing_is_counted_unless_it_is_asked_for() {
    let record = Script::receivers(1).exports(1.0..5.0, 10.0).check();
    assert_eq!(record.calls_of(CallKind::Synopses, 0.0..1e6).count(), 0);
}

#[test]
fn a_request_that_is_stored_twice_counts_once_although_the_leader_dies_in_between() {
    let script = Script::receivers(2)
        .exports(1.0..30.0, 10.0)
        .fault(5.0..25.0, Fault::RepliesLost(Host::Receiver(0)))
        .fault(9.5..14.0, Fault::Crash(Host::Assembler(0)))
        .fault(8.0..9.0, Fault::Crash(Host::Collector(0)));
    let log = counting(script).check().log;
    assert!(
        log.segments.values().map(|it| it.requests.len()).sum::<usize>() > log.acknowledged.len()
    );
}

#[test]
fn a_copy_that_comes_a_quarter_of_an_hour_later_counts_once() {
    let script = Script::receivers(1)
        .senders(|it| it.patience = seconds(3_600.0))
        .declares(|it| *it = Default::default())
        .sdk_trace(&[SdkSpan::new(Role::Server).enters(0, 5.5)])
        .sdk_trace(&[SdkSpan::new(Role::Server).enters(1, 10.0)])
        .sdk_trace(&[SdkSpan::new(Role::Server).enters(1, 700.0)])
        .fault(5.0..7.0, Fault::RepliesLost(Host::Receiver(0)))
        .fault(6.5..900.0, Fault::SenderCut(0))
        .fault(600.0..605.0, Fault::Crash(Host::Assembler(0)));
    let log = counting(script).check().log;
    let copies = log.segments.values().filter(|it| it.requests.contains(&(0, 0)));
    assert_eq!(Vec::from_iter(copies.map(|it| it.created.as_secs() / 60)), [0, 15]);
}

#[test]
fn the_series_that_come_first_get_the_room_whatever_fails() {
    let mut names = Vec::new();
    for crashed in [Host::Assembler(0), Host::Collector(0), Host::Collector(1)] {
        let script =
            counting(Script::topic(3).format("otlp-proto".parse().unwrap()).reach_seconds(5.0))
                .layout(|it| it.analysis.span_metrics.as_mut().unwrap().series_max = 7);
        let script = (0..12)
            .fold(script, |it, n| it.trace(&[etg_sim::span(2 - n % 3, 0.5 + 0.6 * n as f64)]));
        let totals = last_totals(&run(&script.fault(5.9..8.0, Fault::Crash(crashed)).scenario()));
        assert_eq!(Vec::from_iter(totals.series().map(|it| it.calls())), [5, 1, 1, 1, 1, 1, 1, 1]);
        names.push(String::from_iter(totals.series().flat_map(|it| it.name().chars().next())));
    }
    assert_eq!(names, ["0123456"; 3]);
}

/// Each leader dies before its first checkpoint, so the last finds a backlog of plans, and for some of these counts one whole
/// batch. With a reach in lines, quiet streams make no further plan.
#[test]
fn a_backlog_of_plans_is_saved_although_the_streams_fall_quiet() {
    for crashes in 2..10 {
        let script = counting(Script::files(1).format("otlp-proto".parse().unwrap())).nodes(1, 1);
        let spans = (0..250 * crashes - 200).map(|it| etg_sim::span(0, f64::from(it) / 100.0));
        let script = spans.fold(script.ends_at(90.0), |it, span| it.trace(&[span]));
        let crash = |it: Script, at| it.fault(at..at + 0.1, Fault::Crash(Host::Assembler(0)));
        let record = (1..=crashes).map(|it| 2.5 * f64::from(it)).fold(script, crash).check();
        let all = &record.span_metrics.last().unwrap().1;
        let saved_at = record.span_metrics.iter().find(|it| it.1 == *all).unwrap().0;
        assert!(saved_at < seconds(35.0), "after {crashes} crashes, only at {saved_at:?}");
    }
}
