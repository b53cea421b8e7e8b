//! Converts the pages of a store into an output format, span by span.

use std::io::{self, Write};

use etg_core::Plan;
use etg_otlp::{Encoder, JsonWriter};
use etg_span::Format;

/// The output buffer is flushed at this size, even in the middle of a trace.
const HELD_BYTES_MAX: usize = 256 << 10;

/// How much of a span's resource and scope is printed. The rest may be [abridged](crate::abridging).
pub enum Shown {
    All,
    /// The names of its service and its host.
    Names,
    BeginningsOfNames,
}

/// A way to print traces.
pub trait Style {
    const SHOWS: Shown;
    /// Says which window the following spans belong to.
    fn follow(&mut self, _plan: &Plan) {}
    /// Takes the next span of a trace.
    fn span(&mut self, encoder: &Encoder, item: &[u8], out: &mut Vec<u8>);
    /// Takes the end of the trace.
    fn end_trace(&mut self, out: &mut Vec<u8>);
}

/// Where `etg cat` writes the pages of a store.
pub trait Sink: Write {
    fn shows(&self) -> Shown {
        Shown::All
    }

    /// Writes all that is left. Nothing may follow.
    fn finish(&mut self) -> io::Result<()> {
        self.flush()
    }

    /// Says which window the following pages belong to.
    fn follow(&mut self, _plan: &Plan) -> io::Result<()> {
        Ok(())
    }
}

/// A sink that passes pages on as they are.
pub struct Verbatim<W>(pub W);

impl<W: Write> Write for Verbatim<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

impl<W: Write> Sink for Verbatim<W> {}

impl<S: Style, W: Write> Sink for Printer<S, W> {
    fn shows(&self) -> Shown {
        S::SHOWS
    }

    fn follow(&mut self, plan: &Plan) -> io::Result<()> {
        self.encoder.follow(plan);
        self.style.follow(plan);
        Ok(())
    }
}

/// A writer that must be given whole pages, and prints them in a [`Style`].
pub struct Printer<S, W> {
    pub input: Format,
    pub encoder: Encoder,
    pub style: S,
    pub out: W,
}

impl<S: Style, W: Write> Write for Printer<S, W> {
    fn write(&mut self, page: &[u8]) -> io::Result<usize> {
        let mut held = Vec::new();
        for item in self.input.items(page) {
            match item {
                [] => self.style.end_trace(&mut held),
                item => self.style.span(&self.encoder, item, &mut held),
            }
            if held.len() >= HELD_BYTES_MAX {
                self.out.write_all(&held)?;
                held.clear();
            }
        }
        self.out.write_all(&held).map(|()| page.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.out.flush()
    }
}

/// A line for each span, and an empty one after each trace.
#[derive(Default)]
pub struct Lines;

impl Style for Lines {
    const SHOWS: Shown = Shown::Names;

    fn span(&mut self, encoder: &Encoder, item: &[u8], out: &mut Vec<u8>) {
        out.extend_from_slice(&encoder.line(item));
        out.push(b'\n');
    }

    fn end_trace(&mut self, out: &mut Vec<u8>) {
        out.push(b'\n');
    }
}

impl Style for JsonWriter {
    const SHOWS: Shown = Shown::All;

    fn span(&mut self, encoder: &Encoder, item: &[u8], out: &mut Vec<u8>) {
        self.push(encoder, item, out);
    }

    fn end_trace(&mut self, out: &mut Vec<u8>) {
        self.finish(out);
        out.push(b'\n');
    }
}
