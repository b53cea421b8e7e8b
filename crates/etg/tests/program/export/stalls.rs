//! Exporters whose requests get no answer.

use std::io::{Read, Write};
use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use etg_harness::{Fate, Signal};

use super::failing::{assert_has_all, export_one_more, picky_backend, set_one_aside};
use super::otlp::{PROTOCOLS, export};
use super::receiver::{Answer, Receiver, THROTTLE};
use super::shares::{IN_TIME, Producer};
use super::*;

#[test]
fn new_traces_go_on_while_a_request_hangs() {
    for protocol in PROTOCOLS {
        let (world, (receiver, _)) = (World::new(1), picky_backend(Answer::Silence));
        let _up = world.up_live(IN_TIME);
        let mut exporter = export(&world, &receiver, protocol, "--timeout 1h");
        export_one_more(&world, &receiver, "1");
        append_trace(&world, "bad", 1, 100);
        exporter.runs_until("the request that hangs", || {
            receiver.calls().iter().any(|it| it.answer == Answer::Silence)
        });
        (2..6).for_each(|id| export_one_more(&world, &receiver, &id.to_string()));
    }
}

#[test]
fn so_do_more_than_fit_the_memory() {
    let (world, (receiver, _)) = (World::new(1), picky_backend(Answer::Silence));
    let _up = world.up_live(IN_TIME);
    let mut exporter = export(&world, &receiver, "grpc", "--timeout 1h --memory 64MiB");
    export_one_more(&world, &receiver, "1");
    append_trace(&world, "bad", 1, 100);
    exporter.runs_until("the request that hangs", || {
        receiver.calls().iter().any(|it| it.answer == Answer::Silence)
    });
    (0x100..0x200).for_each(|id| append_trace(&world, &format!("{id:x}"), 4, 10_000));
    exporter.runs_until("10 MB of traces", || receiver.spans_taken() == 2 + 4 * 0x100);
}

#[test]
fn new_traces_go_on_while_a_checkpoint_cannot_be_saved() {
    let (mut world, receiver) = (World::new(1), Receiver::start(|_, _| Answer::Accept));
    let [is_refusing, has_refused] = [(); 2].map(|()| Arc::new(AtomicBool::new(false)));
    let (refuses, refused) = (is_refusing.clone(), has_refused.clone());
    let _bucket = crate::bucket::serve(&mut world, move |method, path| {
        let is_save = method == "PUT" && path.contains("/exports/") && refuses.load(SeqCst);
        refused.fetch_or(is_save, SeqCst);
        if is_save { Fate::Refuse(500) } else { Fate::Pass }
    });
    let _up = world.up_live(IN_TIME);
    let mut exporter = export(&world, &receiver, PROTOCOLS[0], "");
    export_one_more(&world, &receiver, "1");
    is_refusing.store(true, SeqCst);
    export_one_more(&world, &receiver, "2");
    exporter.runs_until("a save that fails", || has_refused.load(SeqCst));
    export_one_more(&world, &receiver, "3");
}

#[test]
fn a_pause_is_kept_while_an_earlier_request_hangs() {
    for protocol in PROTOCOLS {
        let receiver = Receiver::start(|call, _| match call {
            4 => Answer::Silence,
            5 => Answer::Throttle,
            _ => Answer::Accept,
        });
        let world = World::new(1);
        let _up = world.up_live(IN_TIME);
        let mut exporter = export(&world, &receiver, protocol, "--timeout 1h");
        for calls in 1..=7 {
            append_trace(&world, &calls.to_string(), 1, 100);
            exporter.runs_until("the next request", || receiver.calls().len() >= calls);
        }
        let calls = receiver.calls();
        assert!(calls[6].at - calls[5].at >= THROTTLE);
    }
}

