//! A link on loopback that can be cut. While it is, bytes are held back, as by a lossy network.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::{
    thread,
    time::{Duration, Instant},
};

#[derive(Clone)]
pub struct Proxy {
    pub addr: String,
    /// When the way there, and the way back, open again.
    opens: [Arc<Mutex<Instant>>; 2],
}

impl Proxy {
    pub fn to(target: &str) -> anyhow::Result<Self> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let opens = [(); 2].map(|()| Arc::new(Mutex::new(Instant::now())));
        let proxy = Proxy { addr: listener.local_addr()?.to_string(), opens: opens.clone() };
        let target = target.to_owned();
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let Ok(server) = TcpStream::connect(&target) else { continue };
                let ends = [Arc::new(client), Arc::new(server)];
                for way in 0..2 {
                    let (from, to, opens) =
                        (ends[way].clone(), ends[1 - way].clone(), opens[way].clone());
                    thread::spawn(move || pump(&from, &to, &opens));
                }
            }
        });
        Ok(proxy)
    }

    /// Way 0 holds requests back, and way 1 answers.
    pub fn cut(&self, way: usize, length: Duration) {
        *self.opens[way].lock().unwrap() = Instant::now() + length;
    }
}

fn pump(mut from: &TcpStream, mut to: &TcpStream, opens: &Mutex<Instant>) {
    let mut buffer = vec![0; 64 << 10];
    to.set_nodelay(true).ok();
    while let Ok(length @ 1..) = from.read(&mut buffer) {
        while Instant::now() < *opens.lock().unwrap() {
            thread::sleep(Duration::from_millis(20));
        }
        if to.write_all(&buffer[..length]).is_err() {
            break;
        }
    }
    to.shutdown(Shutdown::Both).ok();
}
