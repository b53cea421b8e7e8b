//! Being told of incidents: notifications, metrics with their alert rules, and `etg groups`.

use std::collections::BTreeSet;
use std::fs;
use std::net::TcpListener;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};
use std::time::UNIX_EPOCH;

use axum::http::{StatusCode, Uri};
use etg_harness::Prometheus;
use etg_store::Store;
use rustix::process::Signal;
use serde_json::{Value, json};

use super::incidents::{ANY, DEAD_PEER, Failures};
use super::{Query, get, get_bytes, list, text};
use crate::harness::{World, wait_for};

/// A webhook and an Alertmanager in one, with the paths and bodies that it has accepted.
#[derive(Clone, Default)]
pub struct Inbox {
    is_down: Arc<AtomicBool>,
    posts: Arc<Mutex<Vec<(String, Value)>>>,
}

impl Inbox {
    pub fn serve(&self, runtime: &tokio::runtime::Runtime) -> String {
        let (listener, inbox) = (TcpListener::bind("127.0.0.1:0").unwrap(), self.clone());
        let url = format!("http://{}", listener.local_addr().unwrap());
        let take = async move |uri: Uri, body: String| {
            if inbox.is_down.load(SeqCst) {
                return StatusCode::SERVICE_UNAVAILABLE;
            }
            inbox
                .posts
                .lock()
                .unwrap()
                .push((uri.path().into(), serde_json::from_str(&body).unwrap()));
            StatusCode::OK
        };
        listener.set_nonblocking(true).unwrap();
        let router = axum::Router::new().fallback(take);
        runtime.spawn(async {
            axum::serve(tokio::net::TcpListener::from_std(listener).unwrap(), router).await
        });
        url
    }

    pub fn at(&self, path: &str) -> Vec<Value> {
        self.posts.lock().unwrap().iter().filter(|it| it.0 == path).map(|it| it.1.clone()).collect()
    }

    /// The status and the cause of each alert that the webhook has got.
    fn told(&self) -> Vec<String> {
        let describe = |alert: &Value| {
            format!("{} {}", text(&alert["status"]), text(&alert["labels"]["cause"]))
        };
        self.at("/secret")
            .iter()
            .flat_map(|post| list(&post["alerts"]).iter().map(describe).collect::<Vec<_>>())
            .collect()
    }
}

/// How many ledgers in the store have nothing left to send, and have told of something.
pub async fn settled_ledgers(world: &World) -> usize {
    let (store, mut settled) = (Store::in_folder(&world.path("store")).unwrap(), 0);
    for file in fs::read_dir(world.path("store/notifications")).into_iter().flatten().flatten() {
        let ledger: Value = store
            .ledger(&file.file_name().to_string_lossy())
            .await
            .ok()
            .flatten()
            .unwrap_or_default();
        settled += usize::from(ledger["unsent"] == json!([]) && ledger["told"] != json!({}));
    }
    settled
}

