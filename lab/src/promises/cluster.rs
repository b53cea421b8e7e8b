//! Starts the program, finds its nodes and reads their memory.

use crate::promises::{
    plan::ERROR_RULE,
    proxy::Proxy,
    scenario::{Input, Scenario},
    tools::{Process, free_addr},
};
use anyhow::{Result, ensure};
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use std::{fs, path::PathBuf, process::Command};

pub const ASSEMBLERS: usize = 4;

/// Where one scenario's program, streams and store are.
pub struct Site {
    pub etg: PathBuf,
    pub dir: PathBuf,
    pub streams: String,
    pub store: String,
    pub bucket_link: Option<Proxy>,
}

#[derive(Clone)]
pub struct Node {
    pub collector: bool,
    pub id: u64,
    pub pid: i32,
}

impl Site {
    pub fn etg(&self, args: &[&str]) -> Command {
        let mut command = Command::new(&self.etg);
        let log = fs::File::options().create(true).append(true).open(self.dir.join("log"));
        command
            .args(args)
            .args(["--store", &self.store])
            .stderr(log.expect("the scenario's folder exists"));
        if let Some(link) = &self.bucket_link {
            command.env("AWS_ENDPOINT", format!("http://{}", link.addr));
            command.envs([
                ("AWS_ALLOW_HTTP", "true"),
                ("AWS_REGION", "us-east-1"),
                ("AWS_ACCESS_KEY_ID", "test"),
                ("AWS_SECRET_ACCESS_KEY", "testsecret"),
            ]);
        }
        command
    }

    /// Guards against an ID that another process has taken since.
    pub fn owns(&self, pid: i32) -> bool {
        fs::read(format!("/proc/{pid}/cmdline"))
            .is_ok_and(|line| String::from_utf8_lossy(&line).contains(&self.store))
    }

    pub fn signal(&self, pid: i32, signal: Signal) {
        if self.owns(pid) {
            kill(Pid::from_raw(pid), signal).ok();
        }
    }

    /// The live nodes in a run folder's `nodes.json`.
    pub fn nodes(&self, run: &str) -> Vec<Node> {
        let bytes = fs::read(self.dir.join(run).join("nodes.json")).unwrap_or_default();
        let list: Vec<serde_json::Value> = serde_json::from_slice(&bytes).unwrap_or_default();
        let node = |entry: &serde_json::Value| {
            Some(Node {
                collector: entry["role"] == "collector",
                id: entry["id"].as_u64()?,
                pid: entry["pid"].as_i64()? as i32,
            })
        };
        list.iter().filter_map(node).filter(|node| self.owns(node.pid)).collect()
    }

    fn with_settings(&self, verb: &str, scenario: &Scenario) -> Command {
        let input = match scenario.input {
            Input::Lines => "lines",
            Input::Proto => "otlp-proto",
            Input::Json => "otlp-json",
        };
        let mut command = self.etg(&[
            verb,
            "--streams",
            &self.streams,
            "--input",
            input,
            "--error-rule",
            ERROR_RULE,
        ]);
        let reach = scenario.reach_rows.div_ceil(scenario.rows_per_record());
        match scenario.reach_time_s {
            Some(reach_s) => command.arg(format!("--reach-time={reach_s}s")),
            None => command.arg(format!("--reach={reach}")),
        };
        match (scenario.reach_time_s, scenario.horizon) {
            (Some(_), false) => command.arg("--horizon=0"),
            (None, true) => command.arg(format!("--horizon-lines={}", 5 * reach)),
            (Some(_), true) => command.arg(format!("--horizon={}s", scenario.horizon_s)),
            (None, false) => &mut command,
        };
        command
    }

    pub fn up(&self, scenario: &Scenario, run: &str, collectors: usize) -> Result<Process> {
        let mut command = self.with_settings("up", scenario);
        command.arg("--run-dir").arg(self.dir.join(run));
        command.args([format!("--collectors={collectors}"), format!("--assemblers={ASSEMBLERS}")]);
        command.args(
            ["--memory", "--assembler-memory"]
                .map(|flag| format!("{flag}={}", scenario.memory_bytes)),
        );
        command.args((!scenario.restart).then_some("--no-restart"));
        if scenario.kafka {
            command.arg("--stop-file").arg(self.dir.join("stop"));
        } else {
            command.arg("--follow");
        }
        Process::start(&mut command)
    }

    /// Returns the nodes, and for each assembler its links: to collectors, assemblers, any bucket.
    pub fn start_by_hand(&self, scenario: &Scenario) -> Result<(Vec<Process>, Vec<Vec<Proxy>>)> {
        ensure!(self.with_settings("init", scenario).status()?.success(), "etg init failed");
        let addrs: Vec<_> = (0..scenario.collectors + ASSEMBLERS).map(|_| free_addr()).collect();
        let memory = format!("--memory={}", scenario.memory_bytes);
        let (mut processes, mut links, mut listed) = (Vec::new(), Vec::new(), Vec::new());
        for (n, addr) in addrs.iter().enumerate() {
            let (role, id) =
                n.checked_sub(scenario.collectors).map_or(("collector", n), |id| ("assembler", id));
            let mut command = self.etg(&[role, "--listen", addr, &memory, "--metrics=127.0.0.1:0"]);
            if role == "collector" {
                command.args(["--streams", &self.streams, "--follow"]);
            } else {
                let mut own =
                    addrs.iter().map(|addr| Proxy::to(addr)).collect::<Result<Vec<_>>>()?;
                let list = |links: &[Proxy]| {
                    links.iter().map(|link| link.addr.as_str()).collect::<Vec<_>>().join(",")
                };
                let (collectors, assemblers) = own.split_at(scenario.collectors);
                command.args([
                    "--id",
                    &id.to_string(),
                    "--collectors",
                    &list(collectors),
                    "--assemblers",
                    &list(assemblers),
                ]);
                if let Some(bucket) = &self.bucket_link {
                    let link = Proxy::to(&bucket.addr)?;
                    command.env("AWS_ENDPOINT", format!("http://{}", link.addr));
                    own.push(link);
                }
                links.push(own);
            }
            let process = Process::start(&mut command)?;
            listed.push(serde_json::json!({"role": role, "id": id, "pid": process.0.id()}));
            processes.push(process);
        }
        fs::create_dir_all(self.dir.join("run"))?;
        fs::write(self.dir.join("run/nodes.json"), serde_json::to_vec(&listed)?)?;
        Ok((processes, links))
    }
}

pub fn peak_memory_bytes(pid: i32) -> Option<u64> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    Some(status.split_once("VmHWM:")?.1.split_whitespace().next()?.parse::<u64>().ok()? * 1024)
}
