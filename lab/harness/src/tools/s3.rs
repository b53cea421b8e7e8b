//! versitygw, an S3 server whose conditional write holds in a race. It never syncs its files.

use std::fs;
use std::path::Path;

use anyhow::Result;

use super::go::VERSITYGW;
use crate::{Daemon, free_port};

/// A running server. Each folder in its root is a bucket, and each object a file.
#[derive(Debug)]
pub struct S3 {
    /// Where it listens, on loopback.
    pub port: u16,
    /// Its process.
    pub daemon: Daemon,
}

impl S3 {
    const ACCESS_KEY: &str = "test";
    /// Unusual enough for a test to search logs for it.
    pub const SECRET_KEY: &str = "hush-7d1c09e4";

    /// Serves `root`, which must allow extended attributes, and makes `bucket` in it.
    pub fn start(root: &Path, bucket: &str) -> Result<Self> {
        fs::create_dir_all(root.join(bucket))?;
        let (mut command, port) = (VERSITYGW.command()?, free_port()?);
        command.args(["--access", Self::ACCESS_KEY, "--secret", Self::SECRET_KEY]);
        command.args(["--port", &format!("127.0.0.1:{port}"), "--quiet", "posix"]).arg(root);
        let mut daemon = Daemon::start(&command, &root.join("s3.log"))?;
        daemon.wait_for_port(port)?;
        Ok(Self { port, daemon })
    }

    /// The variables that lead a client to `port`: a server's, or a proxy's in front of it.
    pub fn variables(port: u16) -> Vec<(&'static str, String)> {
        vec![
            ("AWS_ENDPOINT", format!("http://127.0.0.1:{port}")),
            ("AWS_ALLOW_HTTP", "true".into()),
            ("AWS_REGION", "us-east-1".into()),
            ("AWS_ACCESS_KEY_ID", Self::ACCESS_KEY.into()),
            ("AWS_SECRET_ACCESS_KEY", Self::SECRET_KEY.into()),
        ]
    }
}
