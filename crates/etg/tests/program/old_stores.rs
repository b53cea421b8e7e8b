//! Stores that earlier releases wrote, and were killed in. `tests/old-stores/make.py` says what each one holds.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::PathBuf;
use std::process::Command;

use etg_otlp::proto::trace::v1::span::SpanKind;
use etg_store::Store;

use crate::export::receiver::{Answer, Call, Receiver};
use crate::export::span_ids;
use crate::harness::{Sender, World, wait_for};
use crate::hold::{callee, cat, exception, failed, span};
use crate::query::Query;

const VERSIONS: [u64; 6] = [10, 11, 12, 13, 14, 15];
pub const NEWEST: u64 = etg_core::Version::NEWEST.0 as u64;
/// Each store with its version, and the first window whose spans its streams still have.
const STORES: &[(u64, &str, u64)] = &[
    (10, "requests", 0),
    (10, "gap", 1),
    (10, "outage", 0),
    (10, "learned", 0),
    (10, "short_log", 15),
    (10, "lines", 0),
    (10, "lines_in_time", 0),
    (11, "requests", 0),
    (11, "gap", 2),
    (11, "outage", 0),
    (11, "learned", 0),
    (11, "short_log", 15),
    (11, "lines", 0),
    (11, "lines_in_time", 0),
    (11, "exposed", 0),
    (11, "told", 0),
    (12, "requests", 0),
    (12, "gap", 2),
    (12, "outage", 0),
    (12, "learned", 0),
    (12, "short_log", 15),
    (12, "lines", 0),
    (12, "lines_in_time", 0),
    (12, "exposed", 0),
    (12, "told", 0),
    (12, "sampled", 0),
    (13, "requests", 0),
    (13, "gap", 2),
    (13, "outage", 0),
    (13, "learned", 0),
    (13, "short_log", 15),
    (13, "lines", 0),
    (13, "lines_in_time", 0),
    (13, "exposed", 0),
    (13, "told", 0),
    (13, "sampled", 0),
    (14, "requests", 0),
    (14, "gap", 2),
    (14, "outage", 0),
    (14, "learned", 0),
    (14, "short_log", 15),
    (14, "lines", 0),
    (14, "lines_in_time", 0),
    (14, "exposed", 0),
    (14, "told", 0),
    (14, "sampled", 0),
    (14, "sharded", 0),
    (14, "lessons", 0),
    (14, "unanswered", 0),
    (15, "requests", 0),
    (15, "gap", 2),
    (15, "outage", 0),
    (15, "learned", 0),
    (15, "short_log", 15),
    (15, "lines", 0),
    (15, "lines_in_time", 0),
    (15, "exposed", 0),
    (15, "told", 0),
    (15, "sampled", 0),
    (15, "sharded", 0),
    (15, "lessons", 0),
    (15, "unanswered", 0),
    (15, "tenants", 0),
    (15, "rotated", 0),
    (15, "rotated_in_time", 0),
];
pub const LONG: &str = "--reach-time 300ms --lookback 10m --hold 10m";

pub fn unpack(version: u64, name: &str) -> World {
    let world = World::new(0);
    let archive =
        format!("{}/tests/old-stores/{version}/{name}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    let tar = Command::new("tar").args(["-xzf", &archive, "-C"]).arg(world.path("")).status();
    assert!(tar.unwrap().success());
    // The ports of its nodes may now be those of other tests, which would pass for a running cluster.
    let addresses =
        serde_json::json!({"collectors": ["127.0.0.1:1"], "assemblers": ["127.0.0.1:1"]});
    with_store(&world, async |store| {
        let mut info: serde_json::Value = store.cluster_info().await.unwrap().unwrap_or_default();
        info["addresses"] = addresses;
        store.write_cluster_info(&info).await.unwrap();
    });
    world
}

fn in_each_version<T: Copy>(cases: [T; 2]) -> impl Iterator<Item = (u64, T)> {
    VERSIONS.into_iter().flat_map(move |version| cases.map(|case| (version, case)))
}

/// Does `work` on the world's store.
pub fn with_store<T>(world: &World, work: impl AsyncFnOnce(Store) -> T) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(work(Store::in_folder(&world.path("store")).unwrap()))
}

