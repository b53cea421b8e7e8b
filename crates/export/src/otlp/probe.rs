//! Tries a new target before it displaces an exporter that may be working.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use etg_core::Tenant;
use tokio::time::sleep;
use tracing::warn;

use super::backlog::backoff;
use super::client::Client;
use super::outcome::Outcome;
use crate::ExportError;

/// A request with one empty resource. Some receivers refuse an empty body.
const NO_SPANS: &[u8] = b"\x0a\x00";
const BACKOFF_MAX: Duration = Duration::from_secs(10);
/// After so many requests for a retry, the receiver may just dislike a request without spans, and is given the benefit
/// of the doubt.
const RETRIES_MAX: u32 = 10;

/// Waits until the receiver answers a request without spans, and fails if that shows a wrong token or address for all of
/// the `tenants`. The backend may have dropped some of those since it accepted them.
pub async fn await_admission(
    mut client: Client,
    tenants: BTreeSet<Tenant>,
) -> Result<(), ExportError> {
    let mut admission = Ok(());
    for tenant in tenants {
        admission = try_for(&mut client, &tenant).await;
        if admission.is_ok() {
            break;
        }
    }
    admission
}

async fn try_for(client: &mut Client, tenant: &Tenant) -> Result<(), ExportError> {
    let mut retries = 0;
    for attempt in 0.. {
        let reason = match client.send(Bytes::from_static(NO_SPANS), tenant).await {
            Outcome::Refused(reason) | Outcome::Forbidden(reason) | Outcome::Foreign(reason) => {
                return Err(ExportError::Refused(format!("the receiver answered {reason}")));
            }
            Outcome::Unreachable(reason) => reason,
            Outcome::Retry { reason, .. } if retries < RETRIES_MAX => {
                retries += 1;
                reason
            }
            _ => break,
        };
        let pause = backoff(attempt, BACKOFF_MAX);
        warn!("trying again in {pause:.1?}: {reason}");
        sleep(pause).await;
    }
    Ok(())
}
