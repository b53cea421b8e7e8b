//! `--tenant-header`, while the backend fails for some tenants.

use super::otlp::export;
use super::receiver::{Answer, Receiver};
use super::routing::{ERROR, accepting, await_stored, by_tenant, send, spans, trace_id};
use super::*;

const BY_TENANT: &str = "--tenant-header x-tenant";

/// The trace has an early piece of `web`, and is released as one of `billing`. One batch has both, and both are refused.
#[test]
fn a_trace_that_is_set_aside_for_two_tenants_goes_to_each_with_its_own_spans() {
    let (world, flags) = (World::new(1), format!("--early {BY_TENANT} --timeout 1s"));
    let mut up = world.up_live("--input otlp-json --collectors 1 --reach-time 300ms --hold 1h");
    let receiver = accepting();
    let mut exporter = export(&world, &receiver, "http", &flags);
    send(&world, &[spans(["other", "web"], 8..9, 1..2, ERROR)]);
    exporter.runs_until("a trace", || !receiver.taken().is_empty());
    drop(exporter);
    let mut child = spans(["web", "web"], 1..2, 2..3, ERROR);
    child["scopeSpans"][0]["spans"][0]["parentSpanId"] = format!("{:016x}", 1).into();
    send(&world, &[child]);
    world.await_status("a held trace", |it| it["counts"]["arriving"] == 1);
    send(&world, &[spans(["billing", "web"], 1..2, 1..2, ERROR)]);
    await_stored(&world, &mut up, "", 2);
    send(&world, &[spans(["other", "web"], 9..10, 1..2, ERROR)]);
    world.end_streams();
    up.succeeds();

    let picky = Receiver::start(|_, spans| match spans.contains_key(&trace_id(1)) {
        true => Answer::Unavailable,
        false => Answer::Accept,
    });
    export(&world, &picky, "http", &flags).fails();
    let mended = accepting();
    export(&world, &mended, "http", &flags).succeeds();
    let expected = [("billing".into(), vec![(1, 2)]), ("web".into(), vec![(1, 1)])];
    assert_eq!(by_tenant(&mended), expected.into());
}
