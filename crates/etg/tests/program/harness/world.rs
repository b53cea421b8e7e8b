//! One test's folders, and the commands that work on them.

use std::cell::{Cell, RefCell};
use std::fs::{self, File};
use std::io::Write;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;

use etg_reference::{Expected, Report, Rules};
use rustix::process::Signal;
use socket2::{Domain, Socket, Type};
use tempfile::TempDir;

use super::{Node, Process, count_traces, padding, send, wait_for};

/// A variable that every process of a world inherits, so that orphans can be found too.
const MARK: &str = "TEST_WORLD";

/// How much of each log a failed test shows.
const SHOWN_LINES_MAX: usize = 30;

/// A scratch folder with `streams`, `store` and `run` in it. Dropping it kills every process that
/// still works there, so that a failed test leaves nothing behind.
pub struct World {
    pub stream_count: u64,
    root: TempDir,
    started: Cell<u32>,
    /// What `--store store` stands for, and the variables that go with it.
    store: (String, Vec<(&'static str, String)>),
    /// The ports of the nodes that were killed. Another test's server on one would pass for that node.
    ports: RefCell<Vec<Socket>>,
}

impl World {
    /// A world with empty streams and no store.
    pub fn new(stream_count: u64) -> Self {
        let root = tempfile::Builder::new().prefix("etg-test-").tempdir().unwrap();
        let store = ("store".into(), Vec::new());
        let (started, ports) = Default::default();
        let world = Self { stream_count, root, started, store, ports };
        fs::create_dir(world.path("streams")).unwrap();
        fs::create_dir(world.path("logs")).unwrap();
        (0..stream_count).for_each(|stream| fs::write(world.stream(stream), "").unwrap());
        world
    }

    pub fn use_store(&mut self, location: &str, variables: Vec<(&'static str, String)>) {
        self.store = (location.into(), variables);
    }

    pub fn path(&self, relative: impl AsRef<Path>) -> PathBuf {
        self.root.path().join(relative)
    }

    pub fn stream(&self, stream: u64) -> PathBuf {
        self.path(format!("streams/s{stream:02}.log"))
    }

    pub fn append(&self, stream: u64, bytes: impl AsRef<[u8]>) {
        File::options()
            .append(true)
            .open(self.stream(stream))
            .unwrap()
            .write_all(bytes.as_ref())
            .unwrap();
    }

    /// Moves every stream on by empty lines, which proves the traces before them whole.
    pub fn pad_streams(&self, lines: u64) {
        (0..self.stream_count).for_each(|stream| self.append(stream, padding(lines)));
    }

    pub fn truncate(&self, stream: u64, length_bytes: u64) {
        File::options()
            .write(true)
            .open(self.stream(stream))
            .unwrap()
            .set_len(length_bytes)
            .unwrap();
    }

    pub fn streams_bytes(&self) -> u64 {
        (0..self.stream_count).map(|stream| self.stream(stream).metadata().unwrap().len()).sum()
    }

    pub fn end_stream(&self, stream: u64) {
        fs::write(self.stream(stream).with_extension("log.done"), "").unwrap();
    }

    pub fn end_streams(&self) {
        (0..self.stream_count).for_each(|stream| self.end_stream(stream));
    }

    fn spawn(&self, command: &mut Command) -> Process {
        let number = self.started.replace(self.started.get() + 1);
        command.envs(self.store.1.clone());
        Process::spawn(command, &self.path(format!("logs/{number:04}")))
    }

    /// Starts `etg` in the world's folder. `arguments` are split at spaces.
    pub fn etg(&self, arguments: &str) -> Process {
        self.etg_with(arguments, &[])
    }

    /// The same, with more variables in its environment.
    pub fn etg_with(&self, arguments: &str, variables: &[(&str, &str)]) -> Process {
        self.program_with(env!("CARGO_BIN_EXE_etg").as_ref(), arguments, variables)
    }

    /// The same for a copy of `etg`.
    pub fn program_with(
        &self,
        path: &Path,
        arguments: &str,
        variables: &[(&str, &str)],
    ) -> Process {
        let mut command = Command::new(path);
        command.envs(variables.iter().copied());
        let arguments = arguments.replace("--store store", &format!("--store {}", self.store.0));
        self.spawn(
            command
                .args(arguments.split_whitespace())
                .current_dir(self.root.path())
                .env(MARK, self.root.path()),
        )
    }

    /// Starts `etg` with a wall clock that keeps jumping by days, as do those of its children.
    pub fn etg_with_jumping_clock(&self, arguments: &str) -> Process {
        self.etg_with(arguments, &[("LD_PRELOAD", &self.library("jumping_clock"))])
    }

    /// Builds the library to preload that has this name and lies beside this file, and returns its path.
    pub fn library(&self, name: &str) -> String {
        let source = format!("{}/tests/program/harness/{name}.rs", env!("CARGO_MANIFEST_DIR"));
        let (library, mut rustc) = (self.path(format!("{name}.so")), Command::new("rustc"));
        rustc.args(["--edition=2024", "--crate-type=cdylib", &source, "-o"]).arg(&library);
        self.spawn(&mut rustc).succeeds();
        library.display().to_string()
    }

    /// Starts a node as an operator would: by its `argv` alone, and from another folder.
    pub fn start_by_hand(&self, node: &Node) -> Process {
        self.spawn(
            Command::new(&node.argv[0])
                .args(&node.argv[1..])
                .current_dir("/")
                .env(MARK, self.root.path()),
        )
    }

    /// Takes over the ports that an `etg up` had reserved for its nodes, once it and they have ended. The system
    /// would otherwise hand them to other tests. Nodes can still listen on them.
    pub fn reserve_ports(&self) -> Vec<Socket> {
        let reserve = |address: &String| {
            let address: SocketAddr = address.parse().ok().filter(|_| cfg!(target_os = "linux"))?;
            let socket = Socket::new(Domain::for_address(address), Type::STREAM, None).ok()?;
            socket.set_reuse_address(true).and_then(|()| socket.bind(&address.into())).ok()?;
            Some(socket)
        };
        self.nodes()
            .iter()
            .flat_map(|node| [&node.addr, &node.metrics])
            .filter_map(reserve)
            .collect()
    }

    pub fn up(&self, flags: &str) -> Process {
        self.etg(&format!("up --streams streams --store store --run-dir run {flags}"))
    }

    /// Starts `etg up --follow` with a fresh run folder, and waits until its nodes listen.
    #[track_caller]
    pub fn up_live(&self, flags: &str) -> Process {
        // There may be none yet.
        let _ = fs::remove_dir_all(self.path("run"));
        let mut up = self.up(&format!("--follow {flags}"));
        up.runs_until("nodes.json", || self.path("run/nodes.json").exists());
        up
    }

    /// Runs `etg up` to its end, checks all that must hold then, and returns the output.
    #[track_caller]
    pub fn run(&self, flags: &str) -> Vec<u8> {
        self.assert_completes(&mut self.up(flags))
    }

    /// Ends the streams under a live `etg up`, and goes on as [`World::run`] does.
    #[track_caller]
    pub fn finish(&self, up: &mut Process) -> Vec<u8> {
        self.end_streams();
        self.assert_completes(up)
    }

    #[track_caller]
    pub fn assert_completes(&self, up: &mut Process) -> Vec<u8> {
        assert!(!up.succeeds().stderr().contains("panicked"), "a node panicked");
        self.assert_nothing_runs();
        let output = self.cat();
        let report = self.check(&output);
        assert!(report.is_right(), "{report}");
        output
    }

    #[track_caller]
    pub fn cat(&self) -> Vec<u8> {
        self.etg("cat --store store --format lines").succeeds().stdout()
    }

    pub fn follow(&self) -> Process {
        self.etg("cat --store store --format lines --follow")
    }

    /// Waits, while `up` runs, until the store holds at least so many traces, and returns them.
    #[track_caller]
    pub fn await_traces(&self, up: &mut Process, traces: u64) -> Vec<u8> {
        let follower = self.follow();
        up.runs_until(&format!("{traces} traces"), || count_traces(&follower.stdout()) >= traces);
        drop(follower);
        self.cat()
    }

    /// Waits until every failing trace that is in the streams now has been output.
    #[track_caller]
    pub fn await_all_traces(&self, up: &mut Process) -> Vec<u8> {
        self.await_traces(up, self.expected().traces())
    }

    pub fn expected(&self) -> Expected {
        Expected::from_streams(&self.path("streams"), &Rules::default()).unwrap()
    }

    pub fn check(&self, output: &[u8]) -> Report {
        self.expected().check(output).unwrap()
    }

    pub fn nodes(&self) -> Vec<Node> {
        Node::read_all(&self.path("run")).expect("nodes.json is always whole")
    }

    pub fn collectors(&self) -> Vec<Node> {
        self.nodes().into_iter().filter(Node::is_collector).collect()
    }

    /// The store's files of one kind, such as `part`, in the order of their names.
    pub fn stored(&self, extension: &str) -> Vec<PathBuf> {
        let folders = entries(&self.path("store/windows"));
        let files = folders.iter().flat_map(|folder| entries(folder));
        files.filter(|file| file.extension().is_some_and(|found| found == extension)).collect()
    }

    /// The live processes that this world started, at first or second hand.
    pub fn processes(&self) -> Vec<u32> {
        let mark = format!("{MARK}={}", self.root.path().display());
        let is_ours = |pid: &u32| {
            let environment = fs::read(format!("/proc/{pid}/environ")).unwrap_or_default();
            environment.split(|&b| b == 0).any(|variable| variable == mark.as_bytes())
        };
        let pids = entries(Path::new("/proc"))
            .into_iter()
            .filter_map(|path| path.file_name()?.to_str()?.parse().ok());
        pids.filter(is_ours).collect()
    }

    #[track_caller]
    pub fn assert_nothing_runs(&self) {
        let pids = self.processes();
        assert!(pids.is_empty(), "processes were left behind: {pids:?}");
    }

    /// `kill -9` of everything, until nothing is left.
    pub fn kill_everything(&self) {
        // Each port is reserved as soon as it is free. The waits below can last seconds, in which any process may be given it.
        let reserve_ports = || {
            if Node::read_all(&self.path("run")).is_ok() {
                let mut ports = self.ports.borrow_mut();
                let port = |it: &Socket| it.local_addr().unwrap().as_socket();
                ports.extend(self.reserve_ports());
                ports.sort_by_key(port);
                ports.dedup_by_key(|it| port(it));
            }
        };
        wait_for("killed processes to die", || {
            let pids = self.processes();
            pids.iter().for_each(|&pid| send(pid, Signal::KILL));
            reserve_ports();
            pids.is_empty().then_some(())
        });
        // A process that is dying has lost its memory, and with it the variable by which its world knows it.
        let mut dying = entries(Path::new("/proc"));
        dying.retain(|it| fs::read(it.join("comm")).is_ok_and(|name| name == b"etg\n"));
        let mut dying = Vec::from_iter(
            dying.iter().filter_map(|it| it.file_name()?.to_str()?.parse::<u32>().ok()),
        );
        wait_for("killed processes to close their files", || {
            dying.retain(|&pid| etg_harness::proc::is_dying(pid));
            reserve_ports();
            dying.is_empty().then_some(())
        });
    }

    fn show_logs(&self) {
        for path in entries(&self.path("logs"))
            .iter()
            .filter(|path| path.extension() == Some("err".as_ref()))
        {
            let log = String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).into_owned();
            let skipped = log.lines().count().saturating_sub(SHOWN_LINES_MAX);
            log.lines().skip(skipped).for_each(|line| eprintln!("{}: {line:.300}", path.display()));
        }
    }
}

impl Drop for World {
    fn drop(&mut self) {
        self.kill_everything();
        if std::thread::panicking() {
            self.show_logs();
        }
    }
}

fn entries(folder: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> =
        fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path()).collect();
    paths.sort();
    paths
}
