//! Goes on in a file to which an earlier run with the same checkpoint has appended.
//!
//! A run that is killed has printed more than its checkpoint says, and may have stopped within a trace. The next run prints the same
//! bytes again. So the checkpoint has the file's length, and what the file has beyond that is passed over for as long as it equals the new
//! output. The torn trace is then simply completed.
//!
//! Nothing is ever cut off, as another program may have written it. If it differs, the new output begins on a new line.

use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex};

use rustix::fs::{OFlags, fcntl_getfl};

use super::pipe::stdout_file;

/// The standard output, if that appends to a file. Clones share their state.
#[derive(Clone)]
pub struct Archive(Arc<Mutex<State>>);

struct State {
    /// The same file, opened for reading.
    file: File,
    is_text: bool,
    /// What the earlier run has left that was neither compared nor found to differ.
    left: Option<Range<u64>>,
    /// Where the bytes begin that were passed over since the last checkpoint.
    passed_from: u64,
}

impl Archive {
    /// `saved_bytes` is the file's length at the checkpoint. There is none if the file cannot be read.
    pub fn of_stdout(saved_bytes: Option<u64>, is_text: bool) -> io::Result<Option<Self>> {
        let out = stdout_file()?;
        let found = out.metadata()?;
        let appends = found.is_file() && fcntl_getfl(&out)?.contains(OFlags::APPEND);
        let Some(file) = appends.then(|| File::open("/dev/stdout").ok()).flatten() else {
            return Ok(None);
        };
        let start = saved_bytes.map_or(found.len(), |it| it.min(found.len()));
        let state = State { file, is_text, left: Some(start..found.len()), passed_from: start };
        let mut archive = Self(Arc::new(state.into()));
        if start == found.len() {
            archive.diverge(&mut io::stdout())?;
        }
        Ok(Some(archive))
    }

    /// The length for a checkpoint. All before that checkpoint must have been flushed.
    pub fn mark(&self) -> io::Result<u64> {
        let state = &mut *self.0.lock().unwrap();
        let Some(left) = &state.left else { return Ok(state.file.metadata()?.len()) };
        state.passed_from = left.start;
        Ok(left.start)
    }

    /// Returns what must be written of `bytes`.
    fn pass_over<'a>(&mut self, bytes: &'a [u8], out: &mut impl Write) -> io::Result<&'a [u8]> {
        let mut state = self.0.lock().unwrap();
        let Some(left) = state.left.clone() else { return Ok(bytes) };
        let mut found = vec![0; bytes.len().min((left.end - left.start) as usize)];
        if state.file.read_exact_at(&mut found, left.start).is_ok() && bytes.starts_with(&found) {
            state.left =
                Some(left.start + found.len() as u64..left.end).filter(|it| !it.is_empty());
            return Ok(&bytes[found.len()..]);
        }
        drop(state);
        self.diverge(out).map(|()| bytes)
    }

    /// Ends a torn line, and writes again what was passed over since the last checkpoint, which may be the start of a trace.
    fn diverge(&mut self, out: &mut impl Write) -> io::Result<()> {
        let state = &mut *self.0.lock().unwrap();
        let Some(left) = state.left.take() else { return Ok(()) };
        let mut buffer = vec![0; 64 << 10];
        let last = &mut buffer[..1];
        if state.is_text
            && left.end > 0
            && state.file.read_at(last, left.end - 1).is_ok()
            && last != b"\n"
        {
            out.write_all(b"\n")?;
        }
        for at in (state.passed_from..left.start).step_by(buffer.len()) {
            let length = buffer.len().min((left.start - at) as usize);
            state.file.read_exact_at(&mut buffer[..length], at)?;
            out.write_all(&buffer[..length])?;
        }
        out.flush()
    }
}

/// Writes what an archive lacks, or everything if there is none.
pub struct Continuing<W>(pub Option<Archive>, pub W);

impl<W: Write> Write for Continuing<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let Self(Some(archive), out) = self else { return self.1.write(bytes) };
        let new = archive.pass_over(bytes, out)?;
        out.write_all(new).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.1.flush()
    }
}
