//! Reads the output with `etg cat`.
//!
//! Live output can be as fast as the streams, and a slow reader would add to the wait. So the
//! follower notes only when each trace came, and a digest of all. Afterwards the store is read
//! again for the check, and must give the same digest.

use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;
use std::process::{Command, Stdio};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use etg_reference::{Expected, Input, Report};
use xxhash_rust::xxh3::Xxh3;

use crate::bench::process::Process;
use crate::bench::scratch::Scratch;

const READ_BYTES: usize = 1 << 20;
/// For `etg cat` to end once the store is complete.
const PATIENCE: Duration = Duration::from_secs(300);

/// The command `etg cat` with `flags`, with its output piped.
pub fn cat(program: &Path, scratch: &Scratch, flags: &[&str]) -> Command {
    let mut cat = Command::new(program);
    scratch.give_store(cat.arg("cat")).args(flags).stdin(Stdio::null()).stdout(Stdio::piped());
    cat
}

/// A running `etg cat --follow`.
pub struct Follower {
    pub process: Process,
    thread: JoinHandle<io::Result<Followed>>,
}

/// All that a follower saw.
#[derive(Default)]
pub struct Followed {
    /// Each followed by a `|`. There can be millions, so they share one allocation.
    trace_ids: Vec<u8>,
    arrivals: Vec<Instant>,
    pub bytes: u64,
    pub digest: u128,
}

impl Follower {
    pub fn start(program: &Path, scratch: &Scratch) -> Result<Self> {
        let mut command = cat(program, scratch, &["--format", "lines", "--follow"]);
        let mut process = Process::spawn("etg cat", &mut command)?;
        let output = process.take_stdout();
        // A wider pipe saves context switches, but the usual one works too.
        #[cfg(target_os = "linux")]
        let _ = nix::fcntl::fcntl(&output, nix::fcntl::F_SETPIPE_SZ(READ_BYTES as i32));
        Ok(Self { process, thread: thread::spawn(move || Followed::read(output)) })
    }

    /// Waits for the last trace. Returns what was seen, and the CPU time of `etg cat`.
    pub fn finish(mut self) -> Result<(Followed, Duration)> {
        let exit = self.process.wait(PATIENCE)?;
        Ok((self.thread.join().expect("reading does not panic")?, exit.cpu))
    }
}

impl Followed {
    fn read(output: impl Read) -> io::Result<Self> {
        let mut output = Digesting::buffered(output);
        let (mut followed, mut line, mut in_trace) = (Self::default(), Vec::new(), false);
        while output.read_until(b'\n', &mut line)? > 0 {
            match (in_trace, line == b"\n") {
                (false, false) => {
                    followed.trace_ids.extend(line.iter().take_while(|&&byte| byte != b'|'));
                    followed.trace_ids.push(b'|');
                }
                (true, true) => followed.arrivals.push(Instant::now()),
                _ => {}
            }
            in_trace = line != b"\n";
            followed.bytes += line.len() as u64;
            line.clear();
        }
        Ok(Self { digest: output.get_ref().digest.digest128(), ..followed })
    }

    /// Each trace's ID, and when its last byte was read.
    pub fn traces(&self) -> impl Iterator<Item = (&[u8], Instant)> {
        self.trace_ids.split(|&byte| byte == b'|').zip(self.arrivals.iter().copied())
    }
}

/// Holds the whole store against `expected`. Returns the verdict and the digest of the output.
pub fn check_store(
    program: &Path,
    scratch: &Scratch,
    expected: &Expected,
) -> Result<(Report, u128)> {
    let (report, digest) = read_store(program, scratch, "items", |output| expected.check(output))?;
    if expected.input() == Input::Lines {
        return Ok((report, digest));
    }
    // The follower saw OTLP spans as lines.
    let drain = |output: &mut dyn BufRead| Ok(io::copy(output, &mut io::sink())?);
    Ok((report, read_store(program, scratch, "lines", drain)?.1))
}

/// The store's late records, as items.
pub fn late_records(program: &Path, scratch: &Scratch) -> Result<Vec<u8>> {
    let flags = ["--format", "items", "--late"];
    let output = cat(program, scratch, &flags).stderr(Stdio::null()).output()?;
    ensure!(output.status.success(), "`etg cat --late` ended with {}", output.status);
    Ok(output.stdout)
}

fn read_store<T>(
    program: &Path,
    scratch: &Scratch,
    format: &str,
    read: impl FnOnce(&mut dyn BufRead) -> Result<T>,
) -> Result<(T, u128)> {
    let mut process = Process::spawn("etg cat", &mut cat(program, scratch, &["--format", format]))?;
    let mut output = Digesting::buffered(process.take_stdout());
    let result = read(&mut output)?;
    process.wait(PATIENCE)?;
    Ok((result, output.get_ref().digest.digest128()))
}

struct Digesting<R> {
    source: R,
    digest: Xxh3,
}

impl<R: Read> Digesting<R> {
    fn buffered(source: R) -> BufReader<Self> {
        BufReader::with_capacity(READ_BYTES, Self { source, digest: Xxh3::new() })
    }
}

impl<R: Read> Read for Digesting<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let bytes = self.source.read(buffer)?;
        self.digest.update(&buffer[..bytes]);
        Ok(bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trace_arrives_with_its_empty_line() {
        let output = b"a1|5|x\na1|7|y\n\nb2|1|z\n\nc3|1|unfinished\n";
        let followed = Followed::read(&output[..]).unwrap();
        let ids: Vec<_> = followed.traces().map(|(id, _)| id).collect();
        assert_eq!(ids, [b"a1", b"b2"]);
        assert_eq!(followed.bytes, output.len() as u64);
        assert_eq!(followed.digest, xxhash_rust::xxh3::xxh3_128(output));
    }
}
