//! The flags that keep personal data out of the log of requests and the store.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use etg_receive::Redaction;

/// With a shorter secret, a value could be found by trying secrets.
const SECRET_BYTES_MIN: usize = 16;

#[derive(clap::Args)]
pub struct RedactionFlags {
    /// Store **** in place of this attribute's value. In the key, * stands for any text. May be repeated
    #[arg(long, value_name = "KEY")]
    redact: Vec<String>,
    /// Store **** in place of whatever matches this regular expression, in any attribute's value, span or event
    /// name, status message or tracestate, and in keys that are more than plain words. May be repeated
    #[arg(long, value_name = "REGEX")]
    redact_matches: Vec<String>,
    /// As --redact, but store a keyed hash, by which equal values can still be found
    #[arg(long, value_name = "KEY", requires = "redact_secret_file")]
    redact_by_hash: Vec<String>,
    /// Holds the secret of those hashes. Give all receivers the same
    #[arg(long, value_name = "FILE", requires = "redact_by_hash")]
    redact_secret_file: Option<PathBuf>,
}

impl RedactionFlags {
    /// All but the hashing, so it reads no file.
    pub fn masking(&self) -> Result<Redaction> {
        Redaction::masking(&self.redact, &self.redact_matches)
            .context("--redact-matches is no regular expression")
    }

    /// `None` if nothing is to be redacted.
    pub fn load(&self) -> Result<Option<Redaction>> {
        let masking = self.masking()?;
        let Some(file) = &self.redact_secret_file else {
            return Ok((self.redact.len() + self.redact_matches.len() > 0).then_some(masking));
        };
        let secret =
            std::fs::read(file).with_context(|| format!("cannot read {}", file.display()))?;
        ensure!(
            secret.trim_ascii().len() >= SECRET_BYTES_MIN,
            "the secret in {} is shorter than {SECRET_BYTES_MIN} bytes; make one with `openssl rand -hex 32`",
            file.display()
        );
        Ok(Some(masking.hashing(&self.redact_by_hash, secret.trim_ascii())?))
    }

    /// Those of `--redact-matches`. One may spell out the very secret that it masks.
    pub fn patterns(&self) -> &[String] {
        &self.redact_matches
    }

    /// The other flags, for a receiver's command line.
    pub fn words(&self) -> Result<Vec<String>> {
        let mut words = Vec::from_iter(self.redact.iter().map(|it| format!("--redact={it}")));
        words.extend(self.redact_by_hash.iter().map(|it| format!("--redact-by-hash={it}")));
        if let Some(file) = &self.redact_secret_file {
            words.push(format!("--redact-secret-file={}", std::path::absolute(file)?.display()));
        }
        Ok(words)
    }
}
