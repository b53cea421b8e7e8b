//! Apache Kafka on loopback. It takes Java 17 and, the first time, Maven.

use std::fs;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};
use tempfile::TempDir;

use crate::relay::Relay;
use crate::{Daemon, cached, free_port, run};

const CLUSTER_ID: &str = "ZXRnLXRlc3RzLWNsdXN0ZQ";
/// These halve the CPU time that a JVM takes to start, and make it slower in the long run.
const SHORT_LIVED_JVM: [&str; 2] = ["-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"];

/// The folder whose `libs/` holds Kafka's archives.
pub(super) fn libraries() -> Result<PathBuf> {
    cached("kafka-4.4.0", |folder| {
        fs::write(folder.join("pom.xml"), include_str!("kafka.pom.xml"))?;
        let goal = ["-q", "-B", "dependency:copy-dependencies", "-DoutputDirectory=libs"];
        run(Command::new("mvn").args(goal).current_dir(folder)).map(drop)
    })
}

/// What kind of cluster to start.
#[derive(Clone, Debug)]
pub struct KafkaOptions {
    /// With three, every topic has three replicas, and any one broker may be down.
    pub brokers: usize,
    /// The last broker is the only controller, so that [`Kafka::cut_off_first`] can be used.
    pub is_separable: bool,
    /// More lines for each broker's properties, which win over ours.
    pub properties: String,
    /// More options for each broker's JVM, such as `-Dname=value`.
    pub java_options: Vec<String>,
    /// A second listener, named `SECURE`, with this protocol. Its keys go into `properties`.
    pub secure_protocol: Option<&'static str>,
    /// The folder in which to make a temporary one for the data.
    pub scratch: PathBuf,
}

impl Default for KafkaOptions {
    fn default() -> Self {
        Self {
            brokers: 1,
            is_separable: false,
            properties: String::new(),
            java_options: Vec::new(),
            secure_protocol: None,
            scratch: std::env::temp_dir(),
        }
    }
}

/// A running cluster. Dropping it kills the brokers and deletes their data.
#[derive(Debug)]
pub struct Kafka {
    brokers: Vec<Broker>,
    libraries: PathBuf,
    java_options: Vec<String>,
    folder: TempDir,
}

#[derive(Debug)]
struct Broker {
    port: u16,
    secure_port: u16,
    controller_port: u16,
    /// Its way to the controller, if it is separable.
    relay: Option<Relay>,
    is_cut_off: bool,
    daemon: Option<Daemon>,
}

impl Kafka {
    /// Starts one broker.
    pub fn start() -> Result<Self> {
        Self::start_with(&KafkaOptions::default())
    }

    /// Starts a cluster, and waits until it serves.
    pub fn start_with(options: &KafkaOptions) -> Result<Self> {
        let libraries = libraries()?;
        let brokers = (0..options.brokers).map(|_| {
            let (port, secure_port, controller_port) = (free_port()?, free_port()?, free_port()?);
            let (relay, is_cut_off, daemon) = Default::default();
            Ok(Broker { port, secure_port, controller_port, relay, is_cut_off, daemon })
        });
        let mut kafka = Self {
            brokers: brokers.collect::<Result<_>>()?,
            libraries: libraries.join("libs/*"),
            java_options: options.java_options.clone(),
            folder: TempDir::with_prefix_in("etg-kafka-", &options.scratch)?,
        };
        for broker in 0..options.brokers {
            if options.is_separable {
                kafka.route_to_controller(broker)?;
            }
            let file = kafka.file(broker, "properties");
            fs::write(&file, kafka.properties(broker, options))?;
            let mut format = kafka.java("kafka.tools.StorageTool");
            run(format.args(["format", "-t", CLUSTER_ID, "-c"]).arg(file))?;
        }
        kafka.restart()?;
        Ok(kafka)
    }