/// Deletes the parts of the windows from `first` on, with their pages.
pub fn lose_parts(world: &World, first: u64) {
    let number = |path: &std::path::Path| -> u64 {
        path.file_name().unwrap().to_str().unwrap()[..10].parse().unwrap()
    };
    // The newest window's parts have their digests in no plan.
    let windows = first..number(&world.stored("plan").pop().unwrap());
    let objects = [world.stored("part"), world.stored("page")].concat();
    let lost = Vec::from_iter(objects.iter().filter(|it| windows.contains(&number(it))));
    assert!(!lost.is_empty());
    lost.into_iter().for_each(|object| fs::remove_file(object).unwrap());
}

pub fn printed_then(world: &World, name: &str) -> Vec<u8> {
    fs::read(world.path("printed").join(name)).unwrap()
}

/// The IDs of the traces that `warnings` call possibly incomplete.
pub fn marked(warnings: &str) -> Vec<&str> {
    let before = warnings.lines().filter_map(|it| it.split_once(" is possibly incomplete"));
    before.filter_map(|it| it.0.rsplit(' ').next()).collect()
}

/// Checks that `etg cat` prints what the release printed, and then perhaps more. Returns whether that is all.
#[track_caller]
pub fn begins_as_then(world: &World) -> bool {
    let mut is_all = true;
    for (name, flags) in [("items", ""), ("late", "--late")] {
        let mut cat = world.etg(&format!("cat --store store --format items {flags}"));
        let (now, then) = (cat.succeeds().stdout(), printed_then(world, name));
        assert!(now.starts_with(&then), "the {name} have changed");
        let warnings = String::from_utf8(printed_then(world, &format!("{name}.warnings"))).unwrap();
        assert!(marked(&cat.stderr()).starts_with(&marked(&warnings)), "{}", cat.stderr());
        is_all &= now == then && marked(&cat.stderr()) == marked(&warnings);
    }
    is_all
}

pub fn version_of(world: &World) -> u64 {
    let manifest = zstd::decode_all(fs::File::open(world.path("store/manifest")).unwrap()).unwrap();
    serde_json::from_slice::<serde_json::Value>(&manifest).unwrap()["format"].as_u64().unwrap()
}

#[test]
fn each_is_read_as_the_release_read_it_and_is_left_as_it_was() {
    for &(version, name, _) in STORES {
        let world = unpack(version, name);
        assert!(begins_as_then(&world), "{version}/{name}");
        let json = world.etg("cat --store store --format otlp-json").succeeds().stdout();
        assert!(json == printed_then(&world, "otlp-json"), "{version}/{name}");
        assert_eq!(version_of(&world), version);
    }
}

/// Every object below the store's `windows`, with its bytes.
fn window_objects(world: &World) -> BTreeMap<PathBuf, Vec<u8>> {
    let objects = ["plan", "part", "page"].into_iter().flat_map(|it| world.stored(it));
    objects.map(|it| (it.clone(), fs::read(it).unwrap())).collect()
}

