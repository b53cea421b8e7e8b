//! The lookback must cost neither a span nor a request.

use etg_otlp::proto::trace::v1::Span;
use etg_otlp::proto::trace::v1::span::SpanKind;

use super::{Shop, ending_now};
use crate::harness::World;
use crate::hold::{exception, span};

/// It ended together with its parent, and then sat in its sender's queue.
#[test]
fn a_healthy_span_that_is_delivered_after_the_lookback_is_a_late_record() {
    let world = World::new(0);
    let mut shop = Shop::start(&world, "--lookback 2s");
    let child = ending_now(Span { name: "delayed".into(), ..span(1, 2, 1, SpanKind::Internal) });
    shop.send(&[ending_now(exception(1))]);
    (0..8).for_each(|_| shop.await_marker());
    shop.send(&[child]);
    (0..2).for_each(|_| shop.await_marker());
    let late = shop.world.etg("cat --store store --format otlp-json --late").succeeds().stdout();
    assert!(String::from_utf8_lossy(&late).contains("delayed"), "the span is in no output");
}

/// Twice the log's size comes within the default lookback. The cluster is never behind, as each
/// twelfth of the log is sent only when the one before has been worked off.
#[test]
fn a_log_that_is_too_small_for_the_lookback_refuses_nothing() {
    let world = World::new(0);
    let mut shop = Shop::start(&world, "--log-size 6MB");
    let healthy = |_| {
        let name = String::from_iter(std::iter::repeat_with(fastrand::alphanumeric).take(1_000));
        ending_now(Span { name, ..span(fastrand::u128(1..), 1, 0, SpanKind::Server) })
    };
    for _ in 0..24 {
        shop.send(&Vec::from_iter((0..470).map(healthy)));
        shop.await_marker();
    }
    world.await_status("the warning", |status| {
        status["warnings"].to_string().contains("the lookback is shortened")
    });
    world.await_warning("a fault of a minute could stop the intake");
    let refusal = world.etg(r#"keep --store store --where name=="a" --since 4m"#).fails();
    assert!(refusal.contains("as the lookback is shortened"), "{refusal}");
}
