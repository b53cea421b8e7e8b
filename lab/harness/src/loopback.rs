//! Ports and HTTP requests on the loopback interface.

use std::collections::VecDeque;
use std::hash::{BuildHasher, RandomState};
use std::net::{TcpStream, UdpSocket};
use std::ops::Range;
use std::sync::Mutex;

use anyhow::{Context, Result};

/// A free port on loopback. It lies below those that the system hands out by itself, so that no
/// connection takes it while its server starts or restarts.
pub fn free_port() -> Result<u16> {
    static CLAIMS: Mutex<Claims> = Mutex::new(Claims { held: VecDeque::new(), unused: 0..0 });
    let mut claims = CLAIMS.lock().unwrap();
    let mut ports = (0..1_000).map_while(|_| claims.next_port());
    // Not by listening on it: a process that another thread is just starting would hold that listener
    // for a moment, and the server would seem ready before it is.
    ports.find(|&port| TcpStream::connect(("127.0.0.1", port)).is_err()).context("no port is free")
}

/// A port that another thread or process has chosen looks free until its server has started. So ports are taken in turn, from
/// ranges that one process has to itself. It claims a range by binding the first number of that for UDP.
struct Claims {
    held: VecDeque<UdpSocket>,
    unused: Range<u16>,
}

impl Claims {
    const PORTS: Range<u16> = 10_000..32_000;
    const RANGE_LENGTH: u16 = 100;
    /// The servers of older ranges have long started or ended.
    const HELD_MAX: usize = 16;

    fn next_port(&mut self) -> Option<u16> {
        if self.unused.is_empty() {
            let firsts = Self::PORTS.step_by(Self::RANGE_LENGTH.into());
            let (count, start) = (firsts.len(), usize::from(RandomState::new().hash_one(0) as u16));
            let claim = |first| Some((first, UdpSocket::bind(("127.0.0.1", first)).ok()?));
            let (first, socket) = firsts.cycle().skip(start % count).take(count).find_map(claim)?;
            self.held.truncate(Self::HELD_MAX - 1);
            self.held.push_front(socket);
            self.unused = first..first + Self::RANGE_LENGTH;
        }
        self.unused.next()
    }
}

/// The same as `127.0.0.1:PORT`.
pub fn free_address() -> Result<String> {
    Ok(format!("127.0.0.1:{}", free_port()?))
}

/// The status code and the body, if `address` answers.
pub fn http_get(address: &str, path: &str) -> Option<(u16, String)> {
    let request = ureq::get(format!("http://{address}{path}")).config();
    let mut reply = request.http_status_as_error(false).proxy(None).build().call().ok()?;
    Some((reply.status().as_u16(), reply.body_mut().read_to_string().ok()?))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn two_processes_never_choose_the_same_port() {
        let mut processes = [(); 4].map(|()| Claims { held: VecDeque::new(), unused: 0..0 });
        let ports = processes
            .iter_mut()
            .flat_map(|it| Vec::from_iter((0..800).map(|_| it.next_port().unwrap())));
        assert_eq!(BTreeSet::from_iter(ports).len(), 4 * 800);
    }
}
