//! A link between two servers that can be cut.

use std::io;
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;

/// Passes connections on. Dropping it ends them all, and refuses new ones.
#[derive(Debug)]
pub struct Relay {
    address: SocketAddr,
    /// `None` once it is cut.
    clients: Arc<Mutex<Option<Vec<Arc<TcpStream>>>>>,
}

impl Relay {
    pub fn start(address: SocketAddr, server: SocketAddr) -> io::Result<Self> {
        let listener = TcpListener::bind(address)?;
        let relay = Self { address, clients: Arc::new(Some(Vec::new()).into()) };
        let clients = relay.clients.clone();
        thread::spawn(move || {
            for client in listener.incoming().flatten().map(Arc::new) {
                let Some(clients) = &mut *clients.lock().unwrap() else { return };
                let Ok(server) = TcpStream::connect(server).map(Arc::new) else { continue };
                clients.push(client.clone());
                pass_on(client.clone(), server.clone());
                pass_on(server, client);
            }
        });
        Ok(relay)
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        for client in self.clients.lock().unwrap().take().into_iter().flatten() {
            _ = client.shutdown(Shutdown::Both);
        }
        // Wakes the listener.
        _ = TcpStream::connect(self.address);
    }
}

fn pass_on(from: Arc<TcpStream>, to: Arc<TcpStream>) {
    thread::spawn(move || {
        _ = to.set_nodelay(true);
        _ = io::copy(&mut &*from, &mut &*to);
        _ = to.shutdown(Shutdown::Both);
    });
}
