//! Asking a cluster how it is doing, as a script and as Prometheus would.

use serde_json::Value;

use super::{Node, World, wait_for};

impl World {
    /// What a command prints as JSON, whatever it exits with.
    #[track_caller]
    pub fn json(&self, arguments: &str) -> Value {
        let mut command = self.etg(&format!("{arguments} --store store --json"));
        command.exits();
        let printed = serde_json::from_slice(&command.stdout());
        printed.unwrap_or_else(|error| panic!("{error}: {}", command.stderr()))
    }

    /// The first snapshot of `etg status` that `holds`.
    #[track_caller]
    pub fn await_status(&self, what: &str, holds: impl Fn(&Value) -> bool) -> Value {
        wait_for(what, || Some(self.json("status")).filter(&holds))
    }

    #[track_caller]
    pub fn await_condition(&self, condition: &str) -> Value {
        self.await_status(condition, |status| status["verdict"]["condition"] == condition)
    }

    pub fn assemblers(&self) -> Vec<Node> {
        self.nodes().into_iter().filter(|node| !node.is_collector()).collect()
    }
}

/// The status code and the body, if `address` answers.
pub fn http_get(address: &str, path: &str) -> Option<(u16, String)> {
    let request = ureq::get(format!("http://{address}{path}")).config();
    let mut reply = request.http_status_as_error(false).proxy(None).build().call().ok()?;
    Some((reply.status().as_u16(), reply.body_mut().read_to_string().ok()?))
}

impl Node {
    /// The value of a series, which is named with its labels.
    pub fn metric(&self, series: &str) -> Option<f64> {
        let (_, page) = http_get(&self.metrics, "/metrics")?;
        page.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' ')?.parse().ok())
    }
}
