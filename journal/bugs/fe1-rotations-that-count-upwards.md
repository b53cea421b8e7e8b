# FE1. With a reach in lines, rotated files whose numbers count upwards are skipped

**Status:** fixed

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

**Files that are put back with new times** were still misread or skipped in four ways. Two further kinds of evidence decide them, and the work halts where those disagree with a name.

| The case | It was | Now |
|---|---|---|
| An old file is copied and then renamed into the folder, between the open file's renaming and the new live file | Read in mid-stream | It halts, as its first span is older than the open file's |
| The numbers count upwards, and `zcat` brings back an old, lower one | Read in mid-stream | The same |
| The open file comes back by `zcat`, and a later one with a higher number is compressed | Skipped | It halts, unless an older compressed file shows the direction. The map knows when the open file was begun |
| FE13: the open file comes back with new times, and the stream rotates once more | Its later files were skipped | The map knows that it was put back, and its times are not trusted |

Spans' times only ever cause a halt, and never against a name and times that agree. Hosts' clocks differ, and an operator could not end such a halt by renaming.

**What remains.** An old file that is put back with new times and with the name of a later one is still read if its first span is no older than the open file's, or lies beyond its first 256 KiB. So is one that gets such a name while the stream has no live file. Nothing tells it from a later file then.

**Tests.** `lab/checks/scripts/run ETG FE1`, and the tests `with_a_reach_in_lines_…` in `source/tests/rotated_files.rs`.
