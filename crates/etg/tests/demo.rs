//! `etg demo`, the first command that the README gives.

use std::fs;
use std::process::{Command, Stdio};
use std::time::Duration;

use etg_harness::{Node, Process, Signal, run, wait_for};

const TIMEOUT: Duration = Duration::from_secs(180);

fn demo(seconds: &str, folder: &tempfile::TempDir) -> Command {
    let mut demo = Command::new(env!("CARGO_BIN_EXE_etg"));
    demo.args(["demo", "--seconds", seconds, "--dir"]).arg(folder.path()).stdin(Stdio::null());
    demo
}

#[test]
fn it_checks_its_answers_and_deletes_its_files() {
    let folder = tempfile::tempdir().unwrap();
    let output = run(&mut demo("2", &folder)).unwrap();
    assert!(output.contains("Every answer is right."), "{output}");
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 0);
}

#[test]
fn a_signal_stops_its_nodes_and_deletes_its_files() {
    let folder = tempfile::tempdir().unwrap();
    let mut command = demo("25", &folder);
    let mut demo = Process::spawn("etg demo", command.stdout(Stdio::null())).unwrap();
    let nodes = wait_for(TIMEOUT, || {
        let scratch = fs::read_dir(&folder).ok()?.next()?.ok()?;
        Node::read_all(&scratch.path().join("run")).ok()
    });
    let nodes = nodes.expect("the cluster starts");

    demo.signal(Signal::INT);
    let exit = demo.wait_for_exit(TIMEOUT).unwrap().expect("it exits");
    assert_eq!(exit.status.code(), Some(1));
    assert!(!nodes.iter().any(Node::is_alive));
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 0);
}
