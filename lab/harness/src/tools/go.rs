//! Programs that are built from Go modules. Each has a folder in `go/`, whose `go.sum` pins it.

use std::fs;
use std::process::Command;

use anyhow::{Context, Result};
use xxhash_rust::xxh3::xxh3_64;

use crate::{cached, run};

/// A program's sources, as names and contents, and the package to build.
pub struct GoProgram {
    name: &'static str,
    package: &'static str,
    files: &'static [(&'static str, &'static str)],
}

macro_rules! go_program {
    ($name:literal, $package:literal, $($file:literal),*) => {
        GoProgram {
            name: $name,
            package: $package,
            files: &[$(($file, include_str!(concat!("../../go/", $name, "/", $file)))),*],
        }
    };
}

pub const OTELCOL: GoProgram = go_program!("otelcol", ".", "go.mod", "go.sum", "main.go");
pub const SHOP: GoProgram = go_program!("shop", ".", "go.mod", "go.sum", "main.go");
pub const JAEGER: GoProgram =
    go_program!("jaeger", "github.com/jaegertracing/jaeger/cmd/jaeger", "go.mod", "go.sum");
pub const VERSITYGW: GoProgram =
    go_program!("versitygw", "github.com/versity/versitygw/cmd/versitygw", "go.mod", "go.sum");

/// `go build` or `go install`. Debug information would add a third to gigabytes of Go's cache.
pub fn go(verb: &str) -> Command {
    let mut go = Command::new("nice");
    go.args(["go", verb, "-gcflags=all=-dwarf=false", "-ldflags=-w"]).env("CGO_ENABLED", "0");
    go
}

impl GoProgram {
    /// A command that runs the program, which is built first if it has not been.
    pub fn command(&self) -> Result<Command> {
        let sources: String = self.files.iter().map(|(_, text)| *text).collect();
        let folder =
            cached(&format!("{}-{:016x}", self.name, xxh3_64(sources.as_bytes())), |to| {
                self.files.iter().try_for_each(|(name, text)| fs::write(to.join(name), text))?;
                let mut go = go("build");
                go.args(["-o", self.name, self.package]);
                run(go.current_dir(to)).map(drop).context("it takes Go 1.21 or later")
            })?;
        Ok(Command::new(folder.join(self.name)))
    }
}
