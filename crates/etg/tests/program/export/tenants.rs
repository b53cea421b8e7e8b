//! `--tenant-header`, while the backend fails for some tenants.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use super::otlp::{PROTOCOLS, export};
use super::receiver::{Answer, Receiver};
use super::routing::{ERROR, IN_TIME, accepting, await_stored, by_tenant, send, spans, trace_id};
use super::*;
use crate::harness::{Process, wait_for};
use crate::storage::Tmpfs;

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
    // No trace has pieces before the leader has turned them on.
    wait_for("early pieces", || up.stderr().contains("adopting revision 1").then_some(()));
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

/// A backend that gives `answer` to all tenants but `prod` while the returned flag is set, as it is at first.
fn backend_for_prod(answer: Answer) -> (Receiver, Arc<AtomicBool>) {
    let is_picky = Arc::new(AtomicBool::new(true));
    let flag = is_picky.clone();
    let script =
        move |it: &str| if it != "prod" && flag.load(SeqCst) { answer } else { Answer::Accept };
    (Receiver::of_tenants(script), is_picky)
}

/// Sends traces with consecutive numbers, and notes whose they are.
#[derive(Default)]
struct Sent {
    traces: u64,
    by_tenant: BTreeMap<String, Vec<(u64, usize)>>,
}

impl Sent {
    /// A trace of one span for each of `tenants`, with a name of so many bytes that do not compress.
    fn add(&mut self, world: &World, tenants: impl IntoIterator<Item = String>, bytes: u64) {
        let trace = |tenant: String| {
            self.traces += 1;
            let mut resource = spans([&tenant, "web"], self.traces..self.traces + 1, 1..2, ERROR);
            let name = String::from_iter(
                (0..bytes / 16).map(|it| format!("{:016x}", noise(self.traces, it))),
            );
            resource["scopeSpans"][0]["spans"][0]["name"] = name.into();
            self.by_tenant.entry(tenant).or_default().push((self.traces, 1));
            resource
        };
        send(world, &Vec::from_iter(tenants.into_iter().map(trace)));
    }

    /// Adds a trace of `prod`, and waits until the backend has it.
    fn export_for_prod(&mut self, world: &World, exporter: &mut Process, receiver: &Receiver) {
        self.add(world, ["prod".into()], 16);
        exporter.runs_until("the trace of prod", || {
            receiver.taken().contains_key(&trace_id(self.traces))
        });
    }
}

fn hundreds(round: u64) -> impl Iterator<Item = String> {
    (0..300).map(move |it| format!("dev-{}", 100 * round + it))
}

