//! Keeps the incidents that were found, so that they outlast the counts. They are saved in the store too, for a new server and
//! for `etg groups`. Each request and each notification starts from them.

mod looking;

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::Result;
use etg_diagnosis::{Course, KnownIncidents, Ledger};
use etg_store::Store;

use crate::liveness::Heard;

/// While incidents only grow, they are saved this often. Their beginnings and their ends are saved at once.
const SAVE_INTERVAL: Duration = Duration::from_secs(20);
/// Without any, only the groups' usual rates change.
const CALM_SAVE_INTERVAL: Duration = Duration::from_secs(120);
const STORE_TIMEOUT: Duration = Duration::from_secs(3);

/// The incidents of one store.
#[derive(Default)]
pub struct IncidentWatch {
    /// It is `None` until the store's were read. The flag says whether this server has looked since.
    known: Mutex<Option<(Arc<KnownIncidents>, bool)>>,
    /// The revision of the index at the last look, and what was heard by then. It is locked during a look.
    last_look: tokio::sync::Mutex<Option<(u64, Heard)>>,
    saved: Mutex<Option<(Instant, Arc<KnownIncidents>)>>,
}

/// How many incidents there are, and how many of them are not settled.
fn census(known: &KnownIncidents) -> (usize, usize) {
    let all = || known.groups().flat_map(|it| it.1);
    (all().count(), all().filter(|it| !Course::is_settled(it)).count())
}

impl IncidentWatch {
    /// Those of the last look, and whether that was this server's.
    pub fn known(&self) -> (Arc<KnownIncidents>, bool) {
        self.known.lock().unwrap().clone().unwrap_or_default()
    }

    /// Reads those of the `store`, unless that was done.
    pub async fn load(&self, store: &Store) -> Result<()> {
        if self.known.lock().unwrap().is_none() {
            let known = tokio::time::timeout(STORE_TIMEOUT, store.known_incidents()).await??;
            self.known.lock().unwrap().get_or_insert((Arc::new(known.unwrap_or_default()), false));
        }
        Ok(())
    }

    /// Takes in the incidents whose alerts are firing, in case only this `ledger` still knows them.
    pub async fn adopt(&self, ledger: &Ledger) {
        let mut last_look = self.last_look.lock().await;
        if let Some((known, _)) = &mut *self.known.lock().unwrap() {
            for (group, incident, is_new) in ledger.firing_as_found() {
                if !known.has(group, &incident) {
                    Arc::make_mut(known).adopt(group, incident, is_new);
                    *last_look = None;
                }
            }
        }
    }

    /// Writes them to the `store` if that is due.
    pub async fn save(&self, store: &Store) -> Result<()> {
        let known = self.known().0;
        let is_due = match &*self.saved.lock().unwrap() {
            None => !known.is_empty(),
            Some((at, saved)) => {
                let interval =
                    if census(&known).1 > 0 { SAVE_INTERVAL } else { CALM_SAVE_INTERVAL };
                census(saved) != census(&known) || at.elapsed() >= interval && *saved != known
            }
        };
        if is_due {
            tokio::time::timeout(STORE_TIMEOUT, store.write_known_incidents(&*known)).await??;
            *self.saved.lock().unwrap() = Some((Instant::now(), known));
        }
        Ok(())
    }
}
