//! Records the output. Reading has a thread of its own, so that checking never adds to a wait.

use std::cell::Cell;
use std::io::{self, BufRead, Cursor, Read};
use std::sync::mpsc::{self, Receiver};
use std::thread;

use etg_judge::Digest;
use etg_reference::{Input, Rules, Seen};

use crate::fleet::record::{OutputTrace, unix_now_us};

pub fn watch(input: Input, mut output: impl Read + Send) -> io::Result<Vec<OutputTrace>> {
    let (send, arrivals) = mpsc::channel();
    thread::scope(|scope| {
        let reader = scope.spawn(move || {
            let mut buffer = vec![0; 1 << 20];
            while let bytes @ 1.. = output.read(&mut buffer)? {
                send.send((unix_now_us(), buffer[..bytes].to_vec())).map_err(io::Error::other)?;
            }
            Ok(())
        });
        let (mut watcher, unix_us) = (Watcher::default(), Cell::new(0));
        let chunks = Chunks { arrivals, chunk: Cursor::default(), unix_us: &unix_us };
        let take = |_, seen| watcher.take(seen, unix_us.get());
        Seen::for_each(input, chunks, &Rules::default(), take)?;
        if watcher.trace.sum.spans > 0 || watcher.trace.malformed > 0 {
            watcher.trace.malformed += 1;
            watcher.take(Seen::Padding, unix_now_us());
        }
        reader.join().expect("reading does not panic").map(|()| watcher.shown)
    })
}

/// The output again, with the time at which the piece that is being read arrived.
struct Chunks<'a> {
    arrivals: Receiver<(u64, Vec<u8>)>,
    chunk: Cursor<Vec<u8>>,
    unix_us: &'a Cell<u64>,
}

impl BufRead for Chunks<'_> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.chunk.fill_buf()?.is_empty()
            && let Ok((unix_us, chunk)) = self.arrivals.recv()
        {
            self.unix_us.set(unix_us);
            self.chunk = Cursor::new(chunk);
        }
        self.chunk.fill_buf()
    }

    fn consume(&mut self, bytes: usize) {
        self.chunk.consume(bytes);
    }
}

impl Read for Chunks<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.fill_buf()?;
        self.chunk.read(buffer)
    }
}

#[derive(Default)]
struct Watcher {
    shown: Vec<OutputTrace>,
    trace: OutputTrace,
    last_start: u64,
}

impl Watcher {
    fn take(&mut self, seen: Seen, unix_us: u64) {
        let trace = &mut self.trace;
        match seen {
            Seen::Padding => self.shown.push(OutputTrace { unix_us, ..std::mem::take(trace) }),
            Seen::Malformed => trace.malformed += 1,
            Seen::Span { trace_id, start, is_error, digest } => {
                if trace.sum.spans == 0 {
                    trace.id = trace_id;
                } else if trace_id != trace.id || start < self.last_start {
                    trace.malformed += 1;
                }
                self.last_start = start;
                trace.errors += u32::from(is_error);
                trace.sum.add(Digest::of_span(0, digest as u64));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    struct Pause;

    impl Read for Pause {
        fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
            thread::sleep(Duration::from_millis(50));
            Ok(0)
        }
    }

    #[test]
    fn a_trace_is_shown_when_its_last_byte_arrives_and_not_when_the_next_does() {
        for (input, end) in [(Input::Lines, &b"\n"[..]), (Input::OtlpProto, &[0; 4])] {
            let shown = watch(input, end.chain(Pause).chain(end)).unwrap();
            assert!(shown[1].unix_us - shown[0].unix_us >= 50_000);
        }
    }
}
