//! Choosing tests and running them.

use std::io::{self, BufRead, BufReader, Write};
use std::process::{Command, Stdio};
use std::{iter, thread};

use anyhow::{Result, ensure};
use cargo_metadata::{Message, MetadataCommand, Package, Target};

use crate::cargo::{cargo, workspace_root};
use crate::known_failures;
use crate::totals::{Scope, Totals};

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
    let (mut totals, mut failures) =
        (Totals::new(known_failures::read()?, Scope::Some), Vec::new());
    for output in outputs? {
        let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        text.lines().for_each(|line| totals.record(line));
        if !output.status.success() {
            totals.record_failed_program();
            failures.push(text);
        }
    }
    if !totals.is_as_expected() {
        failures.iter().for_each(|text| println!("{text}"));
    }
    conclude(&totals)
}

fn conclude(totals: &Totals) -> Result<()> {
    println!("\n{totals}");
    ensure!(
        totals.is_as_expected(),
        "the results are not those that {} predicts",
        known_failures::FILE
    );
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
    let scope = if arguments.is_empty() { Scope::Everything } else { Scope::Some };
    let mut totals = Totals::new(known_failures::read()?, scope);
    let mut command = cargo("test --workspace --locked --no-fail-fast --color never");
    command.args(arguments);
    let (output, writer) = io::pipe()?;
    let mut child = command.stdout(writer.try_clone()?).stderr(writer).spawn()?;
    // The command holds our copies of the pipe's writing end, which would keep it open for ever.
    drop(command);
    for line in BufReader::new(output).split(b'\n') {
        let line = String::from_utf8_lossy(&line?).into_owned();
        writeln!(io::stdout(), "{line}")?;
        totals.record(&line);
    }
    ensure!(child.wait()?.success() || totals.has_failed_program(), "`cargo test` failed");
    conclude(&totals)
}
