//! `etg query`: its index, who may ask it, Jaeger's API beside a real Jaeger, and the page in
//! Chromium.

mod access;
mod alertmanager;
mod blame;
mod browser;
mod caps;
mod catch_up;
mod delayed;
mod dense;
mod held;
mod incidents;
mod index;
mod jaeger;
mod keep;
mod late;
mod lists;
mod odd_spans;
mod on_call;
mod one_screen;
mod paging;
mod rates;
mod reading_a_trace;
pub mod recent;
mod rules;
mod sampled;
mod sampled_apart;
mod search_box;
mod searches;
mod sharing;
mod size;
mod slow_causes;
mod store_faults;
mod tenants;
mod told;

use std::fs;

use serde_json::Value;

use crate::harness::{Process, World, count_traces, wait_for};

/// A running `etg query`.
pub struct Query {
    pub process: Process,
    url: String,
}

impl Query {
    /// Its cache is in the world's folder.
    pub fn start(world: &World, flags: &str) -> Self {
        let listen = if flags.contains("--listen") { "" } else { "--listen 127.0.0.1:0" };
        let cache = world.path("cache");
        let variables = [("XDG_CACHE_HOME", cache.to_str().unwrap())];
        let mut process =
            world.etg_with(&format!("query --store store {listen} {flags}"), &variables);
        let url = wait_for("its address", || {
            assert!(process.is_running(), "{}", process.stderr());
            Some(String::from_utf8(process.stdout()).ok()?.strip_suffix('\n')?.to_owned())
        });
        Self { process, url }
    }

    /// Starts it, and waits until it has all of a store that has ended.
    fn of_ended(world: &World, flags: &str) -> Self {
        let query = Self::start(world, flags);
        query.await_end();
        query
    }

    pub fn await_end(&self) {
        let has_ended = || get(&self.url, "/api/etg/status").1["index"]["has_ended"] == true;
        wait_for("the index to reach the end", || has_ended().then_some(()));
    }

    pub fn signal(&self, signal: etg_harness::Signal) {
        self.process.signal(signal);
    }

    pub fn await_traces(&self, traces: u64) {
        let has_them = || get(&self.url, "/api/etg/status").1["traces"] == traces;
        wait_for(&format!("{traces} traces in the index"), || has_them().then_some(()));
    }

    #[track_caller]
    pub fn get(&self, path: &str) -> Value {
        let (status, json) = get(&self.url, path);
        assert_eq!(status, 200, "{path}: {json}");
        json
    }

    /// The IDs that the page's search finds, over all its pages.
    pub fn search(&self, words: &str) -> Vec<String> {
        let (mut ids, mut before) = (Vec::new(), Some(String::new()));
        while let Some(place) = before {
            let found = self.get(&format!("/api/etg/traces?q={}&before={place}", escape(words)));
            ids.extend(list(&found["traces"]).iter().map(|trace| text(&trace["id"])));
            before = found["next"].as_str().map(Into::into);
        }
        ids
    }
}

fn agent() -> ureq::Agent {
    let tls = ureq::tls::TlsConfig::builder().disable_verification(true).build();
    let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
    config.tls_config(tls).build().into()
}

fn get_bytes(url: &str, path: &str) -> (u16, Vec<u8>) {
    let mut reply = agent().get(format!("{url}{path}")).call().unwrap();
    (reply.status().as_u16(), reply.body_mut().with_config().read_to_vec().unwrap())
}

fn get(url: &str, path: &str) -> (u16, Value) {
    let (status, bytes) = get_bytes(url, path);
    (status, serde_json::from_slice(&bytes).unwrap_or_else(|error| panic!("{path}: {error}")))
}

fn escape(text: &str) -> String {
    text.bytes().map(|byte| format!("%{byte:02x}")).collect()
}

fn list(value: &Value) -> &[Value] {
    value.as_array().map_or(&[], Vec::as_slice)
}

fn text(value: &Value) -> String {
    value.as_str().unwrap_or_default().into()
}

/// A store of made-up traffic, and the number of its traces.
pub fn generated(input: &str, flags: &str) -> (World, u64) {
    let world = World::new(0);
    world
        .etg(&format!("generate streams --streams 2 --reach 2000 --format {input} {flags}"))
        .succeeds();
    world.up(&format!("--collectors 2 --reach 2000 --input {input}")).succeeds();
    let traces = match input {
        "lines" => count_traces(&world.cat()),
        _ => otlp_json(&world).lines().count() as u64,
    };
    fs::remove_dir_all(world.path("streams")).unwrap();
    (world, traces)
}

fn otlp_json(world: &World) -> String {
    String::from_utf8(world.etg("cat --store store --format otlp-json").succeeds().stdout())
        .unwrap()
}

/// A minute of the sale, with the incident in its last 20 seconds.
fn incident() -> (World, u64) {
    generated("lines", "--rate 10000 --seconds 60 --burst 40s,1m,0.2")
}

/// One trace: a root, and `spans` calls in chains of 100, of which the very last fails.
fn giant(id: &str, spans: u64) -> String {
    let call = |n: u64| {
        let (parent, tags) =
            (if n % 100 == 1 { 0 } else { n - 1 }, ["n=", "error=1&n="][usize::from(n == spans)]);
        format!(
            "{id}|{}|{:x}|{:x}|50|service-{}|call {n}|host|{tags}{n}\n",
            1000 + n,
            n + 1,
            parent + 1,
            n % 7
        )
    };
    format!("{id}|1000|1|0|{}|web|GET /|host|\n", spans + 50)
        + &(1..=spans).map(call).collect::<String>()
}
