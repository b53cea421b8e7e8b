# TL12. Nothing restores a lost `files/`

**Status:** fixed.

**Found by** an independent check of the operator's tools.

**How it showed.** After a rotation and the loss of that folder of the store, `etg up` said that the stream had shrunk, although `spares/files/` had the map.

**Cause.** A spare was used only for a damaged map.

**Fix.** The newest revision of both folders counts.

**Cost.** One more listing for each reading of the map, beside the other.

**Test.** `the_first_proposal_of_the_newest_revision_counts_and_outlives_damage_and_loss` in `crates/store/src/file_maps.rs`.
