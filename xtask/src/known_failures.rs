//! The list of the tests that are known to fail. The head of the file explains it.

use std::fs;

use anyhow::{Context, Result, bail, ensure};

use crate::cargo::workspace_root;

pub const FILE: &str = "known-failures.txt";

/// One line of the list.
pub struct KnownFailure {
    /// The name that the test's program prints for it.
    pub test: String,
    /// A part of what the test prints when it fails for the known cause.
    pub message: String,
    pub journal_entry: String,
}

pub fn read() -> Result<Vec<KnownFailure>> {
    let text = fs::read_to_string(workspace_root().join(FILE));
    parse(&text.with_context(|| format!("cannot read {FILE}"))?)
}

pub fn parse(text: &str) -> Result<Vec<KnownFailure>> {
    let mut list = Vec::<KnownFailure>::new();
    for line in text.lines().filter(|line| !line.trim().is_empty() && !line.starts_with('#')) {
        let fields = Vec::from_iter(line.split('|').map(str::trim).filter(|it| !it.is_empty()));
        let [test, message, _cause, journal_entry] = fields[..] else {
            bail!("this line of {FILE} does not have four fields: {line}");
        };
        ensure!(list.iter().all(|it| it.test != test), "{FILE} lists {test} twice");
        let (test, message, journal_entry) = (test.into(), message.into(), journal_entry.into());
        list.push(KnownFailure { test, message, journal_entry });
    }
    Ok(list)
}

#[test]
fn an_entry_needs_a_cause_and_a_journal_entry() {
    assert!(parse("a | breaks b: | | journal/bugs/01.md").is_err());
    assert!(parse("a | breaks b: | it reads twice").is_err());
}
