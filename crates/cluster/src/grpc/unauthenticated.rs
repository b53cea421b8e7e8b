//! Connections that have not yet made a call for this node's store.
//!
//! Every connection takes memory, and anyone can open one. So only a few such connections are kept, and
//! not for long. The oldest makes way for the newest, or idle ones could lock the cluster out.

use std::collections::VecDeque;
use std::io;
use std::net::{Shutdown, SocketAddr};
use std::os::fd::AsFd;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::net::TcpStream;

/// Each may hold about 180 kB: a full flow-control window and the buffers of HTTP/2.
const CONNECTIONS_MAX: usize = 48;
/// A node calls as soon as it has connected. If it is cut off all the same, it connects again.
const LIFETIME_MAX: Duration = Duration::from_secs(10);

/// Each connection's address and a second handle on its socket, oldest first.
#[derive(Default)]
pub struct Unauthenticated(Mutex<VecDeque<(SocketAddr, std::net::TcpStream)>>);

impl Unauthenticated {
    /// Registers a new connection.
    pub fn register(self: &Arc<Self>, socket: &TcpStream) -> io::Result<()> {
        let (address, handle) = (socket.peer_addr()?, socket.as_fd().try_clone_to_owned()?);
        let mut connections = self.0.lock().unwrap();
        if connections.len() == CONNECTIONS_MAX {
            hang_up(connections.pop_front());
        }
        connections.push_back((address, handle.into()));
        let connections = self.clone();
        tokio::spawn(async move {
            tokio::time::sleep(LIFETIME_MAX).await;
            hang_up(connections.remove(address));
        });
        Ok(())
    }

    /// Lets the connection from `address` stay for good.
    pub fn authenticate(&self, address: SocketAddr) {
        self.remove(address);
    }

    fn remove(&self, address: SocketAddr) -> Option<(SocketAddr, std::net::TcpStream)> {
        let mut connections = self.0.lock().unwrap();
        let place = connections.iter().position(|&(other, _)| other == address)?;
        connections.remove(place)
    }
}

/// The server then reads the end of the connection, and frees all that it held.
fn hang_up(connection: Option<(SocketAddr, std::net::TcpStream)>) {
    if let Some((_, socket)) = connection {
        // It fails only if the other end has hung up already.
        _ = socket.shutdown(Shutdown::Both);
    }
}
