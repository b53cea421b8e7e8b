//! `etg`: the command line. It parses flags, wires the other crates together, and prints.
//!
//! - `cli` turns the arguments and the configuration file into a `Command`.
//! - `commands` has a module for each, with its `Args` and a `run`. `flags` are those that they share.
//! - `node` is what the processes of collectors and assemblers have in common.
//! - `log` writes to standard error, and `terminal` to standard output. `files` makes drafts safely.

mod cli;
mod commands;
mod files;
mod flags;
mod log;
mod node;
mod terminal;

use std::process::ExitCode;

/// The exit code of a node that must not be restarted, as an operator has to act first.
const EXIT_HALTED: u8 = 3;

fn main() -> ExitCode {
    allow_many_open_files();
    match cli::parse().and_then(commands::run) {
        Ok(code) => code,
        Err(ref error) if let Some(error) = error.downcast_ref() => cli::refuse_flags(error),
        Err(error) => {
            log::last_words(&format!("error: {error:#}"));
            let halt = error.downcast_ref::<etg_cluster::Halt>();
            halt.inspect(|halt| node::supervised::tell_supervisor(halt));
            ExitCode::from(if halt.is_some() { EXIT_HALTED } else { 1 })
        }
    }
}

/// A thousand collectors take more sockets than the usual soft limit allows.
fn allow_many_open_files() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    // If it is refused, a small cluster still works, and a large one says what it lacks.
    _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}
