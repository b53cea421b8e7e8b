# Accounting for the bytes of files

**The problem.** Independent checks found about 40 bugs in the [following of files](files-that-rotate.md), most of them in plain use. With the Collector's `file` exporter and no fault, 1,110 of 2,757 failing traces were never output, and the status said that nothing was wrong.
Nearly all had one of three causes. A file's identity was guessed from names, times and checksums without an ID. Five modules each decided a part of what becomes of a file, and bytes fell between them. And any of four collectors stored the map, while the others went on reporting ends.

## Knowing a file

| Option | Judgement |
|---|---|
| The first bytes, as most log shippers do | A resource with a class path fills them in every file |
| The end of the first line, as before | So does a stack trace. IDs and times have fixed widths, so the lengths agree too |
| A checksum of the whole first record | It has an ID, but may take 1 GiB to check, and a hole destroys it |
| Counting identical lines once | Identical lines are separate spans, and it cures no loss |
| An open descriptor or a hard link for each file | It lasts for one process or needs write access, and tells no copy |
| **The 4 KiB around a span's trace ID** | Chosen, and called an anchor. A file gets one at its first span, at its last, behind each hole, and where a copy of it begins |

Checking a file that has changed takes about five small reads. An unchanged one is not read at all.

**A file without a span gets no extent**, unless it has whole lines of something else, and no end covers half a first span. At first such a file was read as a new one. A backup that had caught half a record then counted as a malformed line and as a truncation.
An unfinished copy of a header could also have stood in for its original, and then have grown into a duplicate. So a file without a span only serves reads of the same blank lines, and never takes another's place.

**A wrong guess.** The first version let a file with a hole stand in for a closed one if the remaining checksums matched, although none was an anchor. The simulation lost two records to that within 200 seeds, as records of equal length end alike at equal offsets. Such evidence now counts only for the copy of an open file that is known to be truncated, and for maps of version 15.

**A freed start or a truncation.** A writer that does not append leaves a hole after a truncation, and so does `fallocate`. The leader's cursor tells them apart, as `etg positions` keeps its 512 bytes. So does a copy that reaches beyond the hole. A node that has neither reads the file for bytes beyond the hole, and the copy for the others. That is right in both cases.

## Compressed files

| Option | Judgement |
|---|---|
| Each new one is a loss | It marks traces at every rotation |
| It is a loss unless a file that was read under a rotated name left with it | Kept for xz, zstd and the like. It marks needlessly when a backup or a dated file is compressed. It misses a loss if the oldest generation is deleted at the same time |
| **By its first span and the length in its trailer** | Chosen for gzip, which logrotate and the kubelet use. It takes 16 KiB of uncompressing, once |

## Who stores the map

A collector used to close an idle file and store that, which was safe only if every other collector saw the same reason first. A pause of 6 s broke that. Its requests to the store also ran within the query for the ends, so a slow bucket passed for an outage of the files.

Now the leader sends what it knows of each stream, and stores the collector's proposal before it uses the ends. Collectors no longer read plans, and the four that are asked get each new map with their next query. A new leader first stores the map once more, which shuts out a late write of its predecessor.
The leader hears of a map from the first answer, and not from the store. So clusters without files make no further request.

Two leaders at once can still close a file below what the other has planned. That halts the work, as before.

Copies on several machines were told from the folder that may rotate by the number of its inode, which is the same at the root of every disk. The leader now records that it has seen two copies. From then on each stream is the file of its name, and the map only gains anchors, by which a rotation halts the work.

## The test

`crates/sim/tests/rotation/accounting.rs` renames, copies, truncates, links, compresses, uncompresses, punches and deletes files whose records have equal lengths and share their first and last 5 KB. After a cut it demands each whole record that still exists, once, and a mark for each that was destroyed.

| Operations | Seeds of 60 that failed before | How |
|---|---|---|
| Renaming, deleting | 60 | A cut leaves records out |
| Compressing, uncompressing | 59 | The same, and 11 losses without a mark |
| Backups, links | 60 | 43 read a record twice |
| Truncating | 45 | 22 leave records out, and 21 halt |
| Backups, freeing the start | 56 | Halts, and zeros or copies that are read |
| All | 60 | |

Fresh seeds then found four more faults, each in about one seed of 200:

| Finding | Fix |
|---|---|
| A file had only a newline when it was truncated under a writer that does not append. One zero was no hole, so the next record was malformed | In text, any zeros at the start are a hole |
| A cleaner deleted the copy before the cluster had seen that truncation, and the hole passed for a freed start | A hole over the cursor is a truncation if nothing before the cursor is needed |
| A backup that ends within a record stood in, while the whole copy was compressed. Once that was back, the record was cut in two | The extent then ends before that record |
| An empty file was copied, and its first lines were indexed before it was truncated | A fresh file with a rotated name holds the cut up beside one that has had no span |

## What a look costs

With 16 collectors on 256 busy files, all nodes took 7.1 s of CPU in 15 s, beside 7.2 s before and 5.1 s with the release 436a3c48, which follows no rotation. That is one run each, of a development build beside release builds, on a busy machine.
Four of five looks were those with which collectors watch whether the streams are available. They now only check that the open files are still there, if a whole look is under 2 s old. A look also reads the folder's names once, where it read them twice.

## Cost

- A new compressed file that is no gzip may mark traces needlessly, and so does a file that appears with a rotated name beside one that had no span yet.
- A new file without a span is read 2 s later, and one with a rotated name 5 s later.
- A file that is away after all its lines have left the lookback is no outage any more, so its producer's retries are not awaited. Deleting such a file must change nothing, and the two look alike.
- Each change of leader costs one more revision, and each reading of the map one more listing, for its spare copies.

## Left as it is

- Anchors are evidence and no proof. An edit between two of them goes unseen, and an archived piece that begins at none is read again.
- A file that is made and deleted between two looks leaves no sign ([KA8](bugs/ka8-lines-that-leave-no-sign.md)).
- With a reach in lines, the order of generations still goes by names and times.
