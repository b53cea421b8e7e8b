# 180. Files that are planned anew from before an earlier gap halt the cluster

**Status:** open
**Known issue:** If `etg accept-gap` has given up spans of files for lost plans, and plans are lost again so that it must plan anew from near or before that place, the cluster can halt with "was replaced or rewritten" although the files are intact. Restore the plans from a backup, or start a new store on the same files.

**How it showed.** An independent check lost random plans of one store twice, and ran `etg accept-gap` after each loss.

**Cause.** Inferred, and not traced. The gap was recorded for blocks that the plans had listed. After the rewind those bytes are indexed anew, and a file cannot be resumed beyond a
gap, as no checksum is known there.

**Fix.** Only a related case is fixed: in a store without gaps, the stand-ins that a rewind makes needed count as lost again ([44](44-lost-plan.md)). Doing that in a store with gaps was
tried, and led to this halt. Withdrawing the gap was not tried, as gaps are numbered and never deleted.

**Cost.** None yet.

**Tests.** `cargo test -p etg --test program gaps::files_can_be_planned_anew` is a known failure.
