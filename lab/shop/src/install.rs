//! Puts the shop's sources into a folder, and its pinned packages into the cache of tools.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};
use etg_harness::{cached, run};
use xxhash_rust::xxh3::xxh3_64;

macro_rules! sources {
    ($language:literal: $($file:literal),*) => {
        [$(($file, include_str!(concat!("../services/", $language, "/", $file)))),*]
    };
}

const NODE_SOURCES: [(&str, &str); 5] =
    sources!("node": "bank.js", "gateway.js", "instrumentation.js", "record.js", "shipping.js");
const NODE_LOCK: [(&str, &str); 2] = sources!("node": "package.json", "package-lock.json");
const PYTHON_SOURCES: [(&str, &str); 8] = sources!(
    "python": "batches.py", "checkout.py", "database.py", "inventory.py", "jobs.py", "payments.py",
    "record.py", "replica.py"
);
const PYTHON_LOCK: &str = include_str!("../services/python/requirements.txt");

/// The shop's programs, ready to run.
pub struct Programs {
    sources: PathBuf,
    node_packages: PathBuf,
    python_packages: PathBuf,
}

impl Programs {
    /// Writes the sources into `folder`. The packages are fetched once for each machine.
    pub fn install(folder: &Path) -> Result<Self> {
        fs::create_dir_all(folder)?;
        for (name, text) in NODE_SOURCES.into_iter().chain(PYTHON_SOURCES) {
            fs::write(folder.join(name), text)?;
        }
        Ok(Self {
            sources: folder.into(),
            node_packages: node_packages()
                .context("the shop needs Node.js 18.19 or later, and npm")?,
            python_packages: python_packages()
                .context("the shop needs Python 3.10 or later, with pip")?,
        })
    }

    /// A command that runs a Node.js script without OpenTelemetry.
    pub fn uninstrumented_node(&self, script: &str) -> Command {
        let mut node = Command::new("node");
        node.arg(self.sources.join(script));
        node
    }

    /// A command that runs a Node.js script with OpenTelemetry's instrumentations.
    pub fn node(&self, script: &str) -> Command {
        let mut node = Command::new("node");
        node.arg("--require").args(["instrumentation.js", script].map(|it| self.sources.join(it)));
        node.env("NODE_PATH", self.node_packages.join("node_modules"));
        node
    }

    /// A command that runs a Python script under `opentelemetry-instrument`.
    pub fn python(&self, script: &str) -> Command {
        let mut python = Command::new("python3");
        python.arg(self.python_packages.join("bin/opentelemetry-instrument"));
        python.arg("python3").arg(self.sources.join(script));
        python.env("PYTHONPATH", &self.python_packages).env("PYTHONUNBUFFERED", "1");
        python
    }
}

fn node_packages() -> Result<PathBuf> {
    let lock: String = NODE_LOCK.iter().map(|(_, text)| *text).collect();
    cached(&format!("shop-node-{:016x}", xxh3_64(lock.as_bytes())), |folder| {
        NODE_LOCK.iter().try_for_each(|(name, text)| fs::write(folder.join(name), text))?;
        let arguments = ["ci", "--ignore-scripts", "--no-audit", "--no-fund"];
        run(Command::new("npm").args(arguments).current_dir(folder)).map(drop)
    })
}

fn python_packages() -> Result<PathBuf> {
    // Some packages are compiled for one version of Python.
    let version = run(Command::new("python3").arg("--version"))?;
    let digest = xxh3_64((version + PYTHON_LOCK).as_bytes());
    cached(&format!("shop-python-{digest:016x}"), |folder| {
        let lock = folder.join("requirements.txt");
        fs::write(&lock, PYTHON_LOCK)?;
        let mut pip = Command::new("python3");
        pip.args(["-m", "pip", "install", "--require-hashes", "--no-deps", "--requirement"])
            .arg(lock);
        run(pip.arg("--target").arg(folder)).map(drop)
    })
}
