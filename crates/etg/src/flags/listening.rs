//! The addresses on which a process listens.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs};

/// The chart sets this to the pod's own address. It cannot know that address's family when it writes the configuration.
const POD_IP: &str = "POD_IP";

/// Parses an address to listen on. Of the addresses of a name, IPv4 is preferred.
pub fn listen_address(text: &str) -> Result<SocketAddr, &'static str> {
    let addresses = text.to_socket_addrs().ok();
    let address = addresses.and_then(|addresses| addresses.min_by_key(SocketAddr::is_ipv6));
    let address = address.ok_or("write an address and a port, such as 127.0.0.1:4317")?;
    Ok(reachable_at(address, std::env::var(POD_IP).ok().and_then(|it| it.parse().ok())))
}

/// The `address`, but for all interfaces of IPv6 too if it is for all those of IPv4, and others reach this machine at an IPv6 `host`.
pub fn reachable_at(address: SocketAddr, host: Option<IpAddr>) -> SocketAddr {
    match address.ip() == Ipv4Addr::UNSPECIFIED && host.is_some_and(|it| it.is_ipv6()) {
        true => (Ipv6Addr::UNSPECIFIED, address.port()).into(),
        false => address,
    }
}
