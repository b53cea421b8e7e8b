//! Connections that have not yet made a call for this node's store.
//!
//! Every connection takes memory, and anyone can open one. So only a few strangers are kept, and
//! not for long. The oldest makes way for the newest, or idle ones could lock the cluster out.

use std::collections::VecDeque;
use std::io;
use std::net::{Shutdown, SocketAddr};
use std::os::fd::AsFd;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::net::TcpStream;

/// Each may hold about 180 kB: a full flow-control window and the buffers of HTTP/2.
const STRANGERS_MAX: usize = 48;
/// A node calls as soon as it has connected. If it is cut off all the same, it connects again.
const STAY_MAX: Duration = Duration::from_secs(10);

/// Each stranger's address and a second handle on its socket, oldest first.
#[derive(Default)]
pub struct Strangers(Mutex<VecDeque<(SocketAddr, std::net::TcpStream)>>);

impl Strangers {
    /// Takes note of a new connection.
    pub fn admit(self: &Arc<Self>, socket: &TcpStream) -> io::Result<()> {
        let (address, handle) = (socket.peer_addr()?, socket.as_fd().try_clone_to_owned()?);
        let mut strangers = self.0.lock().unwrap();
        if strangers.len() == STRANGERS_MAX {
            hang_up(strangers.pop_front());
        }
        strangers.push_back((address, handle.into()));
        let strangers = self.clone();
        tokio::spawn(async move {
            tokio::time::sleep(STAY_MAX).await;
            hang_up(strangers.remove(address));
        });
        Ok(())
    }

    /// Lets the connection from `address` stay for good.
    pub fn recognise(&self, address: SocketAddr) {
        self.remove(address);
    }

    fn remove(&self, address: SocketAddr) -> Option<(SocketAddr, std::net::TcpStream)> {
        let mut strangers = self.0.lock().unwrap();
        let place = strangers.iter().position(|&(other, _)| other == address)?;
        strangers.remove(place)
    }
}

/// The server then reads the end of the connection, and frees all that it held.
fn hang_up(stranger: Option<(SocketAddr, std::net::TcpStream)>) {
    if let Some((_, socket)) = stranger {
        // It fails only if the other end has hung up already.
        _ = socket.shutdown(Shutdown::Both);
    }
}
