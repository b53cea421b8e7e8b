//! Raises a store that an older release has written to the [`Version`] of this one, without an interruption of the intake.
//!
//! A process of an older release exits within seconds once the version rises, and can never start again. A receiver does so without
//! draining. A page of version 14 or earlier does not exit, and denies every later trace. So the version rises only here, in a new
//! assembler that nothing of the following holds up, or by `etg upgrade`.
//!
//! - An older receiver, exporter or page that may still run or be restarted: see [`reporters`].
//! - Older collectors and assemblers, for as long as there is one of each. They go on with the output, and can be kept if the
//!   upgrade is called off. Once either role is gone, waiting for the rest of the other would only stop the output.
//! - A store of version 14 or earlier, whose pages need not have reported, unless `etg up` runs the whole cluster.
//!
//! Until then, new receivers take requests and write segments that the older collectors can read. New assemblers report ready, so
//! that a rollout goes on, and do nothing. New collectors get no work, since nodes of different versions refuse each other's calls.

pub mod probe;
pub mod reporters;

use std::time::Duration;

use anyhow::{Context, Result};
use etg_core::Version;
use etg_log::Log;
use etg_rpc::grpc::Tls;
use etg_status::{ClusterInfo, Monitor};
use etg_store::{Location, Manifest, SettingsOrigin, Store, StoreError};
use futures::future::join_all;
use tokio::time::{Instant, sleep};
use tracing::{info, warn};

use self::probe::{Probed, Prober};
use self::reporters::Lookout;
use super::following::has_assembler;
use super::identity::KEY_INTERVAL;
use crate::flags::policies;

const LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// An assembler that waits says so this often.
const REMINDER_INTERVAL: Duration = Duration::from_secs(60);

/// An assembler that is about to work for a store.
pub struct Upgrade<'a> {
    pub store: &'a Store,
    pub location: &'a Location,
    pub log: Option<&'a Log>,
    /// The certificates of `--tls`.
    pub tls: Option<Tls>,
    /// An `etg up` runs the whole cluster, so nothing would restart an older process that has died.
    pub is_alone: bool,
}

impl Upgrade<'_> {
    /// Returns the manifest once that has the newest version, which this raises as soon as it may.
    pub async fn finish(self, manifest: Manifest, monitor: &Monitor) -> Result<Manifest> {
        if manifest.version == Version::NEWEST {
            return Ok(manifest);
        }
        monitor.set_ready();
        let mut lookout = Lookout::new(self.store, self.log, self.is_alone);
        let mut said: Option<(String, Instant)> = None;
        let raised = loop {
            let reason = match self.try_to_raise(&mut lookout).await {
                Ok(Ok(raised)) => break raised,
                Ok(Err(reason)) => reason,
                Err(error) if matches!(error.downcast_ref(), Some(StoreError::Unavailable(_))) => {
                    error.to_string()
                }
                Err(error) => return Err(error),
            };
            if said.as_ref().is_none_or(|it| it.0 != reason || it.1.elapsed() > REMINDER_INTERVAL) {
                warn!("this assembler waits for the store's version to rise: {reason}");
                said = Some((reason, Instant::now()));
            }
            sleep(LOOK_INTERVAL).await;
        };
        info!("the store had version {}, and now has version {}", manifest.version, raised.version);
        // The policies keep their earlier meaning if this fails, so it must not stop the output.
        if let Err(error) = restate_policies(self.store, &manifest).await {
            warn!("{error:#}");
        }
        if raised.node_secret != manifest.node_secret {
            // The collectors would refuse a call until they have the new key too.
            sleep(2 * KEY_INTERVAL).await;
        }
        Ok(raised)
    }

    /// The manifest with the newest version, or a clause that says what holds that up.
    async fn try_to_raise(&self, lookout: &mut Lookout<'_>) -> Result<Result<Manifest, String>> {
        let read = async || self.store.manifest().await?.context("the store has lost its manifest");
        let manifest = read().await?;
        if manifest.version < Version::NEWEST {
            if manifest.version < Version::V15 && !self.is_alone {
                return Ok(Err(format!(
                    "a web UI of version {} may be running without a sign in the store; replace \
                     every older process, and then run `etg upgrade`",
                    manifest.version
                )));
            } else if let Some(reason) = lookout.obstacle().await? {
                return Ok(Err(reason));
            } else if self.do_older_nodes_work(&manifest).await? {
                return Ok(Err("collectors and assemblers of an older release are at work".into()));
            }
            self.store.raise_version(Version::NEWEST).await?;
        }
        read().await.map(Ok)
    }

    async fn do_older_nodes_work(&self, manifest: &Manifest) -> Result<bool> {
        let addresses =
            self.store.cluster_info::<ClusterInfo>().await?.unwrap_or_default().addresses;
        let prober = Prober::new(&addresses, manifest, self.tls.clone());
        let has_older = async |addresses: &[String]| {
            join_all(addresses.iter().map(|it| prober.probe(it))).await.contains(&Probed::Older)
        };
        // A copy of a store has the addresses of its original, whose assemblers leave no sign in the copy.
        Ok(has_older(&addresses.assemblers).await
            && has_older(&addresses.collectors).await
            && has_assembler(self.store, self.location).await?)
    }
}

/// Adds a revision of the settings if the newest version reads the store's policies in another way, and returns whether it has.
pub async fn restate_policies(store: &Store, manifest: &Manifest) -> Result<bool> {
    loop {
        let log = store.settings_log(manifest).await?;
        let current = &log[log.len() - 1];
        let restated = policies::for_version(current.clone(), Version::NEWEST)?;
        if restated == *current || store.has_ended().await? {
            return Ok(false);
        }
        if store.request_settings_from(SettingsOrigin::Flags, log.len() as u64, &restated).await? {
            return Ok(true);
        }
    }
}
