//! Ports and HTTP requests on the loopback interface.

use std::net::TcpStream;

use anyhow::{Context, Result};

/// A free port on loopback. It lies below those that the system hands out by itself, so that no
/// connection takes it while its server starts or restarts.
pub fn free_port() -> Result<u16> {
    use std::hash::{BuildHasher, RandomState};
    use std::sync::LazyLock;
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
    // In turn, as a port that another thread has chosen looks free until its server has started.
    static NEXT: LazyLock<AtomicU32> =
        LazyLock::new(|| u32::from(RandomState::new().hash_one(0) as u16).into());
    let mut ports = (0..1_000).map(|_| 10_000 + (NEXT.fetch_add(1, Relaxed) % 22_000) as u16);
    // Not by listening on it: a process that another thread is just starting would hold that listener
    // for a moment, and the server would seem ready before it is.
    ports.find(|&port| TcpStream::connect(("127.0.0.1", port)).is_err()).context("no port is free")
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
