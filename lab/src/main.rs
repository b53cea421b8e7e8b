//! The program `etg-lab`. Everything that it does is in the library, which tests call too.

use std::process::ExitCode;

use clap::Parser;

fn main() -> ExitCode {
    let result = etg_lab::Cli::parse().run(&mut std::io::stdout());
    // Without a backtrace, which would push the figures out of sight.
    result
        .inspect_err(|error| eprintln!("Error: {error:#}"))
        .map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS)
}
