//! Keeps the checkpoint behind the process that reads the standard output.
//!
//! What is written to a pipe or a socket waits in the kernel, and is lost if the reader ends first. So `etg cat` prints a
//! *portion* of traces, waits until the reader has taken all of it, and only then saves the checkpoint. The portion follows
//! the reader's pace: a slow loop gets one trace at a time and repeats little after a kill, and a fast one is hardly held up.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::FileTypeExt;
use std::time::{Duration, Instant};

use tokio::time::sleep;

/// About how long the reader should take for a portion.
const PORTION_TIME: Duration = Duration::from_millis(500);
const POLL_INTERVAL_MAX: Duration = Duration::from_millis(50);

/// Makes what was flushed to the standard output durable, if that is a file. Otherwise a loss of power could keep a
/// checkpoint and lose the traces before it.
pub fn sync_stdout() -> io::Result<()> {
    let out = stdout_file()?;
    if out.metadata()?.is_file() { out.sync_data() } else { Ok(()) }
}

pub fn stdout_file() -> io::Result<File> {
    io::stdout().as_fd().try_clone_to_owned().map(File::from)
}

pub struct Pipe {
    out: File,
    is_socket: bool,
    portion_bytes: usize,
    /// The size of the traces in the present portion so far, and when its first was printed.
    printed: Option<(usize, Instant)>,
}

impl Pipe {
    /// `None` if the standard output keeps all that is written, as a file does. Only Linux tells a writer what is unread.
    pub fn of_stdout() -> io::Result<Option<Self>> {
        let out = stdout_file()?;
        let kind = out.metadata()?.file_type();
        if !(cfg!(target_os = "linux") && (kind.is_fifo() || kind.is_socket())) {
            return Ok(None);
        }
        Ok(Some(Self { out, is_socket: kind.is_socket(), portion_bytes: 0, printed: None }))
    }

    pub fn count(&mut self, bytes: usize) {
        self.printed.get_or_insert_with(|| (0, Instant::now())).0 += bytes;
    }

    pub fn is_portion_full(&self) -> bool {
        self.printed.is_some_and(|(bytes, _)| bytes >= self.portion_bytes)
    }

    /// Waits until the reader has taken all that was flushed. Fails with a broken pipe if the reader has gone instead.
    pub async fn drain(&mut self) -> io::Result<()> {
        let Some((bytes, began)) = self.printed.take() else { return Ok(()) };
        let flushed_at = Instant::now();
        while self.has_unread()? {
            sleep(POLL_INTERVAL_MAX.min(flushed_at.elapsed() / 8) + Duration::from_millis(1)).await;
            if self.is_closed() && self.has_unread()? {
                return Err(ErrorKind::BrokenPipe.into());
            }
        }
        let growth = PORTION_TIME.div_duration_f64(began.elapsed()).min(2.0);
        self.portion_bytes = (bytes as f64 * growth) as usize;
        Ok(())
    }

    #[allow(unsafe_code, reason = "the standard library cannot poll a descriptor")]
    fn is_closed(&self) -> bool {
        // Errors and hang-ups are reported without being asked for.
        let mut polled = libc::pollfd { fd: self.out.as_raw_fd(), events: 0, revents: 0 };
        // SAFETY: The list has the one entry that is declared.
        unsafe { libc::poll(&raw mut polled, 1, 0) > 0 }
    }

    #[allow(unsafe_code, reason = "no safe interface tells the length of a socket's send queue")]
    fn has_unread(&self) -> io::Result<bool> {
        if !self.is_socket {
            return Ok(rustix::io::ioctl_fionread(&self.out)? > 0);
        }
        let mut bytes: libc::c_int = 0;
        // SAFETY: The descriptor is open, and this request writes one `c_int`.
        if unsafe { libc::ioctl(self.out.as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) } < 0 {
            return Err(io::Error::last_os_error());
        }
        // A reader that closes its socket early empties the queue too, but first leaves an error.
        rustix::net::sockopt::socket_error(&self.out)?.or(Err(ErrorKind::BrokenPipe))?;
        Ok(bytes > 0)
    }
}