#[test]
fn what_is_set_aside_is_sent_beside_an_object_whose_request_hangs() {
    let is_mended = std::sync::Arc::new(std::sync::atomic::AtomicBool::new(false));
    let (flag, has_hung) = (is_mended.clone(), std::sync::atomic::AtomicBool::new(false));
    let receiver =
        Receiver::start(move |_, spans| match spans.keys().any(|id| id.contains("bad")) {
            true if !flag.load(SeqCst) => Answer::Fail,
            true if !has_hung.swap(true, SeqCst) => Answer::Silence,
            _ => Answer::Accept,
        });
    let world = World::new(1);
    let _up = world.up_live(IN_TIME);
    let mut exporter = export(&world, &receiver, "http", "--timeout 1h");
    for number in 1..=3 {
        set_one_aside(&world, &receiver, &format!("bad{number}"), &number.to_string());
    }
    is_mended.store(true, SeqCst);
    exporter.runs_until("all but the trace that hangs", || receiver.taken().len() == 5);
}

#[test]
fn a_request_that_has_stalled_is_not_sent_again_all_at_once() {
    let (world, receiver) = (World::new(1), Receiver::start(|_, _| Answer::Silence));
    Producer { world: &world, traces: 0 }.add(500);
    world.up(IN_TIME).succeeds();
    let mut exporter = export(&world, &receiver, "http", "--timeout 6s");
    exporter.runs_until("five groups", || receiver.calls().len() > 5);
    let calls = receiver.calls();
    assert!((calls[5].at - calls[0].at).as_secs() >= 8, "the fifth group awaits a second timeout");
}

#[test]
fn the_traces_around_one_that_gets_no_answer_wait_for_few_timeouts() {
    for protocol in PROTOCOLS {
        let (world, (receiver, is_picky)) = (World::new(1), picky_backend(Answer::Silence));
        append_trace(&world, "bad", 1, 100);
        Producer { world: &world, traces: 0 }.add(500);
        let mut up = world.up_live("--collectors 1 --assemblers 1 --reach-time 300ms");
        world.await_all_traces(&mut up);
        let mut exporter = export(&world, &receiver, protocol, "--timeout 4s");
        exporter.runs_until("the good traces", || receiver.taken().len() == 500);
        let unanswered = receiver.calls().into_iter().filter(|it| it.answer == Answer::Silence);
        let with_good_traces = unanswered.filter(|it| span_ids([it.request.clone()]).len() > 1);
        assert!(with_good_traces.count() <= 4, "halving takes eight timeouts");

        is_picky.store(false, SeqCst);
        exporter.runs_until("the last trace", || receiver.taken().len() == 501);
        assert_has_all(&world, &receiver);
    }
}

#[test]
fn a_copy_that_gets_no_answers_loses_its_shares_before_any_timeout() {
    let world = World::new(1);
    let [silent, healthy] =
        [Answer::Silence, Answer::Accept].map(|it| Receiver::start(move |_, _| it));
    Producer { world: &world, traces: 0 }.add(100);
    let _up = world.up_live(IN_TIME);
    let mut cut_off = export(&world, &silent, "http", "--shares 4 --timeout 1h");
    cut_off.runs_until("a request", || !silent.calls().is_empty());
    let mut other = export(&world, &healthy, "http", "--shares 4 --same-backend");
    other.runs_until("every trace", || healthy.taken().len() == 100);
    assert!(cut_off.is_running());
}

#[test]
fn so_does_a_copy_that_is_blocked_in_a_call_to_kafka() {
    let (world, kafka) = (World::new(1), kafka::kafka_with(&["traces"], &[]));
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    Producer { world: &world, traces: 0 }.add(100);
    let _up = world.up_live(IN_TIME);
    let export = |brokers: &str| {
        kafka::export(&world, brokers, "traces", "--name both --shares 2 --timeout 30m")
    };
    let cut_off = export(&silent.local_addr().unwrap().to_string());
    crate::harness::wait_for("its start", || cut_off.stderr().contains("is taken").then_some(()));
    export(&kafka.bootstrap()).runs_until("every trace", || {
        topic::read(&kafka.bootstrap(), "traces", "read_committed").len() == 100
    });
}

