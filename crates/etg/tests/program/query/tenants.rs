//! Groups, alerts and the page, for each tenant.

use std::time::UNIX_EPOCH;

use serde_json::{Value, json};

use super::browser::{after, open};
use super::told::Inbox;
use super::{Query, get_bytes, list, text};
use crate::harness::{World, wait_for};

const FLAGS: &str = "--input otlp-json --collectors 1 --reach-time 200ms --hold 0s";
/// A name that would be markup in the page, and the end of a label in the metrics.
const STAGING: &str = "<img src=x>\"staging\"\n";

/// Writes traces of one span, on a clock that is a day ahead and runs fast.
struct Traffic<'a> {
    world: &'a World,
    second: u64,
    traces: u64,
}

impl<'a> Traffic<'a> {
    fn new(world: &'a World) -> Self {
        Self { world, second: UNIX_EPOCH.elapsed().unwrap().as_secs() + 86_400, traces: 0 }
    }

    /// For so many `seconds`, each of the `tenants` has so many traces a second. They fail unless they `are_slow`.
    fn pass(&mut self, seconds: u64, tenants: &[(&str, u64)], are_slow: bool) {
        let mut lines = String::new();
        for _ in 0..seconds {
            self.second += 1;
            for &(tenant, traces) in tenants {
                let (end, millis) = (self.second * 1_000_000_000, if are_slow { 900 } else { 1 });
                let spans = Vec::from_iter((0..traces).map(|_| {
                    self.traces += 1;
                    json!({
                        "traceId": format!("{:032x}", self.traces), "spanId": "0000000000000001", "name": "charge",
                        "startTimeUnixNano": end - millis * 1_000_000, "endTimeUnixNano": end,
                        "status": {"code": if are_slow { 0 } else { 2 }},
                    })
                }));
                let attributes = [("service.name", "pay"), ("deployment.environment.name", tenant)]
                    .map(|(key, text)| json!({"key": key, "value": {"stringValue": text}}));
                let resource = json!({"resource": {"attributes": attributes}, "scopeSpans": [{"spans": spans}]});
                lines += &format!("{}\n", json!({"resourceSpans": [resource]}));
            }
        }
        self.world.append(0, lines);
    }
}

/// The tenant and the traces of each group.
fn tallies(overview: &Value) -> Vec<(String, u64)> {
    let tally = |it: &Value| (text(&it["tenant"]), it["traces"].as_u64().unwrap());
    let mut all = Vec::from_iter(list(&overview["groups"]).iter().map(tally));
    all.sort();
    all
}

