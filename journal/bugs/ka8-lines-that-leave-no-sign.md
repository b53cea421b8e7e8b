# KA8, KB10, KC5, KC6. What earlier checks had left open about files

**Status:** partly fixed.

**Found by** independent checks, and KC5 by the simulation of rotations. [The account of the bytes of files](../accounting-for-files.md) has the mechanism.

## KA8. Lines are skipped that no node has seen

**Fixed.** Lines that are compressed or truncated away mark the traces nearby, also in a file that was empty, idle or new, and `etg status` warns. An empty file that was seen may get any name.
With a reach in lines, a file that was empty at the last look and is compressed with lines in it halts the work, where it shifted the positions in silence.

**What remains.** A file that is not needed gains a line and is deleted before the next look. The folder is then exactly as if it had been deleted without that line, which must change nothing. So no rule can mark the one and not the other.
An open descriptor would close that gap while a collector runs, where it lasts 0.4 s, but not while none does. The same holds for a file that is made and given an unrelated name between two looks. [The limits](../limits.md) have both.

**Tests.** `what_is_compressed_unread_is_marked_and_is_read_once_it_is_uncompressed` in `crates/sim/tests/rotation`, and `with_a_reach_in_lines_a_file_that_was_empty_and_is_compressed_is_not_skipped` in `crates/source/tests/rotated_files`.

## KB10. Old files that come back, and files that are cut

**Fixed.** With a reach in lines too, a copy of a remembered file is known by its anchor, whatever its name and times. A closed file that is cut and outgrows its old length lacks its last anchor, and counts as a loss.

**What remains.** A line that a stream's end has cut is still output both cut and whole if the stream is opened again. Nothing was tried for that.

**Tests.** `with_a_reach_in_lines_a_backup_is_no_later_generation` and `a_closed_file_that_is_cut_and_outgrows_its_old_length_counts_as_a_loss`.

## KC5. Truncations in quick succession halt the work

**Cause.** In seed 6029 a collector closed a truncated file as vanished, although its copy was in the folder. A later look knew the copy, but made a new file of it, so the old extent had none and could not be read. Why the first look missed the copy was not traced. It compared copies with bytes that only that collector had seen, which it no longer does.

**Fix.** A file that comes back is the same known file, with all its extents.

**Test.** `a_copy_that_turns_up_after_its_original_was_passed_over_has_the_extents_of_that`. The seed itself stands for another run now that the leader stores the map, so it is not frozen.

## KC6. Numbers that count upwards, and `olddir`

**Fixed.** A file that was renamed within the clock tick of its last line had no times to prove that it is later, and halted a cluster with a reach in lines. It is later now if its times allow that and its first span is newer than the open file's. The test is `with_a_reach_in_lines_newer_spans_prove_that_the_numbers_count_upwards`.

**What remains.** With `olddir` and `nocreate`, a needed file has left the folder and has no successor. That cannot be told from a file that is away, so traces wait for the writer's next file.

## A store from before there were maps

A store of 436a3c48 has no map. If its files rotated between that release's stop and the first start of a later one, that refused to start, as the stream had "shrunk". The check V24 showed it, also at fcd142e4. The fix of a lagging copy had stopped the cursor from counting for a file without checksums.
It counts again while a store has no map. The test is `a_store_from_before_there_were_maps_finds_its_rotated_file_by_the_cursor`.

## A generation that is set aside

With a reach in lines and logrotate's `renamecopy`, one run of the check FE7 lost 98 of 1,725 failing traces in silence. By the code, the open file had been replaced by its copy while the collectors were paused, and so had no times to compare with. The next generation, seen as `NAME.tmp`, then passed for an old file. The run's folder was not kept to confirm that.
Such a file is now later than any rotated one, unless its spans are older. A copy that has no span yet is no longer excluded, and `etg positions` lists a fresh copy of a rotated file. The test is `with_a_reach_in_lines_a_file_that_is_set_aside_follows_a_copy_with_new_times`.
