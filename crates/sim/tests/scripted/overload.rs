//! Catching up after a receiver was overloaded.

use etg_assembler::AssemblerLimits;
use etg_collector::CollectorLimits;
use etg_core::Settings;
use etg_planner::Pace;
use etg_sim::Fault::SegmentsRefused;
use etg_sim::Host::Receiver;
use etg_sim::Role::{Internal, Server, Timeout};
use etg_sim::{Script, SdkSpan, seconds};
use etg_span::Format;
use etg_store::Manifest;

const BUDGET_BYTES: u64 = 64 << 20;

fn with_smallest_nodes(script: Script) -> Script {
    let settings = Settings::new(script.scenario().world.bounds, Vec::new());
    let (input, log) = (Format::OtlpProto, Some(Default::default()));
    let manifest = Manifest { input, log, ..Manifest::new(1, Vec::new(), settings) };
    script.layout(|layout| {
        layout.collectors.fill(CollectorLimits::for_store(BUDGET_BYTES, &manifest));
        layout.assemblers.fill(AssemblerLimits::for_store(BUDGET_BYTES, &manifest));
        layout.pace = Pace::within(BUDGET_BYTES);
    })
}

/// Adds 280 traces of ten spans a second. One in ten fails, and some of those by a late error or by a timeout. Each
/// sender exports every 5 s.
fn with_traffic(script: Script, length: usize) -> Script {
    (0..280 * length).fold(script, |script, number| {
        let exported = |span: SdkSpan, hop: usize, after: f64| {
            let (sender, at) = ((number + hop) % 6, number as f64 / 280.0 + after);
            let phase = 0.8 * sender as f64;
            span.enters(sender, ((at - phase) / 5.0).ceil() * 5.0 + phase)
        };
        let call = |role| SdkSpan::new(role).child_of(0);
        let mut spans = vec![exported(SdkSpan::new(Server), 0, 0.0)];
        spans.extend((0..9).map(|hop| exported(call(Internal).padded(400), hop, 0.0)));
        match (number % 10, number / 10 % 8) {
            (0, 0) => spans.push(exported(call(Internal).failed(), 0, 30.0)),
            (0, 1) => {
                spans.push(exported(call(Timeout).failed(), 0, 0.0));
                spans.push(exported(SdkSpan::new(Server).child_of(10), 0, 15.0));
            }
            (0, _) => spans[0] = spans[0].clone().failed(),
            _ => {}
        }
        script.sdk_trace(&spans)
    })
}

/// The only receiver refuses requests for 2 s, in which 24 failing traces each bring a span of 3 MiB. The wait for retries
/// is over after 25 s, and one more trace fails then. This is modelled on the scenario `overloaded` of `lab/checks/receivers`.
#[test]
fn the_backlog_of_an_overload_on_a_slow_bucket_does_not_delay_later_traces() {
    const FAILS_AT: f64 = 42.0;
    let script = Script::receivers(1).nodes(3, 3).bucket_takes(0.1).senders_back_off();
    let script = with_smallest_nodes(script);
    let script = script.sdk_trace(&[SdkSpan::new(Server).failed().enters(0, FAILS_AT)]);
    let script = (0..24).fold(with_traffic(script, 50), |script, number| {
        let bulky = SdkSpan::new(Internal).child_of(0).padded(3 << 20).enters(number % 6, 15.0);
        script.sdk_trace(&[SdkSpan::new(Server).failed().enters(number % 6, 13.0), bulky])
    });
    let record = script.fault(15.0..17.0, SegmentsRefused(vec![Receiver(0)])).true_clocks().check();
    let id = format!("{:032x}", 1);
    let place = record.output.windows(id.len()).position(|it| it == id.as_bytes()).unwrap();
    let wait = record.progress.iter().find(|it| it.1 > place).unwrap().0 - seconds(FAILS_AT);
    assert!(wait <= seconds(10.0), "a trace waited {wait:?} behind the backlog");
}