#[test]
fn each_incident_fires_and_resolves_once_through_restarts_a_lost_index_and_an_outage_of_the_webhook()
 {
    let (world, inbox, runtime) =
        (World::new(1), Inbox::default(), tokio::runtime::Runtime::new().unwrap());
    let url = inbox.serve(&runtime);
    let flags = format!(
        "--notify-webhook {url}/secret --notify-alertmanager {url}/am/ --public-url https://etg.example/a/ --mute *Muted"
    );
    let (mut up, start) = (
        world.up_live("--collectors 1 --reach 0"),
        UNIX_EPOCH.elapsed().unwrap().as_secs() + 86_400,
    );
    // The spans' clock is a day ahead and runs fast, so that no minute has to be waited for.
    let (mut traces, mut second) = (0, 0);
    let mut pass = |seconds: u64, failing: &[&str]| {
        let mut lines = String::new();
        for _ in 0..seconds {
            second += 1;
            for cause in ["Usual"].iter().chain(failing.iter().flat_map(|it| [it; 5])) {
                traces += 1;
                let (micros, message) = ((start + second) * 1_000_000, "<!channel> `@all");
                lines += &format!(
                    "{traces:x}|{micros}|1|0|5|pay|charge|h|error=1&exception.type={cause}&error.message={message}\n"
                );
            }
        }
        world.append(0, lines);
        world.await_traces(&mut up, traces);
    };
    let restart = |mut query: Query, meanwhile: &mut dyn FnMut()| {
        wait_for("both ledgers", || (runtime.block_on(settled_ledgers(&world)) == 2).then_some(()));
        query.process.signal(Signal::KILL);
        query.process.exits();
        fs::remove_dir_all(world.path("cache")).unwrap();
        meanwhile();
        Query::start(&world, &flags)
    };
    let await_told =
        |count| wait_for("the notifications", || (inbox.told().len() >= count).then_some(()));

    pass(300, &[]);
    let query = Query::start(&world, &flags);
    pass(10, &["First", "Muted"]);
    await_told(1);
    let alert = wait_for("the alert", || Some(inbox.at("/am/api/v2/alerts").first()?[0].clone()));
    assert_eq!(
        json!([alert["labels"]["alertname"], alert["annotations"]["summary"]]),
        json!(["EtgNewFailure", "pay charge: First"])
    );
    let example = text(&alert["annotations"]["example"])
        .replace("https://etg.example/a/trace", "/api/traces");
    assert_eq!(get(&query.url, &example).0, 200);
    assert!(text(&inbox.at("/secret")[0]["text"]).contains("\n`&lt;!channel&gt;  @all`\n"));

    let query = restart(query, &mut || pass(10, &["First"]));
    pass(60, &[]);
    await_told(2);
    let query = restart(query, &mut || {
        inbox.is_down.store(true, SeqCst);
        [&["Second"][..], &[], &[], &[]].into_iter().for_each(|it| pass(20, it))
    });
    wait_for("a warning", || query.process.stderr().contains("it answers 503").then_some(()));
    inbox.is_down.store(false, SeqCst);
    await_told(4);
    assert_eq!(
        inbox.told(),
        ["firing First", "resolved First", "firing Second", "resolved Second"]
    );
    assert!(!query.process.stderr().contains("secret"));
}

#[test]
fn a_version_that_the_first_traces_could_not_show_is_told_later_without_a_second_alert() {
    let (world, inbox, runtime) =
        (World::new(1), Inbox::default(), tokio::runtime::Runtime::new().unwrap());
    let (url, start) = (inbox.serve(&runtime), UNIX_EPOCH.elapsed().unwrap().as_secs() + 86_400);
    let _up = world.up_live("--collectors 1 --reach 0");
    let query = Query::start(
        &world,
        &format!("--notify-webhook {url}/secret --notify-alertmanager {url}/am"),
    );
    let pass = |seconds: std::ops::Range<u64>, is_failing: bool| {
        let lines = seconds.flat_map(|second| {
            let failures = [(1, "Usual", second % 3), (2, "Sudden", 2)];
            failures.into_iter().take(1 + usize::from(is_failing)).map(move |(kind, cause, version)| {
                let micros = (start + second) * 1_000_000;
                format!("{kind}{second:04x}|{micros}|1|0|5|pay|charge|h|error=1&exception.type={cause}&version=v{version}\n")
            })
        });
        world.append(0, String::from_iter(lines));
    };
    let differences = || {
        let alerts = inbox.at("/am/api/v2/alerts").pop()?;
        Some(text(&alerts[0]["annotations"]["differences"]))
    };
    pass(0..600, false);
    query.await_traces(600);
    inbox.is_down.store(true, SeqCst);
    pass(600..606, true);
    let status =
        world.await_status("a warning", |it| it["warnings"].to_string().contains("it answers 503"));
    assert!(!status["warnings"].to_string().contains("lacks traces"), "{status}");
    inbox.is_down.store(false, SeqCst);
    assert_eq!(wait_for("the alert", differences), "");
    pass(606..640, true);
    wait_for("the version", || differences().filter(|it| it.starts_with("version=v2")));
    pass(640..740, false);
    let last =
        wait_for("the end", || inbox.at("/secret").pop().filter(|it| it["status"] == "resolved"));
    assert!(text(&last["text"]).contains("version=v2"), "{last}");
    assert_eq!(inbox.told(), ["firing Sudden", "resolved Sudden"]);
}

