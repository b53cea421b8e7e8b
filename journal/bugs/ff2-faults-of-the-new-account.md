# FF2, FF3, FF5, FF6, FF7. Faults of the new account of files

**Status:** fixed.

**Found by** an independent check of [the account of the bytes of files](../accounting-for-files.md), within half an hour of its landing. No release has FF2, FF3, FF6 or FF7. The tests are in `crates/source/tests/rotated_files`.

| Bug | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| FF2 | A sparse `lastlog` of 29 GB in the folder stopped all output | The search for the end of its text read all its zeros | Holes are skipped, at both ends | `the_holes_of_another_programs_file_are_not_read` |
| FF3 | A backup that version 15 had recorded was refreshed, and 195 of 303 traces had spans twice | It had become a file of its own that was read up to its old length | The map forgets it, so that it is known as a copy again. Without its original, it is excluded | `a_backup_that_version_15_has_recorded_is_not_read_when_it_is_refreshed` |
| FF5 | With 200 files that each got a line every 8 s, the map gained an extent for each line, for good | Idle files take each other's streams, and extents stayed as long as their files | Beyond 8,192 extents, the oldest that are not needed are forgotten | `the_map_keeps_a_bounded_number_of_extents_that_are_not_needed` |
| FF6 | With xz or zstd, 20 error traces were lost without a mark | A generation that had aged out was taken for the source of the new compressed file | That counts as a loss if a file has also left from under its live name | `a_file_that_has_aged_out_excuses_none_that_was_compressed_from_under_its_live_name` |
| FF7 | After `cp -a` of the folder, 2,262 of 2,823 whole traces were marked | The order of copying passed for that of a copy and its truncated original | Births show no truncation in the revision that takes up another folder | `the_order_in_which_a_folder_was_copied_is_no_sign_of_a_truncation` |

**Cost.** `etg repair` cannot rebuild a part whose extents are forgotten, although its files are there. A stream of its own for each slow file would keep them all, but a few thousand streams halt the work for lack of memory.