#[test]
fn a_surge_in_one_tenant_alerts_only_that_and_the_page_can_be_narrowed() {
    let (world, inbox, runtime) =
        (World::new(1), Inbox::default(), tokio::runtime::Runtime::new().unwrap());
    let (_up, mut traffic) = (world.up_live(FLAGS), Traffic::new(&world));
    traffic.pass(300, &[("prod", 1), (STAGING, 1), ("", 1)], false);
    let query = Query::start(&world, &format!("--notify-webhook {}/hook", inbox.serve(&runtime)));
    query.await_traces(900);
    traffic.pass(10, &[("prod", 1), (STAGING, 100), ("", 1)], false);
    query.await_traces(1_920);
    let alert = wait_for("the alert", || inbox.at("/hook").pop());
    assert_eq!(alert["alerts"][0]["labels"]["tenant"], STAGING);
    assert!(text(&alert["text"]).contains("\nTenant: `&lt;img src=x&gt;\"staging\" `\n"));

    let all = [(STAGING.into(), 1_300), ("none".into(), 310), ("prod".into(), 310)];
    assert_eq!(tallies(&world.json("groups")), all);
    let narrowed = query.get("/api/etg/groups?tenant=prod");
    assert_eq!(tallies(&narrowed), all[2..]);
    assert_eq!(narrowed["groups"][0]["surge"], Value::Null);
    assert_eq!(tallies(&world.json("groups --tenant none")), all[1..2]);
    let traces = query.get("/api/etg/traces?tenant=prod&limit=1000");
    assert_eq!(
        Vec::from_iter(list(&traces["traces"]).iter().map(|it| &it["tenant"])),
        ["prod"; 310]
    );
    let metrics = String::from_utf8(get_bytes(&query.url, "/metrics").1).unwrap();
    let surging =
        metrics.lines().filter(|it| it.starts_with("etg_group_surging") && it.ends_with(" 1"));
    let [surging] = Vec::from_iter(surging)[..] else { panic!("{metrics}") };
    assert!(surging.ends_with(r#",tenant="<img src=x>\"staging\"\n"} 1"#), "{surging}");

    let browser = open(&world, &query.url);
    after(&browser, "", ".headline .tenant", "<img src=x>\"staging\"");
    browser.click("#tenant option[value=prod]").unwrap();
    after(&browser, "", ".headline", "310 error traces");
    after(&browser, "2", "#tenant option:checked", "prod");
    assert_eq!(browser.errors().unwrap(), [""; 0]);
    assert_eq!(inbox.at("/hook").len(), 1);
}

#[test]
fn slow_traces_alert_for_their_own_tenant() {
    let (world, inbox, runtime) =
        (World::new(1), Inbox::default(), tokio::runtime::Runtime::new().unwrap());
    let _up = world.up_live(&format!("{FLAGS} --keep-slower-than 500ms"));
    let mut traffic = Traffic::new(&world);
    traffic.pass(300, &[("prod", 1), ("staging", 1)], true);
    let query = Query::start(&world, &format!("--notify-webhook {}/hook", inbox.serve(&runtime)));
    let await_slow = |traces: u64| {
        wait_for("them", || (query.get("/api/etg/status")["slow_traces"] == traces).then_some(()));
    };
    await_slow(600);
    traffic.pass(10, &[("prod", 1), ("staging", 50)], true);
    await_slow(1_110);
    let labels = wait_for("the alert", || inbox.at("/hook").pop())["alerts"][0]["labels"].take();
    assert_eq!([&labels["alertname"], &labels["tenant"]], ["EtgSlowSurge", "staging"]);
    for (tenant, traces, surges) in [("", 1_110, true), ("prod", 310, false)] {
        let slow = query.get(&format!("/api/etg/groups?tenant={tenant}"))["slow"].take();
        assert_eq!((slow["traces"].as_u64(), slow["surge"].is_object()), (Some(traces), surges));
    }
    let sites = query.get("/api/etg/slow")["sites"].take();
    assert_eq!(Vec::from_iter(list(&sites).iter().map(|it| &it["tenant"])), ["staging", "prod"]);
}

#[test]
fn a_store_without_the_attribute_keeps_its_groups_until_it_is_reconfigured() {
    let world = World::new(1);
    let mut traffic = Traffic::new(&world);
    let up = world.up_live(&format!("{FLAGS} --tenant-attribute="));
    traffic.pass(1, &[("prod", 1), ("staging", 1)], false);
    Query::start(&world, "").await_traces(2);
    drop(up);
    world.kill_everything();
    assert!(
        world.up(&format!("{FLAGS} --tenant-attribute team")).fails().contains("etg reconfigure")
    );
    let (query, _up) = (Query::start(&world, ""), world.up_live(FLAGS));
    traffic.pass(1, &[("prod", 1)], false);
    query.await_traces(3);
    let mut change =
        world.etg("reconfigure --store store --tenant-attribute deployment.environment");
    let printed = String::from_utf8(change.succeeds().stdout()).unwrap();
    assert!(printed.contains("--tenant-attribute ''\n"), "{printed}");
    traffic.pass(1, &[("prod", 1)], false);
    query.await_traces(4);
    assert_eq!(tallies(&query.get("/api/etg/groups")), [("none".into(), 3), ("prod".into(), 1)]);
}
