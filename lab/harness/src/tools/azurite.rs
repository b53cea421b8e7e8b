//! Azurite, Microsoft's emulator of Azure Blob Storage.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};

use crate::{Daemon, cached, free_port, run};

const VERSION: &str = "3.38.0";
/// Creates the container that its second argument names, in the account at its first.
const CREATE_CONTAINER: &str = "require('@azure/storage-blob').BlobServiceClient
    .fromConnectionString(process.argv[1]).createContainer(process.argv[2])";

/// The folder into which npm has installed the emulator and its client.
pub(super) fn packages() -> Result<PathBuf> {
    cached(&format!("azurite-{VERSION}"), |to| {
        let mut npm = Command::new("npm");
        npm.args(["install", "--ignore-scripts", "--no-audit", "--no-fund", "--prefix"]).arg(to);
        run(npm.args([&format!("azurite@{VERSION}"), "@azure/storage-blob@12.28.0"]))
            .map(drop)
            .context("it takes Node.js and npm")
    })
}

/// A running emulator, which keeps its blobs in memory.
#[derive(Debug)]
pub struct Azurite {
    port: u16,
    _daemon: Daemon,
}

impl Azurite {
    const ACCOUNT: &str = "etg";
    const KEY: &str = "aHVzaC03ZDFjMDllNA==";

    /// Starts it with its log in `folder`, and makes `container`.
    pub fn start(folder: &Path, container: &str) -> Result<Self> {
        let packages = packages()?;
        let (account, key, port) = (Self::ACCOUNT, Self::KEY, free_port()?);
        let mut command = Command::new(packages.join("node_modules/.bin/azurite-blob"));
        command.args(["--disableTelemetry", "--inMemoryPersistence", "--skipApiVersionCheck"]);
        command.args(["--silent", "--blobHost", "127.0.0.1", "--blobPort", &port.to_string()]);
        command.env("AZURITE_ACCOUNTS", format!("{account}:{key}"));
        let mut daemon = Daemon::start(&command, &folder.join("azurite.log"))?;
        daemon.wait_for_port(port)?;
        let connection = format!(
            "DefaultEndpointsProtocol=http;AccountName={account};AccountKey={key};\
             BlobEndpoint=http://127.0.0.1:{port}/{account}"
        );
        let arguments = ["--eval", CREATE_CONTAINER, &connection, container];
        run(Command::new("node").args(arguments).current_dir(packages))?;
        Ok(Self { port, _daemon: daemon })
    }

    /// The variables that lead a client to it.
    pub fn variables(&self) -> Vec<(&'static str, String)> {
        vec![
            ("AZURE_STORAGE_USE_EMULATOR", "true".into()),
            ("AZURITE_BLOB_STORAGE_URL", format!("http://127.0.0.1:{}", self.port)),
            ("AZURE_STORAGE_ACCOUNT_NAME", Self::ACCOUNT.into()),
            ("AZURE_STORAGE_ACCOUNT_KEY", Self::KEY.into()),
        ]
    }
}
