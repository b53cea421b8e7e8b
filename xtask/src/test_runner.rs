//! Choosing tests, running them, and adding up their results.

use std::io::{self, BufRead, BufReader, Write};
use std::process::Command;
use std::{fmt, iter};

use anyhow::{Result, ensure};
use cargo_metadata::{MetadataCommand, Package};

use crate::cargo::{cargo, workspace_root};

/// The crate through which tests start real processes and fetch third-party programs.
const HARNESS: &str = "etg-harness";
const TEST_WORKSPACE: &str = "test --workspace --locked --no-fail-fast";

/// Runs all unit tests, and the integration tests of the crates that do not use the harness. The
/// simulation and the search for import cycles are among those.
pub fn run_fast() -> Result<()> {
    let workspace = MetadataCommand::new().current_dir(workspace_root()).no_deps().exec()?;
    let packages = workspace.packages.iter().filter(|package| !uses_harness(package));
    let tests = packages.flat_map(|package| &package.targets).filter(|target| target.is_test());
    let mut command = cargo(TEST_WORKSPACE);
    command.args(["--lib", "--bins"]).args(tests.map(|test| format!("--test={}", test.name)));
    command.args(["--", "--format=terse"]);
    run_and_count(command)
}

fn uses_harness(package: &Package) -> bool {
    let dependencies = package.dependencies.iter().map(|dependency| dependency.name.as_str());
    iter::once(package.name.as_str()).chain(dependencies).any(|name| name == HARNESS)
}

/// Runs every test. `arguments` go to `cargo test`.
pub fn run_all(arguments: &[String]) -> Result<()> {
    let mut command = cargo(TEST_WORKSPACE);
    command.args(arguments);
    run_and_count(command)
}

/// Passes the output on, and ends it with the totals. Each test program prints a closing line of
/// its own, but most of those have scrolled away by the end.
fn run_and_count(mut command: Command) -> Result<()> {
    let (output, writer) = io::pipe()?;
    let mut child = command.stdout(writer.try_clone()?).stderr(writer).spawn()?;
    // The command holds our copies of the pipe's writing end, which would keep it open for ever.
    drop(command);
    let mut totals = Totals::default();
    for line in BufReader::new(output).split(b'\n') {
        let line = String::from_utf8_lossy(&line?).into_owned();
        writeln!(io::stdout(), "{line}")?;
        totals.record(&line);
    }
    let status = child.wait()?;
    println!("\n{totals}");
    ensure!(status.success(), "`cargo test` failed");
    Ok(())
}

#[derive(Default)]
struct Totals {
    /// A line for each test that failed, or that this machine cannot run.
    notices: Vec<String>,
    passed: u64,
    failed: u64,
    ignored: u64,
}

impl Totals {
    fn record(&mut self, line: &str) {
        if let Some(start) = line.find("SKIPPED ") {
            self.notices.push(line[start..].to_owned());
        }
        let words: Vec<_> = line.split_whitespace().collect();
        match words[..] {
            ["test", "result:", _, passed, _, failed, _, ignored, ..] => {
                self.passed += passed.parse().unwrap_or(0);
                self.failed += failed.parse().unwrap_or(0);
                self.ignored += ignored.parse().unwrap_or(0);
            }
            ["test", name, .., "FAILED"] | [name, "---", "FAILED"] => {
                self.notices.push(format!("FAILED {name}"));
            }
            _ => {}
        }
    }
}

impl fmt::Display for Totals {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { notices, passed, failed, ignored } = self;
        notices.iter().try_for_each(|notice| writeln!(f, "{notice}"))?;
        write!(f, "in all: {passed} passed; {failed} failed; {ignored} ignored")
    }
}

#[test]
fn totals_add_up_all_test_programs() {
    let output = "test a::b ... FAILED
        test result: FAILED. 3 passed; 1 failed; 0 ignored; 0 measured; 0 filtered out
        test c ... SKIPPED c: there is no tmux
        test result: ok. 4 passed; 0 failed; 2 ignored; 0 measured; 0 filtered out";
    let mut totals = Totals::default();
    output.lines().for_each(|line| totals.record(line));
    assert_eq!(
        totals.to_string(),
        "FAILED a::b\nSKIPPED c: there is no tmux\nin all: 7 passed; 1 failed; 2 ignored"
    );
}