/// Loses parts by `lose`, and has them repaired. Returns whether today's rules have given them all. The repair must refuse each
/// of the others as being of an older version, and change nothing. Those are then put back from a backup.
#[track_caller]
fn is_repaired(world: &World, lose: impl FnOnce()) -> bool {
    let (version, backup) = (version_of(world), window_objects(world));
    lose();
    let kept = window_objects(world);
    let streams = if world.stream(0).exists() { "--streams streams" } else { "" };
    let mut repair = world.etg(&format!("repair --store store {streams}"));
    let is_repaired = repair.exits().success();
    let (said, repaired) = (repair.stderr(), window_objects(world));
    assert!(is_repaired || said.contains("to tell what those rules gave"), "{said}");
    assert!(!said.contains("stream has changed"), "{said}");
    assert_eq!(version_of(world), version);
    assert!(kept.iter().all(|(path, bytes)| repaired.get(path).is_none_or(|it| it == bytes)));

    let is_part = |path: &&PathBuf| path.extension().unwrap() == "part";
    let missing = Vec::from_iter(backup.keys().filter(is_part).filter(|it| !it.exists()));
    assert_eq!(missing.len(), said.matches("cannot rebuild part").count(), "{said}");
    for part in missing {
        let stem = format!("{}.", part.file_stem().unwrap().display());
        let is_of_part =
            |path: &&PathBuf| path.file_name().unwrap().to_str().unwrap().starts_with(&stem);
        assert!(repaired.keys().filter(is_of_part).all(|it| kept.contains_key(it)), "{stem}");
        backup.keys().filter(is_of_part).for_each(|it| fs::write(it, &backup[it]).unwrap());
    }
    assert!(begins_as_then(world));
    is_repaired
}

/// No rule that bears on these stores of lines has changed.
#[test]
fn every_part_is_rebuilt_as_it_was_or_is_refused_if_a_rule_has_changed() {
    // The open windows of the first are left to its cluster, and the log of the second has dropped its input.
    let stores = STORES.iter().filter(|it| !["sharded", "tenants"].contains(&it.1));
    for &(version, name, first) in stores {
        let world = unpack(version, name);
        let is_repaired = is_repaired(&world, || lose_parts(&world, first));
        println!("{version}/{name}: {is_repaired}");
        let has_same_rules = ["lines", "lines_in_time", "told"].contains(&name);
        assert!(is_repaired || !has_same_rules, "{version}/{name}");
    }
}

/// Their pages of records are left, as after any damage to single objects.
#[test]
fn every_part_of_the_last_two_releases_is_rebuilt_although_rules_have_changed() {
    let stores = STORES.iter().filter(|it| it.0 >= 14 && !["sharded", "tenants"].contains(&it.1));
    for &(version, name, first) in stores {
        let world = unpack(version, name);
        let pages = Vec::from_iter(world.stored("page").into_iter().map(|it| (fs::read(&it), it)));
        let is_repaired = is_repaired(&world, || {
            lose_parts(&world, first);
            pages
                .iter()
                .for_each(|(bytes, path)| fs::write(path, bytes.as_ref().unwrap()).unwrap());
        });
        assert!(is_repaired, "{version}/{name}");
    }
}

/// The first of these parts has saved rows, and its digest covers them. The second has none, though a repair saves some.
#[test]
fn parts_of_a_short_log_with_a_policy_are_rebuilt_or_refused_whichever_rows_they_had_saved() {
    let world = unpack(13, "sampled_short_log");
    let parts = [94, 95].map(|it| world.path(format!("store/windows/000000/{it:010}-0.part")));
    println!(
        "{}",
        is_repaired(&world, || parts.iter().for_each(|it| fs::remove_file(it).unwrap()))
    );
}

/// Sends `spans` to a store with a log of requests, and a copy of all that it has output. Has a cluster finish it, and
/// returns the traces and the late records that are new, each in the order of their IDs.
pub fn resume(
    world: &World,
    flags: &str,
    spans: &[etg_otlp::proto::trace::v1::Span],
) -> [String; 2] {
    let (sender, before) = (Sender::new(), ["", "--late"].map(|it| cat(world, it).0.len()));
    let mut receiver =
        world.etg(&format!("receiver --store store --listen-otlp {}", sender.address));
    sender.send(spans);
    // Each item is a request, and so are several together.
    let output = [printed_then(world, "items"), printed_then(world, "late")].concat();
    let copies = Vec::from_iter(etg_span::Format::OtlpProto.items(&output)).concat();
    let agent = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).build());
    let post = agent.post(format!("http://{}/v1/traces", sender.address));
    post.content_type("application/x-protobuf").send(&copies).unwrap();
    receiver.signal(etg_harness::Signal::TERM);
    receiver.succeeds();
    let nodes = "--run-dir run --collectors 1 --assemblers 2";
    world.etg(&format!("up --store store --request-log --stop-at-end {nodes} {flags}")).succeeds();
    assert!(!begins_as_then(world));
    assert_eq!(version_of(world), NEWEST, "the old release must not write to it again");
    [("", before[0]), ("--late", before[1])].map(|(flags, before)| {
        let mut new = cat(world, flags).0.split_off(before);
        new.sort_by_key(|it| it.split(':').next().unwrap().parse::<u64>().unwrap());
        new.join(" ")
    })
}

