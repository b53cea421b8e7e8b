# FE1. With a reach in lines, rotated files whose numbers count upwards are skipped

**Status:** fixed, except for files that are put back with new times

**Found by** [an independent check](../check-of-the-new-features.md), at 1c7037c8. The release 436a3c48 follows no rotation.

**How it shows.** Log4j 2 by default calls its oldest file `app.log.1`, and newer ones `.2` and `.3`. Others add a day and a count, as in `app.log.2027-01-31.9` and `.10`.
A stream rotated twice before any collector had seen the first rotation, as they were paused or no cluster ran. The files between the open one and the live one were not read, and the positions shifted.

| Names and faults | Failing traces | Result |
|---|---|---|
| Day and count, no cluster for 12 s | 721 | 309 were never output, and 27 were partial without a mark |
| Upwards, random kills and pauses | 1,731 | 127 were never output, 150 twice, and 451 partial without a mark |
| Upwards, no cluster for 12 s | 720 | The cluster halted for a file that had "grown", and named another file's stream |

After the first two, the status said that every error trace is output. With a reach in time, the same input is right.

**Cause.** `Rank` in `source/src/files/naming.rs` takes a higher number for an older file, and compares dated names as text. `follow_in_lines` appends only the files that rank above the open one, and forgets the others unless they match.
A skipped file can rank above a later open one, and is then appended in the wrong place. The files' times of birth would tell the order.

**Fix.** Three things, in `source/src/files/generations.rs` and `follow_in_lines`.

- A rotated file that is older than the open one goes into the map as soon as it is seen. So a file that is unknown at a rotation has turned up since the last look.
- Such a file comes later if its name says so. Older files show in which direction the numbers count, and the numbers in a date are compared as numbers.
- It also does if its times show that it was the live file: it was begun once the open one had been renamed, and was renamed itself after its last line. Later files are read in the order of their births.
- If its name calls it older, and its times merely lie between those of the open file and the live one, the work halts.

The first version took such a file for a later one. Independent readings found that it then read an old file in mid-stream, and that the fix for that skipped a compressed one in silence. A further reading found two more skips after files were compressed or uncompressed with new times. So an open file that was made after the live one has no times, and while the direction is unknown, any newer file with a higher number halts the work.

**Rejected.** Going by times alone: `zcat` and `cp` give an old file new ones. Going by the direction alone: it is unknown at the first rotation, and dates may begin with the day.

**Cost.** The check's case with numbers that count upwards and no cluster for 12 s was whole with the first version, and now halts. The likely reason is that its writer renames a file in the clock tick of its last line, so that the times do not show the renaming.

**What remains.** An old file that is copied and then renamed into the folder, after the open file's renaming and before the live one is made, has the very times of a later one, and is read. If the open file is put back with new times, and no plain older file shows that the numbers count upwards, a later compressed one is skipped.

**Tests.** `lab/checks/scripts/run ETG FE1`, and the tests `with_a_reach_in_lines_…` in `source/tests/rotated_files.rs`.