    /// Gives `broker` a relay of its own to the controller, unless it is the controller.
    fn route_to_controller(&mut self, broker: usize) -> Result<()> {
        let last = self.brokers.len() - 1;
        let (mut host, port) = (Ipv4Addr::LOCALHOST, self.brokers[last].controller_port);
        if broker < last {
            host = Ipv4Addr::new(127, 0, 0, 2 + broker as u8);
            let relay = Relay::start((host, port).into(), (Ipv4Addr::LOCALHOST, port).into())?;
            self.brokers[broker].relay = Some(relay);
        }
        // The controller tells all the same name, so they must differ in what it means.
        Ok(fs::write(self.file(broker, "hosts"), format!("{host} controller\n"))?)
    }

    /// The brokers' addresses, with commas between them.
    pub fn bootstrap(&self) -> String {
        self.join(|_, broker| format!("127.0.0.1:{}", broker.port))
    }

    /// The same without one that is cut off.
    pub fn bootstrap_in_touch(&self) -> String {
        let brokers = self.brokers.iter().filter(|broker| !broker.is_cut_off);
        Vec::from_iter(brokers.map(|broker| format!("127.0.0.1:{}", broker.port))).join(",")
    }

    /// All addresses of the second listener.
    pub fn secure_bootstrap(&self) -> String {
        self.join(|_, broker| format!("127.0.0.1:{}", broker.secure_port))
    }

    /// The process IDs of the brokers that run.
    pub fn pids(&self) -> Vec<u32> {
        self.brokers.iter().filter_map(|broker| Some(broker.daemon.as_ref()?.pid())).collect()
    }

    /// Kills a broker, counted from 0, as `kill -9` does.
    pub fn kill(&mut self, broker: usize) {
        self.brokers[broker].daemon = None;
    }

    /// Stops a broker for `length`, during which this call blocks, and then lets it continue.
    pub fn pause(&self, broker: usize, length: Duration) {
        self.brokers[broker].daemon.iter().for_each(|daemon| daemon.pause(length));
    }

    /// Leaves the data and the logs in place when the cluster is dropped.
    pub fn keep_files(&mut self) {
        self.folder.disable_cleanup(true);
    }

    /// The first broker loses the controller for good. Clients and other brokers still reach it.
    pub fn cut_off_first(&mut self) {
        self.cut_off(0);
    }

    /// The same for any broker but the last.
    pub fn cut_off(&mut self, broker: usize) {
        self.brokers[broker].relay.take().expect("the cluster is separable");
        self.brokers[broker].is_cut_off = true;
    }

    /// Starts every broker that is down, on its old data and ports, and waits until it serves.
    pub fn restart(&mut self) -> Result<()> {
        for broker in 0..self.brokers.len() {
            if self.brokers[broker].daemon.is_none() {
                let mut java = Command::new("java");
                let hosts = self.file(broker, "hosts");
                if hosts.exists() {
                    java.arg(format!("-Djdk.net.hosts.file={}", hosts.display()));
                }
                // Tests start over a hundred brokers. Benchmarks are release builds, and need a fast one.
                if cfg!(debug_assertions) {
                    java.args(SHORT_LIVED_JVM);
                }
                java.args(&self.java_options);
                java.args(["-Xmx1g", "-cp"]).arg(&self.libraries).arg("kafka.Kafka");
                java.arg(self.file(broker, "properties"));
                let daemon = Daemon::start(&java, &self.file(broker, "log"))?;
                self.brokers[broker].daemon = Some(daemon);
            }
        }
        let mut daemons = self.brokers.iter_mut().filter_map(|broker| broker.daemon.as_mut());
        daemons.try_for_each(|daemon| daemon.wait_for_text("Kafka Server started"))
    }

    /// Creates a topic, with `settings` such as `retention.ms=1000`.
    pub fn create_topic(&self, topic: &str, partitions: u32, settings: &[&str]) -> Result<()> {
        let partitions = partitions.to_string();
        let mut arguments = vec!["--create", "--topic", topic, "--partitions", &partitions];
        arguments.extend(settings.iter().flat_map(|setting| ["--config", setting]));
        self.tool("TopicCommand", &arguments).map(drop)
    }