#[test]
fn held_traces_records_and_unread_requests_are_resumed_with_the_saved_tables_or_without() {
    for (version, has_tables) in in_each_version([true, false]) {
        let world = unpack(version, "requests");
        if !has_tables {
            fs::remove_dir_all(world.path("store/tables")).unwrap();
        }
        let internal = |trace, number| span(trace, number, 1, SpanKind::Internal);
        let awaited = [callee(10), span(12, 1, 0, SpanKind::Server), callee(13)];
        // The other span of trace 20 came before the upgrade, and trace 5 was output then.
        let errors = [exception(20), failed(internal(5, 2))];
        assert_eq!(
            resume(&world, LONG, &[awaited.as_slice(), &errors].concat()),
            ["10:1,2,3 11:1,2,3 12:1,2 13:1,2,3 20:1,2 30:1 31:1", "5:2"]
        );
    }
}

#[test]
fn held_traces_that_only_their_saved_rows_have_are_resumed_from_the_tables_or_the_parts() {
    for (version, has_tables) in in_each_version([true, false]) {
        let world = unpack(version, "short_log");
        if !has_tables {
            fs::remove_dir_all(world.path("store/tables")).unwrap();
        }
        let spans = [callee(10), callee(11)];
        assert_eq!(resume(&world, LONG, &spans), ["10:1,2,3 11:1,2,3 30:1", ""]);
    }
}

#[test]
fn a_gap_and_a_revision_of_the_settings_stay_in_force() {
    for version in VERSIONS {
        let world = unpack(version, "gap");
        assert_eq!(resume(&world, LONG, &[callee(10)]), ["10:1,2,3 30:1", ""]);
        assert!(cat(&world, "").1.contains("1e is possibly incomplete: it lies near a gap"));
    }
}

#[test]
fn a_store_is_resumed_in_the_middle_of_an_outage_or_with_learned_verdicts() {
    for (version, (name, hold)) in in_each_version([("outage", "2s"), ("learned", "1s")]) {
        let flags = format!("--reach-time 300ms --lookback 10m --hold {hold}");
        let spans = [span(30, 2, 1, SpanKind::Internal), exception(31)];
        let [traces, late] = resume(&unpack(version, name), &flags, &spans);
        assert_eq!([traces, late], ["30:1,2 31:1", ""], "{version}/{name}");
    }
}

#[test]
fn files_of_lines_are_resumed() {
    let stores = [("lines", "--reach 10"), ("lines_in_time", "--reach-time 300ms --lookback 10m")];
    let rotated = [(15, ("rotated", stores[0].1)), (15, ("rotated_in_time", stores[1].1))];
    for (version, (name, flags)) in in_each_version(stores).chain(rotated) {
        let world = unpack(version, name);
        // Only a run that follows the files takes in the one that has rotated since the kill.
        let follow = if name.starts_with("rotated") { "--follow" } else { "" };
        (0..2).filter(|_| !follow.is_empty()).for_each(|it| world.end_stream(it));
        world.up(&format!("{flags} --collectors 1 {follow}")).succeeds();
        assert!(!begins_as_then(&world));
        assert_eq!(version_of(&world), NEWEST);
        let output = String::from_utf8(world.cat()).unwrap();
        let traces = output.split_terminator("\n\n").map(|trace| {
            (
                u64::from_str_radix(trace.split('|').next().unwrap(), 16).unwrap(),
                trace.lines().count(),
            )
        });
        let mut traces = Vec::from_iter(traces);
        traces.sort_unstable();
        // Trace 4 has its error before CR LF, which version 10 did not count.
        let failing = (1..=100).filter(|id| id % 3 == 0 || *id == 4 && version > 10);
        assert_eq!(traces, Vec::from_iter(failing.map(|id| (id, 2))), "{version}/{name}");
    }
}

