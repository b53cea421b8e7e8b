//! Child processes, and the third-party servers.

use anyhow::{Result, ensure};
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use std::cell::RefCell;
use std::net::{TcpListener, TcpStream};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::atomic::{AtomicU32, Ordering};
use std::{
    fs,
    path::{Path, PathBuf},
    thread::sleep,
    time::{Duration, Instant},
};

/// A child that is killed when it is dropped.
pub struct Process(pub Child);

impl Process {
    pub fn start(command: &mut Command) -> Result<Self> {
        Ok(Process(command.spawn()?))
    }

    pub fn pause(&self, length: Duration) -> Result<()> {
        let pid = Pid::from_raw(self.0.id() as i32);
        kill(pid, Signal::SIGSTOP)?;
        sleep(length);
        Ok(kill(pid, Signal::SIGCONT)?)
    }

    pub fn wait(&mut self, limit_s: u64) -> Option<ExitStatus> {
        wait_for(limit_s, || self.0.try_wait().is_ok_and(|status| status.is_some()));
        self.0.try_wait().ok().flatten()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

pub fn wait_for(limit_s: u64, mut condition: impl FnMut() -> bool) -> bool {
    let began = Instant::now();
    while !condition() {
        if began.elapsed().as_secs() >= limit_s {
            return false;
        }
        sleep(Duration::from_millis(50));
    }
    true
}

/// An address below the ephemeral ports, so that no outgoing connection takes it meanwhile.
pub fn free_addr() -> String {
    static TRIED: AtomicU32 = AtomicU32::new(0);
    loop {
        let port = 20_000
            + (std::process::id() % 120 * 100 + TRIED.fetch_add(1, Ordering::Relaxed)) % 12_000;
        let addr = format!("127.0.0.1:{port}");
        if TcpListener::bind(&addr).is_ok() {
            return addr;
        }
    }
}

pub fn await_port(addr: &str) -> Result<()> {
    ensure!(wait_for(90, || TcpStream::connect(addr).is_ok()), "nothing listens on {addr}");
    Ok(())
}

pub fn start_s3(program: &Path, dir: &Path) -> Result<(Process, String)> {
    fs::create_dir_all(dir.join("s3/traces"))?;
    let addr = free_addr();
    let mut command = Command::new(program);
    command.args([
        "--access",
        "test",
        "--secret",
        "testsecret",
        "--port",
        &addr,
        "--quiet",
        "posix",
    ]);
    let server = Process::start(command.arg(dir.join("s3")).stdout(Stdio::null()))?;
    await_port(&addr)?;
    Ok((server, addr))
}

pub struct Kafka {
    pub addr: String,
    libs: PathBuf,
    settings: PathBuf,
    broker: RefCell<Process>,
}

fn java(libs: &Path, class: &str) -> Command {
    let mut command = Command::new("java");
    command
        .args(["-Xmx1g", "-XX:TieredStopAtLevel=1", "-cp"])
        .arg(libs.join("*"))
        .arg(class)
        .stdout(Stdio::null())
        .stderr(Stdio::null());
    command
}

impl Kafka {
    pub fn start(libs: &Path, dir: &Path) -> Result<Self> {
        let (addr, controller, file) = (free_addr(), free_addr(), dir.join("kafka.properties"));
        let settings = [
            "process.roles=broker,controller\nnode.id=1\ncontroller.listener.names=CONTROLLER",
            &format!("controller.quorum.voters=1@{controller}\nlog.dirs={}/kafka", dir.display()),
            &format!("listeners=PLAINTEXT://{addr},CONTROLLER://{controller}"),
            "offsets.topic.replication.factor=1\noffsets.topic.num.partitions=1",
            "transaction.state.log.replication.factor=1\ntransaction.state.log.min.isr=1",
            "transaction.state.log.num.partitions=1",
        ];
        fs::write(&file, settings.join("\n"))?;
        let format = ["format", "-t", "AAAAAAAAAAAAAAAAAAAAEw", "-c"];
        ensure!(
            java(libs, "kafka.tools.StorageTool").args(format).arg(&file).status()?.success(),
            "Kafka cannot format its folder"
        );
        let broker = Process::start(java(libs, "kafka.Kafka").arg(&file))?;
        await_port(&addr)?;
        Ok(Kafka { addr, libs: libs.into(), settings: file, broker: RefCell::new(broker) })
    }

    pub fn create(&self, topic: &str, partitions: usize) -> Result<()> {
        let mut command = java(&self.libs, "org.apache.kafka.tools.TopicCommand");
        command.args([
            "--bootstrap-server",
            &self.addr,
            "--create",
            "--topic",
            topic,
            "--partitions",
            &partitions.to_string(),
        ]);
        ensure!(command.status()?.success(), "topic {topic} was not created");
        Ok(())
    }

    pub fn pause(&self, length: Duration) -> Result<()> {
        self.broker.borrow().pause(length)
    }

    pub fn restart(&self) -> Result<()> {
        let mut broker = self.broker.borrow_mut();
        broker.0.kill()?;
        broker.0.wait()?;
        *broker = Process::start(java(&self.libs, "kafka.Kafka").arg(&self.settings))?;
        await_port(&self.addr)
    }

    pub fn client(&self) -> rdkafka::ClientConfig {
        let mut config = rdkafka::ClientConfig::new();
        config.set("bootstrap.servers", &self.addr).set("reconnect.backoff.max.ms", "500");
        config
    }
}
