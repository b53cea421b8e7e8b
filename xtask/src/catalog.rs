//! Builds the test programs, and lists their tests.

use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::{Result, ensure};
use cargo_metadata::{Message, MetadataCommand, Package, Target};

use crate::cargo::{cargo, workspace_root};
use crate::totals::Scope;

/// The crate through which tests start real processes and fetch third-party programs.
const HARNESS: &str = "etg-harness";

/// Which tests to run.
pub struct Selection {
    /// Only unit tests, and the integration tests of the crates that do not use the harness. The
    /// simulation and the search for import cycles are among those.
    pub only_fast: bool,
    /// Parts of full names. Without any, every name is selected.
    pub filters: Vec<String>,
}

impl Selection {
    pub fn scope(&self) -> Scope {
        if self.only_fast || !self.filters.is_empty() { Scope::Some } else { Scope::Everything }
    }

    fn has_program(&self, package: &Package, target: &Target) -> bool {
        let uses_harness = package.dependencies.iter().any(|it| it.name == HARNESS);
        // This package uses the harness to fetch programs, but its tests start none.
        let is_slow = package.name == HARNESS || (uses_harness && package.name != "xtask");
        !(self.only_fast && target.is_test() && is_slow)
    }

    fn has_test(&self, test: &Test) -> bool {
        self.filters.is_empty() || self.filters.iter().any(|it| test.full_name.contains(it))
    }
}

/// One `#[test]` function.
pub struct Test {
    /// The name that its program knows, such as `kafka::reading::NAME`.
    pub name: String,
    /// `PACKAGE/PROGRAM::NAME`. The program of a package's unit tests is called `lib` or `bin`.
    pub full_name: String,
    pub executable: PathBuf,
    /// The package's folder, in which the test runs, as it does under Cargo.
    pub folder: PathBuf,
}

pub fn build_and_list(selection: &Selection) -> Result<Vec<Test>> {
    let workspace = MetadataCommand::new().current_dir(workspace_root()).no_deps().exec()?;
    let mut build = cargo("test --workspace --locked --lib --bins --no-run --quiet");
    for package in &workspace.packages {
        let programs = package.targets.iter().filter(|it| it.is_test());
        let programs = programs.filter(|it| selection.has_program(package, it));
        build.args(programs.map(|program| format!("--test={}", program.name)));
    }
    println!("building the tests");
    let built =
        build.arg("--message-format=json-render-diagnostics").stderr(Stdio::inherit()).output()?;
    ensure!(built.status.success(), "the tests do not build");

    let mut tests = Vec::new();
    for message in Message::parse_stream(&built.stdout[..]) {
        // `--test` selects by name, so it may have built another crate's slow program of that name.
        if let Message::CompilerArtifact(artifact) = message?
            && let Some(executable) = artifact.executable.filter(|_| artifact.profile.test)
            && let (package, target) = (&workspace[&artifact.package_id], &artifact.target)
            && selection.has_program(package, target)
        {
            let program = if target.is_test() { &target.name } else { &target.kind[0].to_string() };
            let listing =
                etg_harness::run(Command::new(&executable).args(["--list", "--format=terse"]))?;
            tests.extend(listing.lines().filter_map(|line| line.strip_suffix(": test")).map(
                |name| Test {
                    name: name.into(),
                    full_name: format!("{}/{program}::{name}", package.name),
                    executable: executable.clone().into(),
                    folder: artifact.manifest_path.with_file_name("").into(),
                },
            ));
        }
    }
    tests.retain(|test| selection.has_test(test));
    ensure!(!tests.is_empty(), "no test's name contains any of {:?}", selection.filters);
    tests.sort_by(|a, b| a.full_name.cmp(&b.full_name));
    Ok(tests)
}