#[test]
fn the_exporter_and_the_page_go_on_from_their_checkpoints() {
    for version in VERSIONS {
        let world = unpack(version, "requests");
        resume(&world, LONG, &[callee(10)]);
        let backend = Receiver::start(|_, _| Answer::Accept);
        let to = format!("--to http://127.0.0.1:{}", backend.port);
        world.etg(&format!("export otlp --store store --name backend {to}")).succeeds();
        let sent = backend.taken().into_iter();
        let sent = sent.map(|(id, spans)| (u128::from_str_radix(&id, 16).unwrap(), spans.len()));
        // Traces 1 to 3 were sent by the release, but for the late span of the second.
        let unsent =
            [(2, 1), (4, 3), (5, 1), (6, 1), (10, 3), (11, 3), (12, 1), (13, 2), (30, 1), (31, 1)];
        assert_eq!(Vec::from_iter(sent), unsent);

        let query = Query::start(&world, "--index index");
        query.await_end();
        let ids = query.search("").into_iter().map(|id| u128::from_str_radix(&id, 16).unwrap());
        assert_eq!(BTreeSet::from_iter(ids), [1, 2, 3, 4, 5, 6, 10, 11, 12, 13, 30, 31].into());
        query.await_traces(12);
        assert!(!query.process.stderr().contains("not the one that was indexed"));
    }
}

