//! An HTTP proxy that lets its owner delay, count and falsify what a server does.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

/// What becomes of a request.
#[derive(Clone, Copy, Debug)]
pub enum Fate {
    /// The server answers it.
    Pass,
    /// The server never sees it, and the client gets this status.
    Refuse(u16),
    /// The server carries it out, and the client gets this status whatever came of it.
    Misreport(u16),
}

/// Called with each request's method and path, on that connection's own thread. It may sleep. A request for an object's first byte
/// counts as a `HEAD`, as `etg` asks in that way whether an object exists.
type Judge = dyn Fn(&str, &str) -> Fate + Send + Sync;

/// A proxy on loopback. Dropping it stops it from taking connections.
#[derive(Debug)]
pub struct Proxy {
    /// Where it listens.
    pub port: u16,
    is_closed: Arc<AtomicBool>,
}

impl Proxy {
    /// Starts a proxy for the server at `server_port`. `judge` gets each method and path.
    pub fn start(
        server_port: u16,
        judge: impl Fn(&str, &str) -> Fate + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        // Beyond the usual backlog of 128, a connection would be dropped and tried again a second later.
        rustix::net::listen(&listener, 4096)?;
        let proxy = Self { port: listener.local_addr()?.port(), is_closed: Arc::default() };
        let (judge, is_closed): (Arc<Judge>, _) = (Arc::new(judge), proxy.is_closed.clone());
        thread::spawn(move || {
            let clients = listener.incoming().take_while(|_| !is_closed.load(Ordering::Relaxed));
            for client in clients.flatten() {
                let judge = judge.clone();
                thread::spawn(move || serve(client, server_port, &*judge));
            }
        });
        Ok(proxy)
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.is_closed.store(true, Ordering::Relaxed);
        // Wakes the listener.
        _ = connect(self.port);
    }
}

fn connect(port: u16) -> io::Result<TcpStream> {
    let stream = TcpStream::connect(("127.0.0.1", port))?;
    stream.set_nodelay(true)?;
    Ok(stream)
}

fn serve(client: TcpStream, server_port: u16, judge: &Judge) -> io::Result<()> {
    client.set_nodelay(true)?;
    let server = connect(server_port)?;
    thread::scope(|scope| {
        scope.spawn(|| {
            _ = io::copy(&mut &server, &mut &client);
            _ = client.shutdown(Shutdown::Both);
        });
        let ended = forward_requests(&client, &server, judge);
        _ = server.shutdown(Shutdown::Both);
        ended
    })
}

fn forward_requests(
    mut client: &TcpStream,
    mut server: &TcpStream,
    judge: &Judge,
) -> io::Result<()> {
    let mut requests = BufReader::new(client);
    while let Some((head, body)) = read_request(&mut requests)? {
        let mut words = head.split(' ');
        let (method, path) = (words.next().unwrap_or_default(), words.next().unwrap_or_default());
        let is_look = head.to_lowercase().contains("\r\nrange: bytes=0-0\r\n");
        let fate = judge(if is_look { "HEAD" } else { method }, path);
        let request = [head.as_bytes(), &body].concat();
        let status = match fate {
            Fate::Pass => {
                server.write_all(&request)?;
                continue;
            }
            Fate::Refuse(status) => status,
            Fate::Misreport(status) => {
                let mut aside = connect(server.peer_addr()?.port())?;
                aside.write_all(&request)?;
                aside.read_exact(&mut [0])?;
                status
            }
        };
        let has_code = status == 404 && method != "HEAD";
        let body = if has_code { "<Error><Code>NoSuchKey</Code></Error>" } else { "" };
        let length = body.len();
        let reply =
            format!("HTTP/1.1 {status} \r\nETag: \"0\"\r\nContent-Length: {length}\r\n\r\n{body}");
        client.write_all(reply.as_bytes())?;
    }
    Ok(())
}

/// Only for clients that state a body's length, as those of S3 must.
fn read_request(requests: &mut impl BufRead) -> io::Result<Option<(String, Vec<u8>)>> {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        if requests.read_line(&mut head)? == 0 {
            return Ok(None);
        }
    }
    let mut headers = head.lines().filter_map(|line| line.split_once(':'));
    let length = headers.find(|(name, _)| name.eq_ignore_ascii_case("content-length"));
    let mut body = vec![0; length.and_then(|(_, value)| value.trim().parse().ok()).unwrap_or(0)];
    requests.read_exact(&mut body)?;
    Ok(Some((head, body)))
}
