//! Traces that cross two stores, with and without the recipe in `docs/forwarding.md`.

use etg_otlp::proto::trace::v1::Span;
use etg_otlp::proto::trace::v1::span::SpanKind;

use super::receiver::{Answer, Receiver};
use super::*;
use crate::harness::Sender;
use crate::hold::{failed, span, timeout};

const FLAGS: &str = "--reach-time 1s --hold 1h";

/// A request of `service` with these `spans`, in protobuf.
fn request(service: &str, spans: Vec<Span>) -> Vec<u8> {
    use etg_otlp::proto::common::v1::{AnyValue, KeyValue, any_value};
    use etg_otlp::proto::resource::v1::Resource;
    use etg_otlp::proto::trace::v1::{ResourceSpans, ScopeSpans};

    let value = Some(AnyValue { value: Some(any_value::Value::StringValue(service.into())) });
    let attributes = vec![KeyValue { key: "service.name".into(), value, ..KeyValue::default() }];
    let resource_spans = vec![ResourceSpans {
        resource: Some(Resource { attributes, ..Resource::default() }),
        scope_spans: vec![ScopeSpans { spans, ..ScopeSpans::default() }],
        ..ResourceSpans::default()
    }];
    prost::Message::encode_to_vec(&etg_otlp::ExportTraceServiceRequest { resource_spans })
}

/// `shop` runs in the east, and calls `stock` in the west. Trace 1 fails only in the east, 2 only in the west, and 3 in both.
#[test]
fn two_stores_that_export_their_errors_to_each_other_both_get_whole_traces() {
    let regions = ["stock.west", "stock"].map(|silent_peer| {
        let (world, sender) = (World::new(0), Sender::new());
        let backend = Receiver::start(|_, _| Answer::Accept);
        let to = format!("--forward-to http://127.0.0.1:{}", backend.port);
        let up = world.up_receiving(&sender, &format!("{FLAGS} --silent-peer {silent_peer} {to}"));
        (world, sender, backend, up)
    });
    let [(east, in_east, east_backend, mut east_up), (west, in_west, west_backend, _west_up)] =
        regions;
    for (trace, fails_in_east, fails_in_west) in
        [(1, true, false), (2, false, true), (3, true, true)]
    {
        let [root, call] = timeout(trace, "stock.west");
        let call = if fails_in_east { call } else { Span { status: None, ..call } };
        let callee = span(trace, 3, 2, SpanKind::Server);
        let callee = if fails_in_west { failed(callee) } else { callee };
        in_east.send_encoded(&request("shop", vec![root, call]));
        in_west.send_encoded(&request("stock", vec![callee]));
    }
    let sizes = |backend: &Receiver| Vec::from_iter(backend.taken().values().map(Vec::len));
    east_up.runs_until("each region's own halves", || {
        sizes(&east_backend) == [2, 2] && sizes(&west_backend) == [1, 1]
    });

    let exchange = |from: &World, to: &Sender| {
        let to = format!("--to http://{} --protocol http", to.address);
        from.etg(&format!("export otlp --store store {to} --class error"))
    };
    let _exporters = [exchange(&east, &in_west), exchange(&west, &in_east)];
    let are_whole = || [&east_backend, &west_backend].map(sizes) == [[3, 3, 3], [3, 3, 3]];
    east_up.runs_until("whole traces in both backends", are_whole);

    // A further trace goes there and back behind all that the stores have echoed.
    in_west.send_encoded(&request("stock", vec![failed(span(4, 3, 2, SpanKind::Server))]));
    in_east.send_encoded(&request("shop", vec![span(4, 2, 0, SpanKind::Internal)]));
    east_up.runs_until("no span twice", || {
        [&east_backend, &west_backend].map(sizes) == [[3, 3, 3, 2], [3, 3, 3, 2]]
    });
}

/// The trace lacks its caller's span, so both stores mark it.
#[test]
fn a_marked_trace_that_goes_to_another_region_and_back_has_each_span_once() {
    let [(east, in_east, mut up), (west, in_west, _up)] = [(); 2].map(|()| {
        let (world, sender) = (World::new(0), Sender::new());
        let up = world.up_receiving(&sender, "--reach-time 500ms --hold 2s");
        (world, sender, up)
    });
    let exchange = |from: &World, to: &Sender| {
        from.etg(&format!("export otlp --store store --to http://{} --protocol http", to.address))
    };
    let backend = Receiver::start(|_, _| Answer::Accept);
    let _exporters = [
        exchange(&east, &in_west),
        exchange(&west, &in_east),
        otlp::export(&east, &backend, "grpc", ""),
    ];
    let sizes = || Vec::from_iter(backend.taken().values().map(Vec::len));
    in_east.send_encoded(&request("shop", vec![failed(span(1, 2, 1, SpanKind::Internal))]));
    up.runs_until("the trace in the west", || {
        west.path("store/manifest").exists() && !crate::hold::cat(&west, "").0.is_empty()
    });
    // A further trace follows the echo.
    in_west.send_encoded(&request("stock", vec![failed(span(2, 1, 0, SpanKind::Server))]));
    up.runs_until("the further trace", || sizes().len() == 2);
    assert!(sizes()[0] == 1, "the marked span has come back as a new one");
}
