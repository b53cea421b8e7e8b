//! `etg`: the command line. It parses flags, wires the other crates together, and prints.
//!
//! - `cli` turns the arguments and the `config` file into a `Command`. `usage` reports mistakes in them.
//! - `commands` has a module for each command, with its `Args` and a `run` function.
//! - `flags` holds the flags that several commands share.
//! - `settings` decides which of a store's settings a command changes.
//! - `node` is what the processes of collectors and assemblers have in common.
//! - `log` writes to standard error, and `terminal` to standard output.
//! - `files` creates temporary files safely, `ownership` decides whose they are, and `allocator` tunes the allocator.

mod abridging;
mod allocator;
mod cli;
mod commands;
mod config;
mod files;
mod first_positions;
mod flags;
mod log;
mod node;
mod ownership;
mod probes;
mod reader_reports;
mod report_calls;
mod settings;
mod terminal;
mod usage;

use std::process::ExitCode;

use crate::node::supervised::EXIT_HALTED;

fn main() -> ExitCode {
    allow_many_open_files();
    match cli::parse().and_then(|command| commands::run(command, cli::definition())) {
        Ok(code) => code,
        Err(ref error) if let Some(error) = error.downcast_ref() => usage::report(error),
        Err(error) => {
            let halt = error.downcast_ref::<etg_leader::Halt>();
            // Several assemblers may halt for one reason, so `etg up` prints it for them.
            if !halt.is_some_and(node::supervised::tell_supervisor) {
                log::fatal(&format!("error: {error:#}"));
            }
            ExitCode::from(if halt.is_some() { EXIT_HALTED } else { 1 })
        }
    }
}

/// A thousand collectors take more sockets than the usual soft limit allows.
fn allow_many_open_files() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    // If this fails, a small cluster still works, and a large one reports that it is out of files.
    _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}
