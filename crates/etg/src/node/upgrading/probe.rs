//! Asks a collector or an assembler whether it is of this release.

use std::io::ErrorKind;
use std::time::Duration;

use etg_rpc::Node;
use etg_rpc::grpc::{CallLimits, Credentials, OTHER_PROTOCOL, Remote, Tls};
use etg_rpc::protocol::Call;
use etg_status::Addresses;
use etg_store::Manifest;
use tokio::net::TcpStream;
use tokio::time::timeout;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);

/// What came of asking a node for its release.
#[derive(PartialEq)]
pub enum Probed {
    Newest,
    Older,
    /// Something is there that does not tell, as this clause says.
    Unknown(String),
    /// Nothing listens at its address, as seen from here.
    Refused,
    OutOfReach,
}

/// The ways to call a node: as the last cluster did, and as a new node expects it by default.
pub struct Prober([Credentials; 2]);

impl Prober {
    /// For the last cluster's `addresses`, with the certificates that the user has `given`.
    pub fn new(addresses: &Addresses, manifest: &Manifest, given: Option<Tls>) -> Self {
        let recorded = addresses.credentials(manifest, given);
        let default = Credentials { tls: Some(Tls::of_store(manifest)), ..recorded.clone() };
        Self([recorded, default])
    }

    pub async fn probe(&self, address: &str) -> Probed {
        match timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await {
            Ok(Ok(_)) => {}
            Ok(Err(error)) if error.kind() == ErrorKind::ConnectionRefused => {
                return Probed::Refused;
            }
            _ => return Probed::OutOfReach,
        }
        let [recorded, default] = self.0.each_ref().map(|it| ask(address, it));
        match tokio::join!(recorded, default) {
            (Probed::Unknown(_), known @ (Probed::Newest | Probed::Older)) => known,
            (answer, _) => answer,
        }
    }
}

async fn ask(address: &str, credentials: &Credentials) -> Probed {
    let Ok(remote) = Remote::new(address, credentials, CallLimits::COLLECTOR) else {
        return Probed::OutOfReach;
    };
    match timeout(ANSWER_TIMEOUT, remote.call(Call::Probe { is_leaving: false })).await {
        Ok(Ok(_)) => Probed::Newest,
        Ok(Err(error)) if error.to_string().contains(OTHER_PROTOCOL) => Probed::Older,
        Ok(Err(error)) => Probed::Unknown(format!("does not say its release ({error})")),
        Err(_) => Probed::Unknown("does not answer".into()),
    }
}
