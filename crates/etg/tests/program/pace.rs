//! Work that one thread does alone must take less time than it has.
//!
//! These tests count a thread's CPU time, which other load on the machine changes little.

use std::time::Duration;

use etg_harness::{ASSEMBLER, proc};
use etg_otlp::proto::trace::v1::Span;
use etg_otlp::proto::trace::v1::span::SpanKind;

use crate::harness::{Process, Sender, World};
use crate::hold::{FLAGS, exception, failed, send, span};
use crate::query::{Query, generated};

/// A fifth of the traces fail at 2M spans/s.
const BURST_SPANS_PER_SECOND: u32 = 385_000;

/// The CPU time of its busiest thread, as last seen before it exited.
fn busiest_thread_until_exit(mut process: Process) -> Duration {
    let (pid, mut most) = (process.pid(), Duration::ZERO);
    while process.is_running() {
        most = most.max(proc::busiest_thread(pid).unwrap_or_default());
        std::thread::sleep(Duration::from_millis(5));
    }
    process.succeeds();
    most
}

#[test]
fn no_thread_of_a_reader_is_too_slow_for_the_burst() {
    const SPANS: u32 = 100_000;
    let (world, traces) = generated("otlp-proto", &format!("--spans {SPANS} --failing 1"));
    let query = Query::start(&world, "");
    query.await_traces(traces);
    let page = proc::busiest_thread(query.process.pid()).unwrap();
    let json = busiest_thread_until_exit(world.etg("cat --store store --format otlp-json"));

    let (backend, sender) = (World::new(0), Sender::new());
    backend.etg("init --request-log --store store").succeeds();
    let _receiver =
        backend.etg(&format!("receiver --store store --listen-otlp {}", sender.address));
    let export = format!("export otlp --store store --to http://{}", sender.address);
    let exporter = busiest_thread_until_exit(world.etg(&export));

    let limit = Duration::from_secs(1) * SPANS / BURST_SPANS_PER_SECOND;
    let readers = [("the page", page), ("JSON", json), ("the exporter", exporter)];
    let slow = Vec::from_iter(readers.into_iter().filter(|&(_, time)| time > limit));
    assert!(slow.is_empty(), "these readers would fall behind {limit:?} of the burst: {slow:?}");
}

/// Reading the store is the only work that cannot be shared, so that is all that `--format items` does.
#[test]
fn json_is_converted_by_other_threads_than_the_one_that_reads_the_store() {
    if std::thread::available_parallelism().map_or(1, usize::from) < 4 {
        return etg_harness::skip("it needs four cores");
    }
    let (world, _) = generated("otlp-proto", "--spans 100000 --failing 1");
    let [items, json] = ["items", "otlp-json"].map(|format| {
        busiest_thread_until_exit(world.etg(&format!("cat --store store --format {format}")))
    });
    assert!(json < 5 * items, "one thread takes {json:?} for JSON, and {items:?} to read");
}

/// Any trace that is sent next waits for this work, and the default reach leaves it 4 s of its 10 s.
#[test]
fn requests_of_tiny_failing_traces_take_an_assembler_no_longer_than_other_traces_can_wait() {
    const TRACES: u128 = 290_000;
    let (world, sender) = (World::new(0), Sender::new());
    let mut up = world.up_receiving(&sender, "--run-dir run --assembler-memory 96MB");
    up.runs_until("nodes.json", || world.path("run/nodes.json").exists());
    let assembler = world.nodes().into_iter().find(|node| node.role == ASSEMBLER).unwrap();
    let tiny = |id: u128| failed(Span { trace_id: id.to_be_bytes().into(), ..Span::default() });
    let mut traces = 0;
    for first in (0..6).map(|request| 1 + request * TRACES) {
        let spans = Vec::from_iter((first..first + TRACES).map(tiny));
        // A request that would cost too much may be refused.
        traces += if sender.send_unless_too_large(&spans) { TRACES as u64 } else { 0 };
    }
    world.await_status("every trace", |status| {
        let time = proc::busiest_thread(assembler.pid).unwrap();
        assert!(time <= Duration::from_secs(4), "other traces wait for over {time:?} of work");
        status["counts"]["traces"] == traces
    });
}

/// The same for jobs that have run side by side, and then fail together.
#[test]
fn many_long_jobs_that_fail_take_an_assembler_no_longer_than_other_traces_can_wait() {
    const JOBS: u128 = 600;
    let world = World::new(1);
    let flags = FLAGS.replace("--assemblers 2", "--assemblers 1 --assembler-memory 96MB");
    let _up = world.up_live(&flags);
    for number in 2..6_000 {
        send(
            &world,
            0,
            &Vec::from_iter((1..=JOBS).map(|job| span(job, number, 1, SpanKind::Internal))),
        );
    }
    send(&world, 0, &[exception(JOBS + 1)]);
    world.await_status("the trace after them", |status| status["counts"]["traces"] == 1);
    let busiest = || proc::busiest_thread(world.assemblers()[0].pid).unwrap();
    let before = busiest();
    send(&world, 0, &Vec::from_iter((1..=JOBS).map(exception)));
    world.await_status("every trace", |status| {
        let time = busiest() - before;
        assert!(time <= Duration::from_secs(4), "other traces wait for over {time:?} of work");
        status["counts"]["traces"] == JOBS as u64 + 1
    });
}
