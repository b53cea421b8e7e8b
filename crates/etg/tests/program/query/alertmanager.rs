//! Overlapping incidents whose truth is known, from a cluster through `etg query` and a real Alertmanager to its receiver.
//!
//! `etg-query`'s `incident_tests` play many more seeds and faults, without processes.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::UNIX_EPOCH;

use etg_harness::Alertmanager;
use rustix::process::Signal;
use serde_json::{Value, json};

use super::told::Inbox;
use super::{Query, list, text};
use crate::harness::{World, linger, wait_for};

const SEED: u64 = 62;
/// Each with the seconds by which its clock is ahead.
const SERVICES: [(&str, u64); 3] = [("cart", 0), ("mail", 0), ("pay", 90)];

struct Shop<'a> {
    world: &'a World,
    random: fastrand::Rng,
    second: u64,
    /// By service, on its own clock. One that goes on has no end.
    incidents: BTreeMap<&'static str, Range<u64>>,
}

impl Shop<'_> {
    fn write_second(&mut self) {
        let mut lines = String::new();
        for (service, ahead) in SERVICES.into_iter().chain([("steady", 0)]) {
            let second = self.second + ahead;
            let is_failing = self.incidents.get(service).is_some_and(|it| it.contains(&second));
            for _ in 0..self.random.u8(4..8) * u8::from(is_failing || service == "steady") {
                let id = self.random.u64(1..);
                lines += &format!("{id:x}|{second}000000|1|0|5|{service}|work|h|error=1\n");
            }
        }
        self.world.append(0, lines);
        self.second += 1;
    }

    fn run_for(&mut self, seconds: Range<u64>) {
        for _ in 0..self.random.u64(seconds) {
            self.write_second();
            linger(1);
        }
    }

    #[track_caller]
    fn run_until(&mut self, what: &str, is_done: impl Fn() -> bool) {
        wait_for(what, || {
            self.run_for(1..2);
            is_done().then_some(())
        });
    }
}

#[test]
fn each_incident_reaches_a_receiver_once_and_is_resolved_only_after_its_end() {
    let (world, inbox, runtime) =
        (World::new(1), Inbox::default(), tokio::runtime::Runtime::new().unwrap());
    let config = json!({
        "route": {"receiver": "pager", "group_by": ["..."], "group_wait": "1s", "group_interval": "1s"},
        "receivers": [{"name": "pager", "webhook_configs": [{"url": inbox.serve(&runtime)}]}],
    });
    let alertmanager = Alertmanager::start(&config.to_string(), &world.path("")).unwrap();
    let flags = format!("--notify-alertmanager http://127.0.0.1:{}", alertmanager.port);
    let alerts_of = |service: &str| -> Vec<Value> {
        let alerts = inbox.at("/").into_iter().map(|mut it| it["alerts"][0].take());
        alerts.filter(|it| it["labels"]["service"] == service).collect()
    };
    let have_all = |count| SERVICES.iter().all(|it| alerts_of(it.0).len() >= count);

    let _up = world.up_live("--collectors 1 --reach 0");
    let second = UNIX_EPOCH.elapsed().unwrap().as_secs() - 300;
    let random = fastrand::Rng::with_seed(SEED);
    let mut shop = Shop { world: &world, random, second, incidents: BTreeMap::new() };
    (0..300).for_each(|_| shop.write_second());
    let mut query = Query::start(&world, &flags);
    // That backlog is no calm on a clock that is ahead, and an incident needs 10 s of it.
    query.await_traces(std::fs::read_to_string(world.stream(0)).unwrap().lines().count() as u64);
    shop.run_for(14..16);
    let [mut starts, mut ends] = [SERVICES; 2];
    [&mut starts, &mut ends].into_iter().for_each(|it| shop.random.shuffle(it));
    for (service, ahead) in starts {
        shop.run_for(1..3);
        shop.incidents.insert(service, shop.second + ahead..u64::MAX);
    }
    shop.run_until("all alerts", || have_all(1));

    world.collectors()[0].signal(Signal::STOP);
    shop.run_for(10..15);
    query.process.signal(Signal::KILL);
    query.process.exits();
    world.collectors()[0].signal(Signal::CONT);
    shop.run_for(2..4);
    let query = Query::start(&world, &flags);
    shop.run_until("the new server", || query.get("/api/etg/status")["has_caught_up"] == true);
    for (service, ahead) in ends {
        shop.run_for(2..5);
        assert_eq!(alerts_of(service).len(), 1, "{:?}", alerts_of(service));
        shop.incidents.get_mut(service).unwrap().end = shop.second + ahead;
    }
    shop.run_until("all resolutions", || have_all(2));

    assert!(alerts_of("steady").is_empty());
    for (service, truth) in &shop.incidents {
        let alerts = alerts_of(service);
        assert_eq!(Vec::from_iter(alerts.iter().map(|it| &it["status"])), ["firing", "resolved"]);
        for link in alerts.iter().map(|it| text(&it["generatorURL"])) {
            let page = query.get(&format!("/api/etg/groups?{}", link.split_once('?').unwrap().1));
            let group = list(&page["groups"]).iter().find(|it| it["service"] == *service).unwrap();
            let shown = ["start_second", "end_second"].map(|it| group["surge"][it].as_u64());
            assert_eq!(shown, [truth.start, truth.end].map(Some), "{link}");
        }
    }
}
