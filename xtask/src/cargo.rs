//! Running Cargo from within `cargo run`.

use std::env;
use std::ffi::OsString;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};

pub fn workspace_root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().expect("xtask is a folder of the workspace")
}

/// Cargo in the workspace's root, with `arguments` split at spaces.
pub fn cargo(arguments: &str) -> Command {
    with_arguments(Command::new(program()), arguments)
}

/// Like [`cargo`], but it yields the CPU to the tests with real processes. It still goes before the simulation.
pub fn in_background(arguments: &str) -> Command {
    let mut wrapper = Command::new("nice");
    wrapper.args(["-n", "19"]).arg(program());
    with_arguments(wrapper, arguments)
}

fn program() -> OsString {
    env::var_os("CARGO").unwrap_or_else(|| "cargo".into())
}

fn with_arguments(mut cargo: Command, arguments: &str) -> Command {
    cargo.args(arguments.split(' ')).current_dir(workspace_root());
    // `cargo run` describes this package in our environment. Some build scripts watch those
    // variables, and would run again whenever one changes between `cargo xtask` and plain `cargo`.
    for (name, _) in env::vars_os() {
        let text = name.to_string_lossy();
        if text.starts_with("CARGO_PKG_") || text.starts_with("CARGO_MANIFEST_") {
            cargo.env_remove(name);
        }
    }
    cargo
}

/// Runs `command`, and fails with its output if it fails. Commands run side by side, so none prints by itself.
pub fn run(mut command: Command) -> Result<()> {
    let words = [command.get_program()].into_iter().chain(command.get_args());
    let line = Vec::from_iter(words.map(|word| word.to_string_lossy())).join(" ");
    let output = command.output().with_context(|| format!("cannot run `{line}`"))?;
    let printed = [output.stdout, output.stderr].concat();
    ensure!(output.status.success(), "`{line}` failed:\n{}", String::from_utf8_lossy(&printed));
    Ok(())
}
