//! Gives up the rotated files that have vanished while they were needed.

use anyhow::Result;
use etg_store::ProposedGap;

use super::Search;
use crate::terminal::say;

impl Search {
    pub(super) async fn give_up_vanished_files(&self) -> Result<bool> {
        let Self { store, manifest, .. } = self;
        let Some(files) = self.files()?.filter(|_| manifest.may_gain_streams()) else {
            return Ok(false);
        };
        // A gap must name offsets that the store has. A file that no cluster has missed yet may only be away for now.
        let Ok(inventory) = files.stored_inventory().await else { return Ok(false) };
        let oldest = self.oldest_unfinished().await?;
        let oldest = match oldest {
            Some(oldest) => Some(oldest),
            None => store.latest_plan().await?,
        };
        let planned = oldest.as_ref().map_or(&[][..], |it| &it.streams);
        let lost = inventory.lost().into_iter().filter(|(stream, _, end)| {
            planned.get(stream.index()).map_or(0, |it| it.needed_from.offset) < *end
        });
        let lost = Vec::from_iter(lost.map(|(stream, range, _)| (stream, range)));
        let Some(ProposedGap { gap, needed }) = store.propose_gap(manifest, lost).await? else {
            return Ok(false);
        };
        for (stream, range) in needed {
            let chain = &inventory.map().streams[stream.index()];
            let file = chain.extent_at(range.start).and_then(|it| it.file);
            say!(
                "stream {} has lost a file, last known as {}, so this gives up its lines, and the traces whose first error is \
                 among them, unless they are output already",
                manifest.stream_name(stream),
                file.map_or(&chain.name, |it| &inventory.map().files[&it].name)
            );
        }
        if self.is_confirmed().await? {
            self.accept_gap(&gap).await?;
        }
        Ok(true)
    }
}
