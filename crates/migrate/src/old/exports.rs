//! The checkpoints of exporters, which are in `exports/NAME/N.checkpoint`.

use std::collections::BTreeMap;

use anyhow::Result;
use etg_store::{Checkpoint, Envelope};

use super::OldStore;

impl OldStore {
    /// The newest intact checkpoint of each exporter. An earlier one, or none, only repeats traces.
    pub async fn export_checkpoints(&self) -> Result<BTreeMap<String, Checkpoint>> {
        let listing = self.objects.0.objects().list_with_delimiter(Some(&"exports".into())).await?;
        let mut checkpoints = BTreeMap::new();
        for folder in listing.common_prefixes {
            let names = self.objects.names(folder.as_ref()).await?;
            for name in names.iter().filter(|it| it.ends_with(".checkpoint")) {
                let bytes = self.objects.bytes(&format!("{folder}/{name}")).await?;
                let checkpoint = bytes.and_then(|it| Envelope::open(it)?.json::<Checkpoint>());
                checkpoints.extend(folder.filename().map(String::from).zip(checkpoint));
            }
        }
        Ok(checkpoints)
    }
}