#[test]
fn exporters_go_on_with_what_they_had_set_aside_and_with_the_traces_that_they_had_chosen() {
    let world = unpack(15, "tenants");
    let flags = "--reach-time 300ms --lookback 3s --hold 2s --policies printed/policies.yaml";
    let late = [3, 5].map(|trace| failed(span(trace, 2, 1, SpanKind::Internal)));
    let spans = [late.as_slice(), &[exception(30)]].concat();
    assert_eq!(resume(&world, flags, &spans), ["30:1", "3:2 5:2"]);
    assert!(cat(&world, "").0.contains(&"9:1,2".into()));
    let export = |flags: &str| {
        let backend = Receiver::start(|_, _| Answer::Accept);
        let to = format!("--protocol http --to http://127.0.0.1:{}", backend.port);
        world.etg(&format!("export otlp --store store {to} {flags}")).succeeds();
        let tenant = |it: &Call| Some(it.headers.get("x-scope-orgid")?.to_str().ok()?.to_owned());
        let calls = backend.calls().into_iter().map(|it| (tenant(&it), span_ids([it.request])));
        let traces = calls.flat_map(|(tenant, sent)| {
            sent.into_keys().map(move |id| (u128::from_str_radix(&id, 16).unwrap(), tenant.clone()))
        });
        BTreeMap::from_iter(traces)
    };
    let sent = export("--name backend --tenant-header X-Scope-OrgID");
    assert_eq!(Vec::from_iter(sent.keys().copied()), [1, 2, 3, 5, 30]);
    let tenants = [1, 2, 3, 5].map(|it| sent[&it].as_deref().unwrap());
    assert_eq!(tenants, ["refused", "refused", "accepted", "accepted"]);
    let chosen = export(r#"--name chosen --where resource.attributes["service.name"]=="chosen""#);
    assert_eq!(Vec::from_iter(chosen.into_keys()), [3]);
}

#[test]
fn notes_of_open_ends_and_the_pin_of_an_exporter_are_read() {
    let tree = unpack(11, "learned").etg("cat --store store --format tree").succeeds().stdout();
    assert!(String::from_utf8(tree).unwrap().contains("No span from"));
    for version in VERSIONS {
        let pins = with_store(&unpack(version, "requests"), async |store| store.pins().await);
        let [pin] = &pins.unwrap()[..] else { panic!("not one pin in version {version}") };
        assert!(pin.exporter.to_string() == "otlp-backend" && pin.window.0 > 0, "{pin:?}");
    }
}

#[test]
fn a_trace_that_was_exposed_gets_the_span_of_its_sender() {
    let flags = "--reach-time 5s --lookback 2h --hold 1h --failover 10m";
    let spans = [span(10, 2, 1, SpanKind::Internal)];
    for version in [11, 12, 13, 14, 15] {
        assert_eq!(resume(&unpack(version, "exposed"), flags, &spans), ["10:1,2 30:1", ""]);
    }
}

#[test]
fn sampled_traces_and_span_metrics_are_repaired_and_resumed_before_an_upgrade_and_after() {
    for (version, is_upgraded) in in_each_version([false, true]).filter(|it| it.0 >= 12) {
        let world = unpack(version, "sampled");
        let printed = |command| world.etg(&format!("{command} --store store")).succeeds().stdout();
        assert!(printed("metrics") == printed_then(&world, "metrics"));
        if is_upgraded {
            printed("upgrade --force");
        }
        is_repaired(&world, || lose_parts(&world, 0));
        assert!(printed("cat --format items --class sampled") == printed_then(&world, "sampled"));

        // Trace 1 was output as a sampled one, and trace 10 is held for its root.
        let before = cat(&world, "--class sampled").0.len();
        let spans = [failed(span(1, 2, 1, SpanKind::Internal)), span(10, 1, 0, SpanKind::Internal)];
        let flags = "--policies printed/policies.yaml --span-metrics --export-limit 20";
        assert_eq!(resume(&world, &format!("{LONG} {flags}"), &spans), ["1:1,2 30:1", ""]);
        let mut sampled = cat(&world, "--class sampled").0.split_off(before);
        sampled.sort();
        assert_eq!(sampled, ["10:1,2", "31:1"]);

        let metrics = String::from_utf8(printed("metrics")).unwrap();
        let healthy =
            r#"span_name="1",span_kind="SPAN_KIND_SERVER",status_code="STATUS_CODE_UNSET""#;
        for (service, calls) in [("bulk", 100), ("shop", 8)] {
            let series = format!("calls_total{{service_name=\"{service}\",{healthy}}} {calls}\n");
            assert!(metrics.contains(&series), "{metrics}");
        }
    }
}

#[test]
fn policies_get_the_collectors_meaning_with_an_upgrade_and_not_before() {
    let world = unpack(13, "requests");
    let reconfigure = |pattern: &str| {
        let test = format!("{{key: a, values: ['{pattern}'], enabled_regex_matching: true}}");
        let file =
            format!("policies: [{{name: a, type: string_attribute, string_attribute: {test}}}]");
        fs::write(world.path("policies.yaml"), file).unwrap();
        world.etg("reconfigure --store store --policies policies.yaml")
    };
    let has_new_meaning = || {
        let mut init =
            world.etg(&format!("init --store store --request-log {LONG} --policies policies.yaml"));
        assert!(!init.succeeds().stderr().contains("reconfigured"));
        let mut log = with_store(&world, async |store| {
            store.settings_log(&store.manifest().await.unwrap().unwrap()).await.unwrap()
        });
        let stored = log.pop().unwrap().analysis.policies.unwrap();
        stored != etg_policy::without_dialect(&stored)
    };
    assert!(reconfigure(r"[\w-.]").fails().contains("etg upgrade"));
    reconfigure(r"\w").succeeds();
    assert!(!has_new_meaning());
    let old_manifest = fs::read(world.path("store/manifest")).unwrap();
    world.etg("upgrade --store store --force").succeeds();
    assert!(has_new_meaning());
    reconfigure(r"[\w-.]").succeeds();

    // A manifest from a backup does not take that meaning away again.
    let flags = format!("--listen-otlp {} --collectors 1 {LONG}", Sender::new().address);
    let mut up = world.etg(&format!("up --store store --run-dir run {flags}"));
    up.runs_until("a plan of the new version", || {
        let plan = with_store(&world, async |store| store.latest_plan().await.unwrap());
        plan.is_some_and(|it| it.version.0 > 13)
    });
    up.signal(etg_harness::Signal::TERM);
    up.exits();
    fs::write(world.path("store/manifest"), old_manifest).unwrap();
    reconfigure(r"\d").succeeds();
    assert!(has_new_meaning());
}

#[test]
fn an_upgrade_waits_for_receivers_exporters_and_pages() {
    for version in VERSIONS {
        let world = unpack(version, "requests");
        let refusal = || world.etg("upgrade --store store").fails();
        let older = ["receiver 0 was of an older", "exporter otlp-backend was", "; index "];
        assert_eq!(older.map(|it| refusal().contains(it)), [true; 3], "{}", refusal());
        assert_eq!(version_of(&world), version);

        let backend = Receiver::start(|_, _| Answer::Accept);
        let to = format!("--to http://127.0.0.1:{}", backend.port);
        let mut exporter = world.etg(&format!("export otlp --store store --name backend {to}"));
        exporter.runs_until("the new exporter's report", || !refusal().contains(older[1]));

        // A new receiver raises a store from before version 12 by itself. With the old manifest back, it is as in a later upgrade.
        let (manifest, sender) = (fs::read(world.path("store/manifest")).unwrap(), Sender::new());
        let mut receiver =
            world.etg(&format!("receiver --store store --listen-otlp {}", sender.address));
        sender.send(&[exception(40)]);
        fs::write(world.path("manifest"), manifest).unwrap();
        fs::rename(world.path("manifest"), world.path("store/manifest")).unwrap();
        receiver.runs_until("the new receiver's report", || !refusal().contains(older[0]));

        let page = refusal().split_once("index ").unwrap().1.split(' ').next().unwrap().to_owned();
        assert!(with_store(&world, async |store| store.forget_reader(&page).await).unwrap());
        world.etg("upgrade --store store").succeeds();
        assert!(version_of(&world) == NEWEST);
    }
}

#[test]
fn an_upgrade_is_finalised_only_once_no_node_can_be_of_an_older_release() {
    let world = unpack(10, "lines");
    // It takes connections, and says nothing.
    let stranger = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let set_collector = |address: &str| {
        let info =
            serde_json::json!({"addresses": {"collectors": [address], "assemblers": [address]}});
        with_store(&world, async |store| store.write_cluster_info(&info).await).unwrap();
    };
    set_collector(&stranger.local_addr().unwrap().to_string());
    assert!(world.etg("upgrade --store store").fails().contains("collector 0 does not"));
    assert_eq!(version_of(&world), 10);

    let address = etg_harness::free_address().unwrap();
    let mut collector =
        world.etg(&format!("collector --store store --streams streams --listen {address}"));
    collector.runs_until("the collector", || std::net::TcpStream::connect(&address).is_ok());
    set_collector(&address);
    world.etg("upgrade --store store").succeeds();
    assert!(version_of(&world) == NEWEST && begins_as_then(&world));
    let again = world.etg("upgrade --store store").succeeds().stdout();
    assert!(String::from_utf8(again).unwrap().contains("already"));
}

#[test]
fn an_upgrade_does_not_take_a_cluster_that_is_out_of_reach_for_a_stopped_one() {
    let (world, address) = (unpack(13, "lines"), "127.0.0.1:1");
    let info = serde_json::json!({"addresses": {"collectors": [address], "assemblers": [address]}});
    with_store(&world, async |store| store.write_cluster_info(&info).await).unwrap();
    // As the collectors of any release do while they follow the streams.
    let folder = fs::File::open(world.path("store")).unwrap();
    folder.lock_shared().unwrap();
    assert!(world.etg("upgrade --store store").fails().contains("cannot be reached from here"));
    assert_eq!(version_of(&world), 13);
    folder.unlock().unwrap();
    let mut again = world.etg("upgrade --store store");
    assert!(again.exits().success() || !again.stderr().contains("reached"), "{}", again.stderr());
}

#[test]
fn a_store_that_a_newer_release_has_upgraded_is_left_alone_by_running_nodes_and_by_commands() {
    let world = unpack(10, "lines");
    let address = etg_harness::free_address().unwrap();
    let mut collector =
        world.etg(&format!("collector --store store --streams streams --listen {address}"));
    collector.runs_until("the collector", || std::net::TcpStream::connect(&address).is_ok());
    with_store(&world, async |store| store.raise_version(etg_core::Version(1000)).await).unwrap();

    let is_newer =
        |said: String| said.contains("written by a newer etg") && !said.contains("damaged");
    assert!(is_newer(collector.fails()));
    let parts = world.stored("part");
    parts.iter().for_each(|part| fs::write(part, "a later format").unwrap());
    for command in
        ["cat", "upgrade", "repair --streams streams", "accept-gap --streams streams --yes"]
    {
        assert!(is_newer(world.etg(&format!("{command} --store store")).fails()), "{command}");
    }
    assert!(is_newer(world.up("--reach 10").fails()));
    assert!(parts.iter().all(|part| fs::read(part).unwrap() == b"a later format"));
    assert_eq!(version_of(&world), 1000);
}

#[test]
fn a_page_exits_once_a_newer_release_has_upgraded_its_store() {
    let world = unpack(14, "lines");
    let address = etg_harness::free_address().unwrap();
    let mut page = world.etg(&format!("query --store store --index index --listen {address}"));
    let is_indexing = || fs::read_dir(world.path("index")).is_ok_and(|mut it| it.next().is_some());
    page.runs_until("the index", is_indexing);
    with_store(&world, async |store| store.raise_version(etg_core::Version(1000)).await).unwrap();
    assert!(page.fails().contains("written by a newer etg"));
}

#[test]
fn a_webhook_that_was_told_of_an_incident_is_told_only_of_its_end() {
    // Each waits for 30 s of calm.
    std::thread::scope(|scope| {
        for version in [11, 12, 13, 14, 15] {
            scope.spawn(move || is_told_only_of_the_end(&unpack(version, "told")));
        }
    });
}

/// An alert that was last sent four hours ago is rightly sent again, so the age of the frozen store must not count.
fn date_alerts_to_now(world: &World) {
    let file = fs::read_dir(world.path("store/notifications")).unwrap().next().unwrap().unwrap();
    let name = file.file_name().into_string().unwrap();
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    with_store(world, async |store| {
        let mut ledger: serde_json::Value = store.ledger(&name).await.unwrap().unwrap();
        let alerts = ledger["told"].as_object_mut().unwrap().values_mut();
        let times = Vec::from_iter(alerts.filter_map(|it| it.get_mut("sent_at")));
        if !times.is_empty() {
            times.into_iter().for_each(|it| *it = now.into());
            store.write_ledger(&name, &ledger).await.unwrap();
        }
    });
}

fn is_told_only_of_the_end(world: &World) {
    date_alerts_to_now(world);
    // A ledger's name covers the webhook's port, so the test takes that port on a loopback address of its own.
    let host = format!("127.{}.{}.1", fastrand::u8(1..), fastrand::u8(..));
    let ledger = fs::read_dir(world.path("store/notifications")).unwrap().next().unwrap();
    let ledger = ledger.unwrap().path();
    fs::rename(&ledger, ledger.to_str().unwrap().replace("127.0.0.1", &host)).unwrap();
    let webhook = tiny_http::Server::http(format!("{host}:19093")).unwrap();

    let mut up = world.up_live("--collectors 1 --reach 0");
    world.await_traces(&mut up, 450);
    let _query = Query::start(world, &format!("--notify-webhook http://{host}:19093/"));
    let mut post = wait_for("a notification", || webhook.try_recv().unwrap());
    let post: serde_json::Value = serde_json::from_reader(post.as_reader()).unwrap();
    let [alert] = &post["alerts"].as_array().unwrap()[..] else { panic!("{post}") };
    assert!(alert["status"] == "resolved" && alert["labels"]["cause"] == "First", "{alert}");
}
