//! Connections that have not yet made a call for this node's store.
//!
//! Every connection takes memory, and anyone can open one. So only a few such connections are kept, and
//! not for long. The oldest makes way for the newest, or idle ones could lock the cluster out.

use std::collections::VecDeque;
use std::io;
use std::net::{Shutdown, SocketAddr};
use std::os::fd::AsFd;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::task::AbortHandle;
use tokio::time::{Sleep, sleep};
use tonic::transport::server::{Connected, TcpConnectInfo};

/// Each may hold about 180 kB: a full flow-control window and the buffers of HTTP/2.
const CONNECTIONS_MAX: usize = 48;
/// A node calls as soon as it has connected. If it is cut off all the same, it connects again.
const LIFETIME_MAX: Duration = Duration::from_secs(10);
/// HTTP/2 decodes the headers of all calls that it can read at once, before any of them is refused, and those take a
/// hundred times their size. So an unauthenticated connection pauses after each read, of at most this much.
const READ_BYTES_MAX: usize = 512;
const READ_PAUSE: Duration = Duration::from_millis(1);

/// The connections, oldest first.
#[derive(Default)]
pub struct Unauthenticated(Mutex<VecDeque<Connection>>);

struct Connection {
    address: SocketAddr,
    /// A second handle on its socket.
    socket: std::net::TcpStream,
    is_authenticated: Arc<AtomicBool>,
    /// The task that ends its lifetime. It must not outlast the connection, or a flood would pile these up.
    timer: AbortHandle,
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.timer.abort();
    }
}

impl Unauthenticated {
    /// Registers a new connection.
    pub fn register(self: &Arc<Self>, socket: TcpStream) -> io::Result<Socket> {
        let (address, handle) = (socket.peer_addr()?, socket.as_fd().try_clone_to_owned()?);
        let mut connections = self.0.lock().unwrap();
        if connections.len() == CONNECTIONS_MAX {
            hang_up(connections.pop_front());
        }
        let (this, is_authenticated) = (self.clone(), Arc::new(AtomicBool::new(false)));
        let timer = tokio::spawn(async move {
            sleep(LIFETIME_MAX).await;
            hang_up(this.remove(address));
        });
        connections.push_back(Connection {
            address,
            socket: handle.into(),
            is_authenticated: is_authenticated.clone(),
            timer: timer.abort_handle(),
        });
        Ok(Socket { socket, is_authenticated, pause: None })
    }

    /// Lets the connection from `address` stay for good.
    pub fn authenticate(&self, address: SocketAddr) {
        self.remove(address).iter().for_each(|it| it.is_authenticated.store(true, Relaxed));
    }

    fn remove(&self, address: SocketAddr) -> Option<Connection> {
        let mut connections = self.0.lock().unwrap();
        let place = connections.iter().position(|it| it.address == address)?;
        connections.remove(place)
    }
}

/// The server then reads the end of the connection, and frees all that it held.
fn hang_up(connection: Option<Connection>) {
    if let Some(Connection { socket, .. }) = &connection {
        // It fails only if the other end has hung up already.
        _ = socket.shutdown(Shutdown::Both);
    }
}

/// A connection that is read in small steps until it is authenticated.
pub struct Socket {
    socket: TcpStream,
    is_authenticated: Arc<AtomicBool>,
    /// To yield would not do, as the library polls again at once while it finds calls.
    pause: Option<Pin<Box<Sleep>>>,
}

impl Connected for Socket {
    type ConnectInfo = TcpConnectInfo;

    fn connect_info(&self) -> TcpConnectInfo {
        self.socket.connect_info()
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if self.is_authenticated.load(Relaxed) {
            return Pin::new(&mut self.socket).poll_read(context, buffer);
        } else if let Some(pause) = &mut self.pause {
            ready!(pause.as_mut().poll(context));
        }
        let mut step = [0; READ_BYTES_MAX];
        let mut step = ReadBuf::new(&mut step[..READ_BYTES_MAX.min(buffer.remaining())]);
        ready!(Pin::new(&mut self.socket).poll_read(context, &mut step))?;
        buffer.put_slice(step.filled());
        self.pause = Some(Box::pin(sleep(READ_PAUSE)));
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_flood_of_connections_leaves_no_tasks_behind() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let unauthenticated = Arc::new(Unauthenticated::default());
        for _ in 0..10 * CONNECTIONS_MAX {
            let _client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            unauthenticated.register(listener.accept().await.unwrap().0).unwrap();
        }
        let tasks = tokio::runtime::Handle::current().metrics().num_alive_tasks();
        assert!(tasks < 3 * CONNECTIONS_MAX, "{tasks} tasks are alive");
    }
}
