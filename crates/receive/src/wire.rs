//! A connection's stream of bytes, as HTTP is served on it.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::time::{Sleep, sleep};

use crate::connections::{Connection, Connections};

/// Most requests come whole with the first read.
const FIRST_READ_BYTES: usize = 8 << 10;
/// While room is being made, reading is tried again after this long.
const PAUSE: Duration = Duration::from_millis(1);

/// Waits while room is being made.
#[derive(Default)]
pub struct Pause(Option<Pin<Box<Sleep>>>);

impl Pause {
    /// Ready as soon as `connection` may read.
    pub fn poll_over(
        &mut self,
        context: &mut Context,
        connections: &Connections,
        connection: &Connection,
    ) -> Poll<()> {
        while connections.is_paused(connection) {
            ready!(self.0.get_or_insert_with(|| Box::pin(sleep(PAUSE))).poll_unpin(context));
            self.0 = None;
        }
        self.0 = None;
        Poll::Ready(())
    }
}

/// A stream that can take back what was read from it, and that waits or breaks when the receiver is out of memory.
pub struct Wire<S> {
    stream: S,
    connections: Arc<Connections>,
    connection: Arc<Connection>,
    read_bytes: usize,
    pause: Pause,
    /// What the next reads return first.
    pub unread: Bytes,
    /// Whether the last attempt to write has had to wait.
    pub is_blocked: Arc<AtomicBool>,
}

impl<S: AsyncRead + AsyncWrite + Unpin> Wire<S> {
    pub fn new(stream: S, connections: Arc<Connections>, connection: Arc<Connection>) -> Self {
        let (read_bytes, pause, unread, is_blocked) = Default::default();
        Self { stream, connections, connection, read_bytes, pause, unread, is_blocked }
    }

    /// Waits, without a buffer, until so many bytes are unread. Returns false if the stream ends first.
    pub async fn fill(&mut self, bytes: usize) -> bool {
        poll_fn(|context| {
            while self.unread.len() < bytes {
                let mut buffer = [MaybeUninit::uninit(); FIRST_READ_BYTES];
                let mut buffer = ReadBuf::uninit(&mut buffer);
                match ready!(self.poll_stream(context, &mut buffer)).map(|()| buffer.filled()) {
                    Ok([]) | Err(_) => return Poll::Ready(false),
                    Ok(more) => self.unread = [&self.unread, more].concat().into(),
                }
            }
            Poll::Ready(true)
        })
        .await
    }

    /// Writes `bytes` while no library has the stream.
    pub async fn send(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.write_all(bytes).await?;
        self.flush().await
    }

    fn poll_stream(&mut self, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        ready!(self.pause.poll_over(context, &self.connections, &self.connection));
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer)).inspect_err(|it| {
            if it.kind() == io::ErrorKind::ConnectionReset {
                self.connection.farewell.on_reset();
            }
        })?;
        self.read_bytes = self.read_bytes.saturating_add(buffer.filled().len() - before);
        let may_go_on = self.connections.may_go_on(&self.connection, self.read_bytes);
        Poll::Ready(if may_go_on { Ok(()) } else { Err(io::ErrorKind::OutOfMemory.into()) })
    }

    fn attempt<T>(&mut self, write: impl FnOnce(Pin<&mut S>) -> Poll<T>) -> Poll<T> {
        let poll = write(Pin::new(&mut self.stream));
        self.is_blocked.store(poll.is_pending(), Relaxed);
        poll
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for Wire<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if self.unread.is_empty() {
            return self.poll_stream(context, buffer);
        }
        let bytes = self.unread.len().min(buffer.remaining());
        buffer.put_slice(&self.unread[..bytes]);
        // An empty slice lets go of the allocation.
        self.unread = self.unread.slice(bytes..);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncWrite for Wire<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.attempt(|stream| stream.poll_write(context, bytes))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.attempt(|stream| stream.poll_write_vectored(context, slices))
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.attempt(|stream| stream.poll_flush(context))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.attempt(|stream| stream.poll_shutdown(context))
    }
}
