//! A shop whose services have replicas, versions and tenants, beside an `etg up` of its own.
//!
//! ```text
//! frontend --> checkout (2) --> coupons (no spans)
//!                  |----------> inventory (3)
//!                  '----------> payments (3) --> fraud, bank (no spans)
//! ```

use std::collections::BTreeMap;
use std::path::Path;
use std::process::Command;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use etg_harness::{Daemon, free_port, interrupt};
use serde_json::{Value, json};
use tiny_http::{Response, Server};

use super::cases::{Fault, USUAL};
use crate::install::Programs;

const REPLICAS: [(&str, usize); 5] =
    [("frontend", 1), ("checkout", 2), ("inventory", 3), ("payments", 3), ("fraud", 1)];
const ORDERS_PER_SECOND: f64 = 20.0;
const TENANTS: u8 = 12;
const POLICIES: [&str; 2] = ["--keep-slower-than=600ms", "--keep-percent=25"];

/// Each alert that the webhook has got, with when.
type Alerts = Arc<Mutex<Vec<(Instant, Value)>>>;

pub struct Fleet {
    frontend_port: u16,
    page_port: u16,
    pub alerts: Alerts,
    _daemons: Vec<Daemon>,
}

impl Fleet {
    pub fn start(etg: &Path, folder: &Path, has_policies: bool) -> Result<Self> {
        let (programs, alerts) = (Programs::install(&folder.join("services"))?, Alerts::default());
        let (otlp_port, page_port, outside_port) =
            (free_port()?, free_port()?, serve_outside(alerts.clone())?);
        let mut up = Command::new(etg);
        up.args(["up", "--store"])
            .arg(folder.join("store"))
            .arg("--run-dir")
            .arg(folder.join("run"));
        up.args([
            format!("--listen-otlp=127.0.0.1:{otlp_port}"),
            format!("--page=127.0.0.1:{page_port}"),
        ]);
        up.args(if has_policies { &POLICIES[..] } else { &[] });
        up.arg(format!("--notify-webhook=http://127.0.0.1:{outside_port}/hook"))
            .env("no_proxy", "*");
        let mut daemons = vec![Daemon::start(&up, &folder.join("etg.log"))?];
        daemons[0].wait_for_port(otlp_port)?;

        let mut ports = BTreeMap::from(["coupons", "bank"].map(|name| (name, vec![outside_port])));
        for (service, replicas) in REPLICAS {
            ports.insert(service, (0..replicas).map(|_| free_port()).collect::<Result<_, _>>()?);
        }
        for (service, _) in REPLICAS {
            for (number, &port) in ports[service].iter().enumerate() {
                let version = if number == 2 { "2.3.0" } else { "2.2.0" };
                let mut python = programs.python("replica.py");
                python
                    .envs([
                        ("OTEL_SERVICE_NAME", service),
                        ("OTEL_EXPORTER_OTLP_PROTOCOL", "http/protobuf"),
                        ("no_proxy", "*"),
                    ])
                    .envs([("OTEL_METRICS_EXPORTER", "none"), ("OTEL_LOGS_EXPORTER", "none")])
                    .env("OTEL_EXPORTER_OTLP_ENDPOINT", format!("http://127.0.0.1:{otlp_port}"))
                    .env(
                        "OTEL_RESOURCE_ATTRIBUTES",
                        format!("host.name={service}-{number},service.version={version}"),
                    )
                    .envs([
                        ("SHOP_PORT", port.to_string()),
                        ("SHOP_PORTS", json!(ports).to_string()),
                    ]);
                let mut replica =
                    Daemon::start(&python, &folder.join(format!("{service}-{number}.log")))?;
                replica.wait_for_port(port)?;
                daemons.push(replica);
            }
        }
        Ok(Self { frontend_port: ports["frontend"][0], page_port, alerts, _daemons: daemons })
    }

    /// Places orders at random times for so long, with these `faults` besides the usual ones.
    pub fn trade(&self, faults: &[Fault], seconds: u64) -> Result<()> {
        let faults = Value::from_iter(USUAL.iter().chain(faults).map(Fault::json)).to_string();
        let (mut due, end) = (Instant::now(), Instant::now() + Duration::from_secs(seconds));
        while due < end {
            interrupt::check()?;
            thread::sleep(due.saturating_duration_since(Instant::now()));
            let order = ureq::get(format!("http://127.0.0.1:{}/frontend", self.frontend_port))
                .header("x-faults", &faults)
                .header("x-tenant", format!("t{:02}", fastrand::u8(..TENANTS)))
                .header("x-plan", ["free", "team", "team", "enterprise"][fastrand::usize(..4)]);
            // Failed orders are the point.
            thread::spawn(move || _ = order.config().proxy(None).build().call());
            due += Duration::from_secs_f64(-(1.0 - fastrand::f64()).ln() / ORDERS_PER_SECOND);
        }
        Ok(())
    }

    /// What the page's API has at `path`.
    pub fn get(&self, path: &str) -> Result<Value> {
        let request = ureq::get(format!("http://127.0.0.1:{}/api/etg/{path}", self.page_port));
        Ok(request.config().proxy(None).build().call()?.body_mut().read_json()?)
    }
}

/// Serves the third parties, which do what a request's query says, and the webhook. Returns the port.
fn serve_outside(alerts: Alerts) -> Result<u16> {
    let server = Server::http("127.0.0.1:0").map_err(anyhow::Error::from_boxed)?;
    let port = server.server_addr().to_ip().context("no port")?.port();
    let answer = move |mut request: tiny_http::Request| {
        if let Ok(Value::Object(mut body)) = serde_json::from_reader(request.as_reader()) {
            let new = body["alerts"].take().as_array().cloned().unwrap_or_default();
            alerts.lock().unwrap().extend(new.into_iter().map(|alert| (Instant::now(), alert)));
        }
        let number = |name| {
            request
                .url()
                .split(['?', '&'])
                .find_map(|it| it.strip_prefix(name)?.parse::<u16>().ok())
        };
        thread::sleep(Duration::from_secs(number("sleep=").unwrap_or(0).into()));
        let status = number("status=").unwrap_or(200);
        _ = request.respond(Response::empty(status));
    };
    thread::spawn(move || {
        for request in server.incoming_requests() {
            let answer = answer.clone();
            thread::spawn(move || answer(request));
        }
    });
    Ok(port)
}