/// Each round has 100 further tenants. No request times out and no pause ends, so a trace of `prod` that waited for one would never come.
#[test]
fn a_tenant_gets_its_traces_beside_hundreds_that_are_refused_throttled_or_hanging() {
    for (protocol, answer) in [
        ("grpc", Answer::Unauthenticated),
        ("http", Answer::Ban),
        ("http", Answer::Unavailable),
        ("http", Answer::Silence),
        ("grpc", Answer::Silence),
    ] {
        let (world, (receiver, _), mut sent) =
            (World::new(1), backend_for_prod(answer), Sent::default());
        let mut up = world.up_live(IN_TIME);
        let flags = format!("{BY_TENANT} --timeout 1h --memory 128MiB");
        let mut exporter = export(&world, &receiver, protocol, &flags);
        for round in 0..6 {
            sent.add(&world, hundreds(round), 4_000);
            sent.export_for_prod(&world, &mut exporter, &receiver);
        }
        world.await_warning(r#"it fails for the tenants \"dev-"#);
        world.await_warning(
            "others; have the backend accept the tenants, or leave those traces out",
        );
        assert!(exporter.peak_memory_bytes() < 128 << 20, "{}", exporter.peak_memory_bytes());
        drop(exporter);
        world.end_streams();
        up.succeeds();
        let mended = accepting();
        export(&world, &mended, protocol, BY_TENANT).succeeds();
        let mut taken = by_tenant(&mended);
        // The kill may have come before the checkpoint of its last traces.
        taken.extend(by_tenant(&receiver));
        assert!(taken == sent.by_tenant, "{protocol} {answer:?}");
    }
}

#[test]
fn tenants_that_recover_get_each_trace_once() {
    for protocol in PROTOCOLS {
        let (world, (receiver, is_picky)) = (World::new(1), backend_for_prod(Answer::Throttle));
        let (_up, mut sent) = (world.up_live(IN_TIME), Sent::default());
        let mut exporter = export(&world, &receiver, protocol, BY_TENANT);
        let folder = world.path(format!("store/exports/{protocol}/set-aside"));
        // Some of their traces are then copies, and the later ones are only places.
        for _ in 0..2 {
            while {
                sent.add(&world, hundreds(0).take(30), 16);
                sent.export_for_prod(&world, &mut exporter, &receiver);
                !folder.exists()
            } {}
        }
        is_picky.store(false, SeqCst);
        exporter.runs_until("all traces", || receiver.taken().len() as u64 == sent.traces);
        assert_eq!(by_tenant(&receiver), sent.by_tenant);
    }
}

#[test]
fn a_refused_tenant_pins_nothing_and_its_traces_outlive_their_windows() {
    let (world, (receiver, is_picky)) = (World::new(1), backend_for_prod(Answer::Unauthenticated));
    let (_up, mut sent) = (world.up_live(&format!("{IN_TIME} --retain 1s")), Sent::default());
    let mut exporter = export(&world, &receiver, "http", BY_TENANT);
    exporter.runs_until("its checkpoint", || world.path("store/exports/http").exists());
    sent.add(&world, hundreds(0).take(3), 16);
    sent.export_for_prod(&world, &mut exporter, &receiver);
    let parts = world.stored("part");
    wait_for("retention", || {
        sent.export_for_prod(&world, &mut exporter, &receiver);
        parts.iter().all(|it| !it.exists()).then_some(())
    });
    is_picky.store(false, SeqCst);
    exporter.runs_until("all traces", || receiver.taken().len() as u64 == sent.traces);
    assert_eq!(by_tenant(&receiver), sent.by_tenant);
}

#[test]
fn a_copy_whose_token_is_refused_for_the_accepted_tenants_displaces_nobody() {
    let (world, mut sent) = (World::new(1), Sent::default());
    let [good, refusing] =
        [Answer::Accept, Answer::Unauthenticated].map(|it| Receiver::start(move |_, _| it));
    let (_up, flags) = (world.up_live(IN_TIME), format!("--name same {BY_TENANT}"));
    let mut healthy = copies::export_with_token(&world, &good, "good", &flags);
    sent.export_for_prod(&world, &mut healthy, &good);
    healthy.runs_until("its checkpoint", || world.path("store/exports/same/sender").exists());
    linger(2);
    assert!(
        copies::export_with_token(&world, &refusing, "god", &flags).fails().contains("a bad token")
    );
    sent.export_for_prod(&world, &mut healthy, &good);
}

#[test]
fn a_run_without_the_header_sends_what_was_owed_to_tenants() {
    let (world, (receiver, _), mut sent) =
        (World::new(1), backend_for_prod(Answer::Fail), Sent::default());
    sent.add(&world, hundreds(0).take(5).chain(["prod".into()]), 16);
    world.up(IN_TIME).succeeds();
    export(&world, &receiver, "http", &format!("{BY_TENANT} --timeout 1s")).fails();
    let mended = accepting();
    export(&world, &mended, "http", "--shares 2").succeeds();
    assert!((1..=5).all(|it| mended.taken().contains_key(&trace_id(it))));
}

#[test]
fn one_bad_trace_keeps_no_other_of_its_tenant_back() {
    for answer in [Answer::Invalid, Answer::Unavailable, Answer::Silence] {
        let (world, mut sent) = (World::new(1), Sent::default());
        sent.add(&world, std::iter::repeat_n("prod".into(), 50), 16);
        let mut up = world.up_live(IN_TIME);
        await_stored(&world, &mut up, "", 50);
        let picky =
            Receiver::start(
                move |_, it| if it.contains_key(&trace_id(7)) { answer } else { Answer::Accept },
            );
        let mut exporter = export(&world, &picky, "http", &format!("{BY_TENANT} --timeout 2s"));
        exporter.runs_until("the others", || picky.taken().len() == 49);
    }
}

/// The copies may take a tenth of the disk, and `dev` sends more than all of it. Without the header, the backend refuses its large spans.
#[test]
fn what_the_backend_refuses_fills_no_disk_and_is_sent_from_the_store_or_reported_as_lost() {
    for flags in [BY_TENANT, ""] {
        let (world, is_picky) = (World::new(1), Arc::new(AtomicBool::new(true)));
        let Some(_disk) = Tmpfs::mount(world.path("store"), "24m") else {
            return etg_harness::skip("this user may not mount a tmpfs");
        };
        let (flag, is_odd) = (is_picky.clone(), |id: &String| {
            id.ends_with(['1', '3', '5', '7', '9', 'b', 'd', 'f'])
        });
        let receiver =
            Receiver::start(move |_, spans| match flag.load(SeqCst) && spans.keys().any(is_odd) {
                true => Answer::Fail,
                false => Answer::Accept,
            });
        let (_up, mut sent) =
            (world.up_live(&format!("{IN_TIME} --retain-size 4MB")), Sent::default());
        let mut exporter = export(&world, &receiver, "http", flags);
        for _ in 0..70 {
            sent.add(&world, ["dev".into()], 800_000);
            sent.export_for_prod(&world, &mut exporter, &receiver);
        }
        let copies = fs::read_dir(world.path("store/exports/http/set-aside")).unwrap().flatten();
        assert!(copies.flat_map(|it| it.metadata()).map(|it| it.len()).sum::<u64>() < 6_000_000);
        is_picky.store(false, SeqCst);
        let lost = || super::retention::sum_before(&exporter.stderr(), " spans are lost");
        world.end_streams();
        wait_for("each trace or its loss", || {
            (receiver.taken().len() + lost() == 140).then_some(())
        });
        assert!(lost() > 0 && receiver.taken().contains_key(&trace_id(139)));
    }
}

/// The backend takes a request of `dev` every 4 s, so its backlog grows beyond both the room for copies and the retention.
#[test]
fn a_tenant_that_is_accepted_too_slowly_for_a_burst_loses_nothing() {
    let (world, is_slow) = (World::new(1), Arc::new(AtomicBool::new(true)));
    let Some(_disk) = Tmpfs::mount(world.path("store"), "48m") else {
        return etg_harness::skip("this user may not mount a tmpfs");
    };
    let (flag, taken_at) = (is_slow.clone(), std::sync::Mutex::new(None::<std::time::Instant>));
    let receiver = Receiver::start(move |_, spans| {
        let is_dev = spans.keys().any(|id| id.ends_with(['1', '3', '5', '7', '9', 'b', 'd', 'f']));
        let mut taken_at = taken_at.lock().unwrap();
        if is_dev && flag.load(SeqCst) && taken_at.is_some_and(|it| it.elapsed().as_secs() < 4) {
            return Answer::Unavailable;
        }
        *taken_at = is_dev.then(std::time::Instant::now).or(*taken_at);
        Answer::Accept
    });
    let (_up, mut sent) = (world.up_live(&format!("{IN_TIME} --retain-size 2MB")), Sent::default());
    let mut exporter = export(&world, &receiver, "http", BY_TENANT);
    for _ in 0..30 {
        sent.add(&world, ["dev".into()], 800_000);
        sent.export_for_prod(&world, &mut exporter, &receiver);
        std::thread::sleep(std::time::Duration::from_millis(500));
    }
    is_slow.store(false, SeqCst);
    let lost = || super::retention::sum_before(&exporter.stderr(), " spans are lost");
    wait_for("each trace or its loss", || (receiver.taken().len() + lost() >= 60).then_some(()));
    assert_eq!(lost(), 0);
}

/// The backend has accepted `dev`, and throttles it from the first request of the second run on.
#[test]
fn a_tenant_that_is_throttled_after_a_restart_loses_nothing() {
    let (world, is_throttled) = (World::new(1), Arc::new(AtomicBool::new(false)));
    let Some(_disk) = Tmpfs::mount(world.path("store"), "48m") else {
        return etg_harness::skip("this user may not mount a tmpfs");
    };
    let flag = is_throttled.clone();
    let receiver = Receiver::of_tenants(move |tenant| match tenant == "dev" && flag.load(SeqCst) {
        true => Answer::Unavailable,
        false => Answer::Accept,
    });
    let (_up, mut sent) = (world.up_live(&format!("{IN_TIME} --retain-size 2MB")), Sent::default());
    let mut exporter = export(&world, &receiver, "http", BY_TENANT);
    sent.add(&world, ["dev".into()], 16);
    sent.export_for_prod(&world, &mut exporter, &receiver);
    exporter.runs_until("the trace of dev", || receiver.taken().len() == 2);
    drop(exporter);
    is_throttled.store(true, SeqCst);
    let mut exporter = export(&world, &receiver, "http", BY_TENANT);
    for _ in 0..30 {
        sent.add(&world, ["dev".into()], 800_000);
        sent.export_for_prod(&world, &mut exporter, &receiver);
        std::thread::sleep(std::time::Duration::from_millis(500));
    }
    is_throttled.store(false, SeqCst);
    let lost = || super::retention::sum_before(&exporter.stderr(), " spans are lost");
    wait_for("each trace or its loss", || (receiver.taken().len() + lost() >= 62).then_some(()));
    assert_eq!(lost(), 0);
}

/// Each round has a trace that is refused for good, so the tenant is always behind. Its copies soon have no more room.
#[test]
fn an_outage_of_the_whole_backend_costs_no_tenant_a_trace_that_it_would_take() {
    let (world, is_away) = (World::new(1), Arc::new(AtomicBool::new(false)));
    let Some(_disk) = Tmpfs::mount(world.path("store"), "40m") else {
        return etg_harness::skip("this user may not mount a tmpfs");
    };
    let flag = is_away.clone();
    let receiver = Receiver::start(move |_, spans| match flag.load(SeqCst) {
        true => Answer::Unavailable,
        false if spans.keys().any(|it| it.contains("bad0")) => Answer::Invalid,
        false => Answer::Accept,
    });
    let (_up, mut sent) = (world.up_live(&format!("{IN_TIME} --retain 1s")), Sent::default());
    let mut exporter = export(&world, &receiver, "http", BY_TENANT);
    let mut bad = 0xbad0_0000..;
    wait_for("a copy", || {
        let trace = bad.next().unwrap();
        send(&world, &[spans(["prod", "web"], trace..trace + 1, 1..2, ERROR)]);
        sent.export_for_prod(&world, &mut exporter, &receiver);
        world.path("store/exports/http/set-aside").exists().then_some(())
    });
    is_away.store(true, SeqCst);
    for _ in 0..30 {
        linger(1);
        sent.add(&world, ["prod".into()], 400_000);
    }
    is_away.store(false, SeqCst);
    exporter.runs_until("all good traces", || receiver.spans_taken() as u64 == sent.traces);
}

/// One request to the bucket in eight fails, and one in eight is slow. The exporter is killed while tenants are refused.
#[test]
fn every_tenant_gets_its_traces_from_a_slow_and_failing_bucket() {
    use etg_harness::Fate;
    let (mut world, requests) = (World::new(1), std::sync::atomic::AtomicU64::new(0));
    let _bucket = crate::bucket::serve(&mut world, move |_, _| {
        let luck = noise(requests.fetch_add(1, SeqCst), 0) % 16;
        std::thread::sleep(std::time::Duration::from_millis(if luck < 2 { 300 } else { 20 }));
        match luck {
            2 => Fate::Refuse(503),
            3 => Fate::Misreport(500),
            _ => Fate::Pass,
        }
    });
    let ((receiver, is_picky), mut sent) = (backend_for_prod(Answer::Throttle), Sent::default());
    let _up = world.up_live(&format!("{IN_TIME} --retain 1s"));
    let start = || export(&world, &receiver, "grpc", &format!("{BY_TENANT} --shares 2"));
    let mut exporter = start();
    exporter.runs_until("its checkpoint", || world.path("store/exports/grpc/share-2").exists());
    wait_for("a copy", || {
        sent.add(&world, hundreds(0).take(20), 16);
        sent.export_for_prod(&world, &mut exporter, &receiver);
        world.path("store/exports/grpc/set-aside").exists().then_some(())
    });
    drop(exporter);
    let mut exporter = start();
    sent.add(&world, hundreds(0).take(20), 16);
    sent.export_for_prod(&world, &mut exporter, &receiver);
    is_picky.store(false, SeqCst);
    exporter.runs_until("all traces", || receiver.taken().len() as u64 == sent.traces);
}
