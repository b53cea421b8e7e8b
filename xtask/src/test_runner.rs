//! Choosing tests, running them, and adding up their results.

use std::io::{self, BufRead, BufReader, Write};
use std::process::{Command, Stdio};
use std::{fmt, iter, thread};

use anyhow::{Result, ensure};
use cargo_metadata::{Message, MetadataCommand, Package, Target};

use crate::cargo::{cargo, workspace_root};

/// The crate through which tests start real processes and fetch third-party programs.
const HARNESS: &str = "etg-harness";

/// Runs all unit tests, and the integration tests of the crates that do not use the harness. The
/// simulation and the search for import cycles are among those.
///
/// `cargo test` would run one test program after another, and most of its time would pass with a
/// single long test on one core. Here they run side by side, and only those that fail are shown.
pub fn run_fast() -> Result<()> {
    let programs = build_fast_tests()?;
    println!("running {} test programs", programs.len());
    let outputs: io::Result<Vec<_>> = thread::scope(|scope| {
        let threads = programs.into_iter().map(|mut program| scope.spawn(move || program.output()));
        let threads = Vec::from_iter(threads);
        threads.into_iter().map(|thread| thread.join().expect("waiting does not panic")).collect()
    });
    let (mut totals, mut all_passed) = (Totals::default(), true);
    for output in outputs? {
        let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        text.lines().for_each(|line| totals.record(line));
        if !output.status.success() {
            println!("{text}");
            all_passed = false;
        }
    }
    println!("{totals}");
    ensure!(all_passed, "some tests failed");
    Ok(())
}

/// Builds the test programs of the fast check, and returns a command for each.
fn build_fast_tests() -> Result<Vec<Command>> {
    let workspace = MetadataCommand::new().current_dir(workspace_root()).no_deps().exec()?;
    let is_fast = |package: &Package, target: &Target| !target.is_test() || !uses_harness(package);
    let mut build = cargo("test --workspace --locked --lib --bins --no-run --quiet");
    for package in &workspace.packages {
        let tests = package.targets.iter().filter(|it| it.is_test() && is_fast(package, it));
        build.args(tests.map(|test| format!("--test={}", test.name)));
    }
    let built =
        build.arg("--message-format=json-render-diagnostics").stderr(Stdio::inherit()).output()?;
    ensure!(built.status.success(), "the tests do not build");

    let mut programs = Vec::new();
    for message in Message::parse_stream(&built.stdout[..]) {
        // `--test` selects by name, so it may have built another crate's slow test of that name.
        if let Message::CompilerArtifact(artifact) = message?
            && let Some(executable) = artifact.executable.filter(|_| artifact.profile.test)
            && is_fast(&workspace[&artifact.package_id], &artifact.target)
        {
            // As under Cargo, a test runs in its crate's folder.
            let folder = artifact.manifest_path.with_file_name("");
            let mut program = Command::new(executable);
            program.current_dir(&folder).env("CARGO_MANIFEST_DIR", &folder);
            programs.push(program);
        }
    }
    Ok(programs)
}

fn uses_harness(package: &Package) -> bool {
    let dependencies = package.dependencies.iter().map(|dependency| dependency.name.as_str());
    iter::once(package.name.as_str()).chain(dependencies).any(|name| name == HARNESS)
}

/// Runs every test, with `arguments` for `cargo test`. The output ends with the totals: each test
/// program prints a closing line of its own, but most of those have scrolled away by then.
pub fn run_all(arguments: &[String]) -> Result<()> {
    let mut command = cargo("test --workspace --locked --no-fail-fast");
    command.args(arguments);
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
            ["test", name, .., "FAILED"] => {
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
