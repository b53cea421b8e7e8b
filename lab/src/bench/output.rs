//! Reads the store again once the cluster has finished, to check the answer.
//!
//! Live output can be as fast as the streams, and a slow reader would add to the wait. So a trial's
//! follower records only when each trace came, and a digest of all bytes. The full check is made
//! afterwards on a second read, which must have the same digest.

use std::io::{self, BufRead};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Result, ensure};
use etg_harness::{Digesting, Etg, Process};
use etg_reference::{Expected, Input, Report};

/// For `etg cat` to exit once the store is complete.
pub const EXIT_TIMEOUT: Duration = Duration::from_secs(300);

/// Compares the whole store with `expected`. Returns the verdict and the digest of the output.
pub fn check_store(etg: &Etg, expected: &Expected) -> Result<(Report, u128)> {
    let (report, digest) = read_store(etg, "items", |output| expected.check(output))?;
    if expected.input() == Input::Lines {
        return Ok((report, digest));
    }
    // The follower saw OTLP spans as lines.
    let drain = |output: &mut dyn BufRead| Ok(io::copy(output, &mut io::sink())?);
    Ok((report, read_store(etg, "lines", drain)?.1))
}

/// The store's late records, as items.
pub fn late_records(etg: &Etg) -> Result<Vec<u8>> {
    let flags = ["--format", "items", "--late"];
    let output = etg.cat(&flags)?.stderr(Stdio::null()).output()?;
    ensure!(output.status.success(), "`etg cat --late` ended with {}", output.status);
    Ok(output.stdout)
}

fn read_store<T>(
    etg: &Etg,
    format: &str,
    read: impl FnOnce(&mut dyn BufRead) -> Result<T>,
) -> Result<(T, u128)> {
    let mut process = Process::spawn("etg cat", &mut etg.cat(&["--format", format])?)?;
    let mut output = Digesting::buffered(process.take_stdout());
    let result = read(&mut output)?;
    process.wait_for_success(EXIT_TIMEOUT)?;
    Ok((result, output.get_ref().digest()))
}
