//! Follows a store with `etg cat --follow`, and records when each trace is printed.

use std::io::{self, BufRead, BufReader, Read};
use std::thread::{self, JoinHandle};
use std::time::Instant;

use anyhow::Result;
use xxhash_rust::xxh3::Xxh3;

use crate::{Etg, Process};

const READ_BYTES: usize = 1 << 20;

/// How much of the output a follower keeps in memory.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Keep {
    /// The traces' IDs and a digest, for output that can be as large as the streams.
    Digest,
    /// Those, and every byte.
    Bytes,
}

/// A running `etg cat --format lines --follow`.
pub struct Follower {
    /// The command. It exits by itself after the last trace of streams that have all ended.
    pub process: Process,
    thread: JoinHandle<io::Result<Followed>>,
}

/// All that a follower saw.
#[derive(Default)]
pub struct Followed {
    /// Each followed by a `|`. There can be millions, so they share one allocation.
    trace_ids: Vec<u8>,
    /// For each trace, when its last byte was read.
    pub arrivals: Vec<Instant>,
    /// The output itself with [`Keep::Bytes`], and otherwise empty.
    pub output: Vec<u8>,
    /// The length of the output.
    pub bytes: u64,
    /// Of the output, as [`Digesting`] computes it.
    pub digest: u128,
}

impl Follower {
    /// Starts to follow the store of `etg`, which need not exist yet. `flags` go to `etg cat`.
    pub fn start(etg: &Etg, flags: &[&str], keep: Keep) -> Result<Self> {
        let mut command = etg.cat(&["--format", "lines", "--follow"])?;
        let mut process = Process::spawn("etg cat", command.args(flags))?;
        let output = process.take_stdout();
        // A wider pipe saves context switches, but the usual one works too.
        #[cfg(target_os = "linux")]
        let _ = nix::fcntl::fcntl(&output, nix::fcntl::F_SETPIPE_SZ(READ_BYTES as i32));
        Ok(Self { process, thread: thread::spawn(move || Followed::read(output, keep)) })
    }

    /// Returns what was printed. The command is killed if it still runs, so wait for it first.
    pub fn finish(self) -> Result<Followed> {
        drop(self.process);
        Ok(self.thread.join().expect("reading does not panic")?)
    }
}

impl Followed {
    fn read(output: impl Read, keep: Keep) -> io::Result<Self> {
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
            if keep == Keep::Bytes {
                followed.output.extend_from_slice(&line);
            }
            line.clear();
        }
        Ok(Self { digest: output.get_ref().digest(), ..followed })
    }

    /// Each trace's ID, and when its last byte was read.
    pub fn traces(&self) -> impl Iterator<Item = (&[u8], Instant)> {
        self.trace_ids.split(|&byte| byte == b'|').zip(self.arrivals.iter().copied())
    }
}

/// A reader that hashes all bytes that pass through it.
pub struct Digesting<R> {
    source: R,
    digest: Xxh3,
}

impl<R: Read> Digesting<R> {
    /// Wraps `source`, and buffers it.
    pub fn buffered(source: R) -> BufReader<Self> {
        BufReader::with_capacity(READ_BYTES, Self { source, digest: Xxh3::new() })
    }

    /// Of the bytes read so far.
    pub fn digest(&self) -> u128 {
        self.digest.digest128()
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
        let followed = Followed::read(&output[..], Keep::Bytes).unwrap();
        let ids: Vec<_> = followed.traces().map(|(id, _)| id).collect();
        assert_eq!(ids, [b"a1", b"b2"]);
        assert_eq!(followed.output, output);
        assert_eq!(followed.bytes, output.len() as u64);
        assert_eq!(followed.digest, xxhash_rust::xxh3::xxh3_128(output));
    }
}
