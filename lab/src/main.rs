//! The program `etg-lab`. Everything that it does is in the library, which tests call too.

use clap::Parser;

fn main() -> anyhow::Result<()> {
    etg_lab::Cli::parse().run(&mut std::io::stdout())
}