#[test]
fn each_incident_has_a_key_of_its_own_and_each_webhook_a_ledger() {
    let (inbox, runtime) = (Inbox::default(), tokio::runtime::Runtime::new().unwrap());
    let (url, failures) = (inbox.serve(&runtime), Failures::up_to_now(400).with_usual(0..400));
    let failures = failures.add(340..400, 5.0, DEAD_PEER, ANY);
    let (world, _query) = failures.add(380..400, 5.0, "exception.type=KeyError", ANY).serve(
        &format!("--notify-webhook {url}/secret?team=a --notify-webhook {url}/secret?team=b"),
    );
    wait_for("two alerts for each", || (inbox.told().len() >= 4).then_some(()));
    let posts = inbox.at("/secret");
    let keys = BTreeSet::from_iter(posts.iter().map(|it| text(&it["groupKey"])));
    assert_eq!(keys.len(), 2, "{keys:?}");
    let [starts, ends] = ["startsAt", "endsAt"].map(|it| text(&posts[0]["alerts"][0][it]));
    assert!(ends > starts, "an alert whose record is lost would never expire: {ends}");
    assert_eq!(posts[0]["commonLabels"], posts[0]["alerts"][0]["labels"]);
    wait_for("both ledgers", || (runtime.block_on(settled_ledgers(&world)) == 2).then_some(()));
}

#[test]
fn silence_ends_an_incident_from_before_the_pages_start_also_if_the_spans_clock_is_ahead() {
    assert_silence_ends_an_incident(&World::new(1), "");
}

#[test]
fn silence_ends_an_incident_for_a_page_that_cannot_ask_the_nodes() {
    let world = World::new(1);
    world.etg("certs tls").succeeds();
    assert_silence_ends_an_incident(&world, "--tls tls");
}

fn assert_silence_ends_an_incident(world: &World, flags: &str) {
    let start = UNIX_EPOCH.elapsed().unwrap().as_secs() + 86_400;
    let mut up = world.up_live(&format!("--collectors 1 --reach 0 {flags}"));
    let usual = (0..300).map(|second| (second, "Usual"));
    let failures = usual.chain((0..50).map(|number| (300 + number / 5, "Sudden")));
    let line = |(id, (second, cause)): (u64, (u64, _))| {
        let micros = (start + second) * 1_000_000;
        format!("{id:x}|{micros}|1|0|5|pay|charge|h|error=1&exception.type={cause}\n")
    };
    world.append(0, (1..).zip(failures).map(line).collect::<String>());
    world.await_traces(&mut up, 350);
    let query = Query::start(world, "");
    query.await_traces(350);
    up.runs_until("the incident's end", || {
        get(&query.url, "/api/etg/groups").1["groups"][0]["surge"]["is_ongoing"] == false
    });
}

