//! A TCP link on loopback that can be stalled or cut.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex, Weak};
use std::thread;
use std::time::{Duration, Instant};

const BUFFER_BYTES: usize = 64 << 10;
const STALL_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// One of the two directions of a link.
#[derive(Clone, Copy, Debug)]
pub enum Direction {
    /// From client to server.
    Requests,
    /// From server to client.
    Replies,
}

/// Passes connections on to a server. Dropping it ends them all, and refuses new ones.
#[derive(Debug)]
pub struct Relay {
    /// Where it listens.
    pub address: SocketAddr,
    /// `None` once it is cut.
    clients: Arc<Mutex<Option<Vec<Weak<TcpStream>>>>>,
    /// For each [`Direction`], when bytes may pass again.
    stalled_until: [Arc<Mutex<Instant>>; 2],
}

impl Relay {
    /// A relay to `server`, on a free port.
    pub fn to(server: SocketAddr) -> io::Result<Self> {
        Self::start((Ipv4Addr::LOCALHOST, 0).into(), server)
    }

    /// A relay from `address` to `server`.
    pub fn start(address: SocketAddr, server: SocketAddr) -> io::Result<Self> {
        let listener = TcpListener::bind(address)?;
        let relay = Self {
            address: listener.local_addr()?,
            clients: Arc::new(Some(Vec::new()).into()),
            stalled_until: [(); 2].map(|()| Arc::new(Instant::now().into())),
        };
        let (clients, [requests, replies]) = (relay.clients.clone(), relay.stalled_until.clone());
        thread::spawn(move || {
            for client in listener.incoming().flatten().map(Arc::new) {
                let Some(clients) = &mut *clients.lock().unwrap() else { return };
                let Ok(server) = TcpStream::connect(server).map(Arc::new) else { continue };
                clients.push(Arc::downgrade(&client));
                forward(client.clone(), server.clone(), requests.clone());
                forward(server, client, replies.clone());
            }
        });
        Ok(relay)
    }

    /// Holds back all bytes in `direction` for `length`, and delivers them afterwards. Connections
    /// stay open, so to both ends it looks like a network that loses packets for a while.
    pub fn stall(&self, direction: Direction, length: Duration) {
        *self.stalled_until[direction as usize].lock().unwrap() = Instant::now() + length;
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        let clients = self.clients.lock().unwrap().take().unwrap_or_default();
        for client in clients.iter().filter_map(Weak::upgrade) {
            _ = client.shutdown(Shutdown::Both);
        }
        // Wakes the listener.
        _ = TcpStream::connect(self.address);
    }
}

fn forward(from: Arc<TcpStream>, to: Arc<TcpStream>, stalled_until: Arc<Mutex<Instant>>) {
    thread::spawn(move || {
        _ = to.set_nodelay(true);
        let mut buffer = vec![0; BUFFER_BYTES];
        while let Ok(length @ 1..) = (&*from).read(&mut buffer) {
            while Instant::now() < *stalled_until.lock().unwrap() {
                thread::sleep(STALL_POLL_INTERVAL);
            }
            if (&*to).write_all(&buffer[..length]).is_err() {
                break;
            }
        }
        _ = to.shutdown(Shutdown::Both);
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stall_delays_bytes_and_a_drop_ends_the_connection() -> io::Result<()> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let relay = Relay::to(listener.local_addr()?)?;
        let mut client = TcpStream::connect(relay.address)?;
        let (mut server, _) = listener.accept()?;

        let (start, length) = (Instant::now(), Duration::from_millis(200));
        relay.stall(Direction::Requests, length);
        client.write_all(b"x")?;
        server.read_exact(&mut [0])?;
        assert!(start.elapsed() >= length);

        drop(relay);
        assert_eq!((client.read(&mut [0])?, server.read(&mut [0])?), (0, 0));
        Ok(())
    }
}
