# LF2. One empty or unrelated file undoes the alignment of the others

**Status:** open

**Found by** an independent check of the fixes.

**How it showed.** One file lacked its first 30,000 lines, which were rotated and deleted, and another had all 90,000. A third was empty, or had only traces of its own.
In 6 of 6 runs with the default reach, 50 to 100 of 300 failing traces were partial, and none was marked. Without the third file, none was partial and the first 120 were marked. The release of store version 15 has the bug too.

**Cause.** [SR17](sr17-streams-that-begin-unlevel.md)'s `align` fails as a whole if any stream shares no trace with the anchor's sample. If the folder has no rotated files, `first_positions/files.rs` takes that error to mean that the streams are level, and drops the shifts of the others.
The anchor is the shortest file that has lines, so a small unrelated one decides for all.

**The fix to try.** Keep the shifts that were found, leave streams without shared traces at 0, and take the anchor from those that `late_start::is_seen` has found to share. Or refuse the store, as when rotated files are there.

**Also seen.** With level files, one trace that breaks the reach can win the vote for a shift. In a contrived case that gave 119 whole traces a needless mark, but made none partial. No test shows this.

**Test.** `program`'s `level_streams::so_is_one_beside_an_empty_file` is expected to fail. It first passes the same case without the empty file.