#[test]
fn grpc_to_a_port_with_only_http_1_is_refused() {
    let (world, listener) = (finished_world(), TcpListener::bind("127.0.0.1:0").unwrap());
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            std::thread::spawn(move || {
                _ = stream.write_all(b"HTTP/1.1 505 HTTP Version Not Supported\r\n\r\n");
                _ = stream.read_to_end(&mut Vec::new());
            });
        }
    });
    let log = world.etg(&format!("export otlp --store store --to http://{address}")).fails();
    assert!(log.contains("give --protocol http"), "{log}");
}

#[test]
fn a_connection_of_http_2_is_left_once_it_falls_silent() {
    let world = World::new(1);
    let identity = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    let (certificate, key) = (world.path("certificate.pem"), world.path("key.pem"));
    fs::write(&certificate, identity.cert.pem()).unwrap();
    fs::write(&key, identity.signing_key.serialize_pem()).unwrap();
    let replicas = ["first", "second"].map(|name| {
        let port = etg_harness::free_port().unwrap();
        let tls = format!("{{cert_file: {certificate:?}, key_file: {key:?}}}");
        let config = format!(
            r#"
            receivers: {{otlp: {{protocols: {{http: {{endpoint: "127.0.0.1:{port}", tls: {tls}}}}}}}}}
            exporters: {{file: {{path: {:?}}}}}
            service:
              pipelines: {{traces: {{receivers: [otlp], exporters: [file]}}}}
              telemetry: {{metrics: {{level: none}}}}
            "#,
            world.path(format!("{name}.out"))
        );
        (port, etg_harness::start_otelcol(&config, &world.path(name)).unwrap())
    });
    // A balancer, which gives only its first connection to the first replica.
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let balancer = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let to = format!("https://localhost:{}", balancer.local_addr().unwrap().port());
    let [mut port, second_port] = replicas.each_ref().map(|it| it.0);
    runtime.spawn(async move {
        while let Ok((mut client, _)) = balancer.accept().await {
            if let Ok(mut server) = tokio::net::TcpStream::connect(("127.0.0.1", port)).await {
                port = second_port;
                tokio::spawn(async move {
                    tokio::io::copy_bidirectional(&mut client, &mut server).await
                });
            }
        }
    });
    let _up = world.up_live(IN_TIME);
    let mut exporter = world.etg(&format!(
        "export otlp --store store --protocol http --to {to} --ca certificate.pem --timeout 5s"
    ));
    let mut export_trace = |id: &str| {
        append_trace(&world, id, 1, 100);
        let has_it = |file| {
            fs::read_to_string(world.path(file)).is_ok_and(|it| it.contains(&format!("{id:0>32}")))
        };
        exporter.runs_until("the trace", || has_it("first.out") || has_it("second.out"));
    };
    export_trace("a1");
    crate::harness::send(replicas[0].1.pid(), Signal::STOP);
    export_trace("a2");
}

/// A socket with a full queue drops further attempts to connect, as a machine that is gone does.
#[test]
fn an_address_that_drops_packets_is_given_up_long_before_the_timeout() {
    let (world, socket) = (
        finished_world(),
        socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap(),
    );
    socket.bind(&std::net::SocketAddr::from(([127, 0, 0, 1], 0)).into()).unwrap();
    socket.listen(0).unwrap();
    let address = socket.local_addr().unwrap().as_socket().unwrap();
    let _queued = std::net::TcpStream::connect(address).unwrap();
    let export = |protocol| {
        world.etg(&format!("export otlp --store store --to http://{address} --protocol {protocol} --name {protocol} --timeout 1h"))
    };
    let began = std::time::Instant::now();
    for exporter in PROTOCOLS.map(export) {
        crate::harness::wait_for("another attempt", || {
            exporter.stderr().contains("trying again").then_some(())
        });
    }
    assert!(began.elapsed().as_secs() < 100, "the kernel gives up after 127 s");
}
