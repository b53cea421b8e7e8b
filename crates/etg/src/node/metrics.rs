//! A node's HTTP port for metrics, health and readiness. If the port cannot be bound, the node runs
//! without it and keeps retrying.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use etg_status::{Monitor, Role};
use tokio::net::TcpListener;
use tracing::{info, warn};

const RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// Each role has a port of its own. Otherwise a node that starts first would take the one at which a load balancer checks a receiver.
fn default_port(role: Role) -> u16 {
    match role {
        Role::Receiver => 7480,
        Role::Collector => 7481,
        Role::Assembler => 7482,
    }
}

/// Serves for ever, at `address` or else on loopback.
pub async fn serve(address: Option<SocketAddr>, monitor: Arc<Monitor>) {
    let choices = match address {
        Some(address) => vec![address],
        None => {
            [default_port(monitor.role()), 0].map(|port| (Ipv4Addr::LOCALHOST, port).into()).into()
        }
    };
    let mut has_warned = false;
    let listener = loop {
        match TcpListener::bind(&choices[..]).await {
            Ok(listener) => break listener,
            Err(_) if std::mem::replace(&mut has_warned, true) => {}
            Err(error) => warn!("cannot serve metrics on {} ({error}); retrying", choices[0]),
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    };
    if let Ok(bound) = listener.local_addr()
        && (has_warned || address != Some(bound))
    {
        info!("metrics are at http://{bound}/metrics");
    }
    listener.local_addr().into_iter().for_each(|bound| monitor.set_address(bound));
    match etg_status::serve_http(listener, monitor).await {}
}