    /// Changes one setting of a `--topic` or a `--user`, as `kind` says.
    pub fn configure(&self, kind: &str, name: &str, setting: &str) -> Result<()> {
        self.tool("ConfigCommand", &["--alter", kind, name, "--add-config", setting]).map(drop)
    }

    /// The size of a topic's logs, over all replicas.
    pub fn topic_bytes(&self, topic: &str) -> Result<u64> {
        let mut bytes = 0;
        for broker in 0..self.brokers.len() {
            let partitions = (0..).map(|n| self.file(broker, "data").join(format!("{topic}-{n}")));
            for file in partitions.map_while(|folder| fs::read_dir(folder).ok()).flatten() {
                let path = file?.path();
                if path.extension() == Some("log".as_ref()) {
                    bytes += path.metadata()?.len();
                }
            }
        }
        Ok(bytes)
    }

    /// What the running brokers have written to sockets and files, as Linux counts it.
    pub fn written_bytes(&self) -> Result<u64> {
        let written = |pid| crate::proc::number(&format!("{pid}/io"), "wchar:");
        self.pids().into_iter().map(written).sum::<Option<_>>().context("a broker has died")
    }

    /// Runs one of Kafka's own tools, a class in `org.apache.kafka.tools`, on this cluster.
    pub fn tool(&self, class: &str, arguments: &[&str]) -> Result<String> {
        let mut java = self.java(&format!("org.apache.kafka.tools.{class}"));
        run(java.args(["--bootstrap-server", &self.bootstrap_in_touch()]).args(arguments))
    }

    /// The folder of its settings, logs and data.
    pub fn folder(&self) -> &Path {
        self.folder.path()
    }

    fn java(&self, class: &str) -> Command {
        let mut java = Command::new("java");
        java.args(SHORT_LIVED_JVM).arg("-cp").arg(&self.libraries);
        java.arg(class);
        java
    }

    fn file(&self, broker: usize, extension: &str) -> PathBuf {
        self.folder().join(format!("{broker}.{extension}"))
    }

    fn join(&self, show: impl Fn(usize, &Broker) -> String) -> String {
        let shown = self.brokers.iter().enumerate().map(|(id, broker)| show(id, broker));
        shown.collect::<Vec<_>>().join(",")
    }

    fn properties(&self, id: usize, options: &KafkaOptions) -> String {
        let Broker { port, secure_port, controller_port, .. } = self.brokers[id];
        let last = self.brokers.len() - 1;
        let voters = if options.is_separable {
            format!("{last}@controller:{}", self.brokers[last].controller_port)
        } else {
            self.join(|id, broker| format!("{id}@127.0.0.1:{}", broker.controller_port))
        };
        let (role, controller) = match (options.is_separable, id == last) {
            (false, _) => (",controller", format!(",CONTROLLER://127.0.0.1:{controller_port}")),
            (true, true) => (",controller", format!(",CONTROLLER://controller:{controller_port}")),
            (true, false) => ("", String::new()),
        };
        let (secure, protocol) = match options.secure_protocol {
            Some(protocol) => (format!(",SECURE://127.0.0.1:{secure_port}"), protocol),
            None => (String::new(), "SSL"),
        };
        let replicas = options.brokers.min(3);
        format!(
            "process.roles=broker{role}
             node.id={id}
             broker.rack=zone-{id}
             controller.quorum.voters={voters}
             listeners=PLAINTEXT://127.0.0.1:{port}{controller}{secure}
             listener.security.protocol.map=PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,SECURE:{protocol}
             controller.listener.names=CONTROLLER
             log.dirs={data}
             auto.create.topics.enable=false
             default.replication.factor={replicas}
             min.insync.replicas={majority}
             offsets.topic.replication.factor={replicas}
             offsets.topic.num.partitions=1
             transaction.state.log.replication.factor={replicas}
             transaction.state.log.min.isr={majority}
             transaction.state.log.num.partitions=1
             group.initial.rebalance.delay.ms=0
             broker.heartbeat.interval.ms=500
             broker.session.timeout.ms=4000
             {more}\n",
            data = self.file(id, "data").display(),
            majority = replicas / 2 + 1,
            more = options.properties,
        )
    }
}
