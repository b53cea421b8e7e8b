//! Gives up the lines of files that are [gone for good](etg_core::Extent::is_lost_for_good), so that the work goes on.
//!
//! It records the gap that `etg accept-gap` would. That is done only once a read has failed, as a gap is final, and most such files
//! are never read again.

use etg_store::{Manifest, ProposedGap, Store, StoreError};
use tracing::warn;

/// Records a gap for the needed extents that are lost for good, if there are any.
pub async fn give_up(store: &Store, manifest: &Manifest) -> Result<(), StoreError> {
    if manifest.has_record_offsets() {
        return Ok(());
    }
    let Some(map) = store.file_map(0).await? else { return Ok(()) };
    let lost = map.chains().flat_map(|(stream, chain)| {
        let lost = chain.extents.iter().filter(|it| it.is_lost_for_good);
        lost.filter_map(move |it| Some((stream, it.offset..it.next_offset()?)))
    });
    let proposed = store.propose_gap(manifest, Vec::from_iter(lost)).await?;
    let Some(ProposedGap { gap, needed }) = proposed else { return Ok(()) };
    store.accept_gap(&gap).await?;
    for (stream, range) in needed {
        let chain = &map.streams[stream.index()];
        let file = chain.extent_at(range.start).and_then(|it| map.files.get(&it.file?));
        warn!(
            "lines of {} are gone that were still needed, so the work goes on without them; the traces whose first error was among \
             them are lost unless they are output already, and those nearby are marked near_gap",
            file.map_or(&chain.name, |it| &it.name)
        );
    }
    Ok(())
}
