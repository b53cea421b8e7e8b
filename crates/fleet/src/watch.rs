//! Records the output. Reading has a thread of its own, so that checking never adds to a wait.

use std::io::{self, Read};
use std::sync::mpsc;
use std::thread;

use etg_reference::{Rules, Seen};

use crate::record::{Shown, Sum, unix_now_us};

pub fn watch(mut output: impl Read + Send) -> io::Result<Vec<Shown>> {
    let (send, chunks) = mpsc::channel();
    thread::scope(|scope| {
        let reader = scope.spawn(move || {
            let mut buffer = vec![0; 1 << 20];
            while let bytes @ 1.. = output.read(&mut buffer)? {
                send.send((unix_now_us(), buffer[..bytes].to_vec())).map_err(io::Error::other)?;
            }
            Ok(())
        });
        let (mut watcher, mut text) = (Watcher::default(), Vec::new());
        for (unix_us, chunk) in chunks {
            text.extend(chunk);
            let mut start = 0;
            for end in memchr::memchr_iter(b'\n', &text) {
                watcher.take(&text[start..end], unix_us);
                start = end + 1;
            }
            text.drain(..start);
        }
        if watcher.trace.sum.spans > 0 || !text.is_empty() {
            watcher.trace.misfits += 1;
            watcher.take(b"", unix_now_us());
        }
        reader.join().expect("reading does not panic").map(|()| watcher.shown)
    })
}

#[derive(Default)]
struct Watcher {
    rules: Rules,
    shown: Vec<Shown>,
    trace: Shown,
    last_start_us: u64,
}

impl Watcher {
    fn take(&mut self, line: &[u8], unix_us: u64) {
        let trace = &mut self.trace;
        if line.is_empty() {
            return self.shown.push(Shown { unix_us, ..std::mem::take(trace) });
        }
        let Some(span) = Seen::read(line, &self.rules) else { return trace.misfits += 1 };
        if trace.sum.spans == 0 {
            trace.id = span.trace_id;
        } else if span.trace_id != trace.id || span.start_us < self.last_start_us {
            trace.misfits += 1;
        }
        self.last_start_us = span.start_us;
        trace.errors += u32::from(span.is_error);
        trace.sum.add(Sum::of_span(span.digest));
    }
}
