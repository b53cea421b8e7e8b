//! The commands that contributors run. `.cargo/config.toml` makes this program `cargo xtask`.
//!
//! A command is a set of timed [`stages`], most of which run side by side. The tests are built and
//! listed by [`catalog`], weighed by [`costs`], and started from a [`queue`] by the [`test_runner`].
//! [`totals`] holds their results against the [`known_failures`].
//!
//! Every call of Cargo but one selects the whole workspace. Cargo then enables the same features of each
//! dependency every time, so the commands share what they have built.

mod cargo;
mod catalog;
mod cores;
mod costs;
mod known_failures;
mod lint;
mod queue;
mod stages;
mod test_runner;
mod totals;

use std::num::NonZero;
use std::process::{Command, ExitCode};
use std::thread;

use anyhow::{Result, ensure};
use clap::{Args, Parser};

use crate::cargo::{cargo, run, workspace_root};
use crate::catalog::Selection;
use crate::stages::Stages;
use crate::test_runner::Runner;
use crate::totals::{Scope, Totals};

/// Checks the project
#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Task {
    /// The fast check: format, Clippy, unit tests and simulation. It starts and fetches no servers
    Check(Options),
    /// The linters and type checkers for Python, JavaScript, Go and shell scripts
    Lint,
    /// Every test, without format and lints. This is what ./test runs
    Test {
        /// Also check the format, and run Clippy and the other linters. This is what CI runs
        #[arg(long)]
        lint: bool,
        #[command(flatten)]
        options: Options,
    },
}

#[derive(Args)]
struct Options {
    /// Run only the tests whose full name, such as `etg/program::kafka::reading::NAME`, contains one of these
    filters: Vec<String>,
    /// Use at most so many cores, for the build too (Linux only)
    #[arg(long)]
    cores: Option<NonZero<usize>>,
}

fn main() -> Result<ExitCode> {
    match Task::parse() {
        Task::Lint => lint::check_all().map(|()| ExitCode::SUCCESS),
        Task::Check(options) => check(options, true, true),
        Task::Test { lint, options } => check(options, false, lint),
    }
}

/// Builds and runs the tests, with the other stages beside them, and prints the report.
fn check(options: Options, only_fast: bool, with_lints: bool) -> Result<ExitCode> {
    options.cores.map(cores::limit_to).transpose()?;
    let selection = Selection { only_fast, filters: options.filters };
    let scope = selection.scope();
    let stages = &Stages::new();
    if !only_fast && stages.run("system packages", install_system_packages).is_none() {
        return Ok(report(stages, None));
    }
    let totals = thread::scope(|threads| {
        if with_lints {
            threads.spawn(|| stages.run("format", || run(cargo("fmt --all --check"))));
        }
        if with_lints && !only_fast {
            threads.spawn(|| stages.run("linters of other languages", lint::check_all));
        }
        // When only some tests run, each fetches the programs that it needs.
        let fetching = (scope == Scope::Everything).then(|| {
            threads.spawn(|| stages.run("third-party programs", etg_harness::fetch_slow_tools))
        });
        let runner =
            stages.run("build", || Runner::new(catalog::build_and_list(&selection)?, scope))?;

        // Cargo locks the target folder, so these stages cannot run beside the build or each other.
        threads.spawn(move || {
            let run_cargo = |name, arguments| {
                stages.run(name, || run(cargo::in_background(arguments)));
            };
            if with_lints {
                run_cargo("Clippy", "clippy --workspace --all-targets --locked -- -D warnings");
            }
            if scope == Scope::Everything {
                run_cargo("examples in documentation", "test --workspace --locked --doc");
            }
            if with_lints && !only_fast {
                // Beside its tests, the program gets the features of their dependencies too.
                run_cargo("etg as users build it", "check --package etg --locked");
            }
        });
        Some(runner.run_all(stages, || drop(fetching.map(|thread| thread.join()))))
    });
    Ok(report(stages, totals.as_ref()))
}

/// Prints the times, every failure's message, and last the counts. A failed stage counts as a failed test.
fn report(stages: &Stages, totals: Option<&Totals>) -> ExitCode {
    println!("\n{stages}");
    totals.inspect(|totals| print!("{totals}"));
    let (passed, failed, skipped) = totals.map(Totals::counts).unwrap_or_default();
    let failed = failed + stages.failure_count();
    let skipped = if skipped > 0 { format!(", {skipped} skipped") } else { String::new() };
    println!("{passed} passed, {failed} failed{skipped}");
    if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

/// As root, installs what the tests with real processes need. Otherwise names what is missing.
fn install_system_packages() -> Result<()> {
    let status = Command::new(workspace_root().join(".ci/prepare")).status()?;
    ensure!(status.success(), "`.ci/prepare` failed");
    Ok(())
}
