//! Saying that this machine cannot run a test or a scenario.

use std::fmt;
use std::io::Write;

/// Says that this test cannot run here. The test harness would hide what `eprintln!` prints.
pub fn skip(reason: &str) {
    let notice =
        format!("SKIPPED {}: {reason}\n", std::thread::current().name().unwrap_or("a test"));
    std::io::stderr().write_all(notice.as_bytes()).expect("the standard error is open");
}

/// This machine does not let a scenario be set up, which says nothing about the cluster.
#[derive(Debug)]
pub struct NotPermitted(pub String);

impl fmt::Display for NotPermitted {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl std::error::Error for NotPermitted {}
