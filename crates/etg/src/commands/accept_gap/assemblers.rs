//! Makes sure that no assembler runs while plans are set aside or written anew.
//!
//! An assembler counts as stopped only if its machine refuses the connection. One that gives no answer may be cut off or
//! suspended, and would go on from the old plans when it returns. Only the operator can know better.

use std::io::ErrorKind;
use std::time::Duration;

use anyhow::{Result, ensure};
use etg_status::ClusterInfo;
use etg_store::{Location, NodeRole, Store};
use futures::future::join_all;
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::node::following;
use crate::node::members::Board;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

/// Fails if an assembler of `store` is running, or if one cannot be reached and the operator does not `assume_stopped` that.
pub async fn check_stopped(store: &Store, location: &Location, assume_stopped: bool) -> Result<()> {
    let info = store.cluster_info::<ClusterInfo>().await?.unwrap_or_default();
    let announced = Board::new(store, location).nodes().await?.into_iter();
    let announced = announced.filter(|it| it.role == NodeRole::Assembler);
    // An assembler that has withdrawn its announcement is known to have stopped.
    let listed = info.addresses.assemblers.into_iter().filter(|_| !info.addresses.are_announced);
    let addresses = Vec::from_iter(listed.chain(announced.map(|it| it.address.to_string())));
    let answers = join_all(addresses.iter().map(|address| is_listening(address))).await;
    // A refusal may come from another machine with the same address, as on loopback. So the store is asked too.
    let is_running =
        answers.contains(&Some(true)) || following::has_assembler(store, location).await?;
    ensure!(!is_running, "nothing was given up; stop the assemblers first");
    let silent = addresses.iter().zip(answers).filter(|(_, answer)| answer.is_none());
    let silent = Vec::from_iter(silent.map(|(address, _)| address.as_str()));
    ensure!(
        silent.is_empty() || assume_stopped,
        "nothing was given up, as assemblers may be running at {}, which cannot be reached from here; \
         make sure that they are stopped, and give --assume-stopped",
        silent.join(", ")
    );
    Ok(())
}

/// Whether anything takes connections at `address`, as even a paused assembler does. `None` if its machine does not answer.
async fn is_listening(address: &str) -> Option<bool> {
    match timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await.ok()? {
        Ok(_) => Some(true),
        Err(error) => (error.kind() == ErrorKind::ConnectionRefused).then_some(false),
    }
}
