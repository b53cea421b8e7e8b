//! Opens the connections to one node, and looks its name up on a thread of its own.
//!
//! A lookup blocks, and one for a dead node's name may hang for half a minute. On the runtime's few blocking threads,
//! a dozen of those would keep the store's files from being read.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex};

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use hyper_util::rt::TokioIo;
use tokio::net::TcpStream;

type Lookup = Shared<oneshot::Receiver<Result<Vec<SocketAddr>, String>>>;

#[derive(Clone)]
pub struct Dialer {
    address: Arc<str>,
    /// The lookup that is under way. Attempts that give up on it leave it to the next, so there is only one thread.
    lookup: Arc<Mutex<Option<Lookup>>>,
}

impl Dialer {
    pub fn new(address: &str) -> Self {
        Self { address: address.into(), lookup: Arc::default() }
    }

    pub async fn dial(self) -> io::Result<TokioIo<TcpStream>> {
        let addresses = match self.address.parse() {
            Ok(address) => vec![address],
            Err(_) => self.look_up()?.await.map_err(io::Error::other)?.map_err(io::Error::other)?,
        };
        let connect = |address| TcpStream::connect(address).boxed();
        if addresses.is_empty() {
            return Err(io::Error::other("its name has no address"));
        }
        // All at once, or one that drops its packets would use up the time for connecting.
        let (socket, _) = futures::future::select_ok(addresses.into_iter().map(connect)).await?;
        socket.set_nodelay(true)?;
        Ok(TokioIo::new(socket))
    }

    fn look_up(&self) -> io::Result<Lookup> {
        let mut under_way = self.lookup.lock().unwrap();
        if let Some(lookup) = &*under_way {
            return Ok(lookup.clone());
        }
        let (this, (sender, receiver)) = (self.clone(), oneshot::channel());
        std::thread::Builder::new().name("lookup".into()).spawn(move || {
            let found = this.address.to_socket_addrs();
            *this.lookup.lock().unwrap() = None;
            _ = sender.send(found.map(Vec::from_iter).map_err(|error| error.to_string()));
        })?;
        Ok(under_way.insert(receiver.shared()).clone())
    }
}