#[test]
fn prometheus_alerts_on_a_new_and_on_a_surging_group_among_a_bounded_number() {
    let mut failures =
        Failures::default().with_usual(0..400).add(380..400, 5.0, "exception.type=Declined", ANY);
    for number in 0..80 {
        failures = failures.add(399..400, 1.0, &format!("exception.type=Odd\"{number}x"), ANY);
    }
    let (world, query) = failures.add(390..400, 3.0, DEAD_PEER, ANY).serve("");
    let page = String::from_utf8(get_bytes(&query.url, "/metrics").1).unwrap();
    let counts = page.lines().filter(|it| it.starts_with("etg_group_recent_traces"));
    let counts =
        Vec::from_iter(counts.map(|it| it.rsplit(' ').next().unwrap().parse::<u64>().unwrap()));
    assert_eq!((counts.len(), counts.iter().sum::<u64>()), (51, 150 + 100 + 80 + 30));

    let rules = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/monitoring/failure-alerts.yml");
    let scrape = json!([{"job_name": "etg", "static_configs": [{"targets": [query.url.replace("http://", "")]}]}]);
    let config = json!({"global": {"scrape_interval": "1s", "evaluation_interval": "1s"}, "rule_files": [rules], "scrape_configs": scrape});
    let prometheus = Prometheus::start(&config.to_string(), &world.path("")).unwrap();
    let firing = wait_for("two alerts", || {
        let alerts = get(&format!("http://127.0.0.1:{}", prometheus.port), "/api/v1/alerts").1["data"]["alerts"].take();
        let mut firing = Vec::from_iter(
            list(&alerts)
                .iter()
                .map(|it| [&it["labels"]["alertname"], &it["labels"]["cause"]].map(text)),
        );
        firing.sort();
        (firing.len() >= 2).then_some(firing)
    });
    assert_eq!(firing, [["EtgFailureSurge", "Declined"], ["EtgNewFailure", "connection refused"]]);
}

#[test]
fn a_command_lists_the_groups_of_the_default_store() {
    let failures =
        Failures::default().with_usual(0..400).add(340..400, 5.0, DEAD_PEER, (Some(2), None));
    let (world, _) = failures.serve("");
    fs::create_dir(world.path("etg-data")).unwrap();
    fs::rename(world.path("store"), world.path("etg-data/store")).unwrap();
    let printed =
        |command: &str| String::from_utf8(world.etg(command).succeeds().stdout()).unwrap();
    let lines = printed("groups --index index");
    let lines = Vec::from_iter(lines.lines().map(str::trim));
    assert!(
        lines[0].starts_with("300  pay -> fraud: connection refused  surging since 2026-"),
        "{lines:?}"
    );
    assert!(
        lines[1].starts_with("host.name=pay-2: 100% of these")
            && lines[3].starts_with("200  pay charge: Declined"),
        "{lines:?}"
    );
    let json: Value =
        serde_json::from_str(&printed("groups --index index --json --service fraud")).unwrap();
    assert_eq!(
        json!([json["group_count"], json["groups"][0]["comparison"]["differences"][0]["value"]]),
        json!([1, "pay-2"])
    );
    assert!(printed("status").contains("ended") && printed("cat").contains("fraud"));
    assert!(world.etg("cat --store etg-data").fails().contains("etg-data/store"));
}

#[test]
fn a_peer_that_is_down_from_the_first_second_is_told_and_other_steady_failures_are_not() {
    let (inbox, runtime) = (Inbox::default(), tokio::runtime::Runtime::new().unwrap());
    let failures = Failures::up_to_now(40).add(0..40, 5.0, "exception.type=Declined", ANY);
    let failures = failures.add(0..40, 0.5, &DEAD_PEER.replace("fraud", "flaky"), ANY);
    let flags = format!("--notify-webhook {}/secret", inbox.serve(&runtime));
    let (world, _query) = failures.add(0..40, 5.0, DEAD_PEER, ANY).serve(&flags);
    wait_for("the ledger", || (runtime.block_on(settled_ledgers(&world)) == 1).then_some(()));
    let [post] = &inbox.at("/secret")[..] else { panic!("{:?}", inbox.told()) };
    assert_eq!(post["commonLabels"]["peer"], "fraud");
    assert!(
        text(&post["text"]).contains("200 traces failed in 40 s. It began with the first spans"),
        "{post}"
    );
}
