//! Until the index has what the store had at its start, no answer passes for complete.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use etg_harness::Fate;

use super::{Query, agent, generated, get, get_bytes, list, text};
use crate::harness::{World, count_traces, linger, span, wait_for};

/// A store whose index cannot get past the middle.
pub struct Holed {
    pub world: World,
    pub first_id: String,
    pub last_id: String,
    part: PathBuf,
}

impl Holed {
    pub fn new() -> Self {
        let world = World::new(1);
        let [first_id, last_id] = ["a", "b"].map(String::from);
        let parts = || {
            let is_part = |file: &PathBuf| file.extension().is_some_and(|it| it == "part");
            files(world.path("store")).into_iter().filter(is_part)
        };
        let mut up = world.up_live("--collectors 1 --reach 5");
        world.append(0, span(&first_id, 1, "pay", "error=1"));
        world.pad_streams(10);
        wait_for("the first trace", || (count_traces(&world.cat()) == 1).then_some(()));
        let early: Vec<_> = parts().collect();
        world.append(0, span(&last_id, 2, "refund", "error=1"));
        world.end_streams();
        up.succeeds();
        let part = parts().filter(|part| !early.contains(part)).min().unwrap();
        fs::rename(&part, world.path("part")).unwrap();
        Self { world, first_id, last_id, part }
    }

    pub fn mend(&self) {
        fs::rename(self.world.path("part"), &self.part).unwrap();
    }
}

fn files(path: PathBuf) -> Vec<PathBuf> {
    let Ok(entries) = fs::read_dir(&path) else { return vec![path] };
    entries.flat_map(|entry| files(entry.unwrap().path())).collect()
}

#[test]
fn what_is_asked_at_once_of_an_empty_index_is_never_denied() {
    let (world, _) = generated("lines", "--spans 200000 --failing 0.2");
    let output = String::from_utf8(world.cat()).unwrap();
    let (last_id, _) = output.lines().rev().find_map(|line| line.split_once('|')).unwrap();
    let query = Query::start(&world, "");
    let ask = || get(&query.url, &format!("/api/traces/{last_id}")).0;
    assert_eq!(wait_for("an answer", || Some(ask()).filter(|&status| status != 503)), 200);
}

#[test]
fn an_index_that_cannot_catch_up_says_why_and_gives_only_what_it_has_found() {
    let store = Holed::new();
    let Holed { world, first_id, last_id, .. } = &store;
    let times = "query.startTimeMin=1970-01-01T00:00:00Z&query.startTimeMax=2100-01-01T00:00:00Z";
    let by_id = |id: &str| {
        ["traces/@", "v3/traces/@", "etg/traces/@", "etg/traces/@/download"]
            .map(|path| format!("/api/{}", path.replace('@', id)))
    };
    let lists = [
        "services",
        "services/checkout/operations",
        "operations?service=checkout",
        "dependencies",
        "traces?service=checkout",
        &format!("traces?traceID={last_id}"),
        "v3/services",
        "v3/operations",
        &format!("v3/traces?{times}"),
        &format!("v3/trace-summaries?{times}"),
        "etg/groups",
        "etg/groups/1",
        "etg/traces",
    ];
    let refused = [&by_id(last_id)[..], &lists.map(|path| format!("/api/{path}"))].concat();
    let check = || {
        let query = Query::start(world, "");
        wait_for("trouble", || query.get("/api/etg/status")["index"]["trouble"].as_str().map(drop));
        std::thread::scope(|scope| {
            for url in refused.iter().map(|path| format!("{}{path}", query.url)) {
                scope.spawn(move || {
                    let mut reply = agent().get(&url).call().unwrap();
                    assert_eq!(reply.status(), 503, "{url}");
                    assert!(reply.headers().contains_key("retry-after"));
                    let body = reply.body_mut().read_to_string().unwrap();
                    assert!(body.contains("not caught up") && body.contains(".part"), "{body}");
                    assert_eq!(body.contains("httpCode"), url.contains("/v3/"), "{body}");
                });
            }
        });
        for path in by_id(first_id).into_iter().chain(["/api/services?incomplete=1".into()]) {
            let reply = agent().get(format!("{}{path}", query.url)).call().unwrap();
            assert!(reply.status() == 200 && reply.headers().contains_key("etg-incomplete"));
        }
        let found = query.get(&by_id(first_id)[0]);
        assert!(text(&found["data"][0]["warnings"][0]).contains("catching up"));
        assert_eq!(get_bytes(&query.url, "/readyz").0, 503);
        query
    };
    // With an empty index, and then with an old one.
    drop(check());
    let query = check();

    store.mend();
    wait_for("readiness", || (get_bytes(&query.url, "/readyz").0 == 200).then_some(()));
    refused.iter().for_each(|path| assert_eq!(get_bytes(&query.url, path).0, 200, "{path}"));
    assert!(list(&query.get(&by_id(first_id)[0])["data"][0]["warnings"]).is_empty());
    assert_eq!(get(&query.url, "/api/traces/1").0, 404);
}

/// The part is missing when it is first fetched, and back when the index looks whether it is lost. Fetching it then takes
/// as long as this test says.
#[test]
fn an_index_is_not_ready_before_it_has_read_a_part_that_was_put_back() {
    let mut world = World::new(1);
    let [is_missing, is_slow, is_fetched] = [(); 3].map(|()| Arc::new(AtomicBool::new(false)));
    let flags = [&is_missing, &is_slow, &is_fetched].map(Arc::clone);
    let _bucket = crate::bucket::serve(&mut world, move |method, path| {
        let [is_missing, is_slow, is_fetched] = &flags;
        match method {
            _ if !path.ends_with(".part") => {}
            "HEAD" => is_missing.store(false, Relaxed),
            _ if is_missing.load(Relaxed) => return Fate::Refuse(404),
            _ if is_slow.load(Relaxed) => {
                is_fetched.store(true, Relaxed);
                wait_for("the test", || (!is_slow.load(Relaxed)).then_some(()));
            }
            _ => {}
        }
        Fate::Pass
    });
    world.append(0, span("a", 1, "pay", "error=1"));
    world.up("--collectors 1").succeeds();
    is_missing.store(true, Relaxed);
    is_slow.store(true, Relaxed);

    let query = Query::start(&world, "");
    wait_for("the second fetch", || is_fetched.load(Relaxed).then_some(()));
    linger(1);
    assert_eq!(get_bytes(&query.url, "/readyz").0, 503, "it is ready without the part");
    is_slow.store(false, Relaxed);
    wait_for("readiness", || (get_bytes(&query.url, "/readyz").0 == 200).then_some(()));
    query.get("/api/traces/a");
}

#[test]
fn a_store_that_does_not_answer_is_not_taken_for_an_empty_one() {
    let (mut world, is_down) = (World::new(1), Arc::new(AtomicBool::new(false)));
    let flag = Arc::clone(&is_down);
    let judge =
        move |_: &str, _: &str| if flag.load(Relaxed) { Fate::Refuse(503) } else { Fate::Pass };
    let _bucket = crate::bucket::serve(&mut world, judge);
    world.append(0, span("a", 1, "pay", "error=1"));
    world.up("--collectors 1").succeeds();
    is_down.store(true, Relaxed);
    let query = Query::start(&world, "");
    for path in ["/api/traces/a", "/api/services", "/readyz"] {
        assert_eq!(get_bytes(&query.url, path).0, 503, "{path}");
    }
    is_down.store(false, Relaxed);
    wait_for("readiness", || (get_bytes(&query.url, "/readyz").0 == 200).then_some(()));
    query.get("/api/traces/a");
}
