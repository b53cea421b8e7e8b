# Files that rotate, patterns and several topics

How files are recognised, and who stores the map, [has changed since](accounting-for-files.md).

**The problem.** Any rotation halted the cluster for good, and so did a further file. With logrotate's `create`, an independent check got 28 of 110 failing traces. A file had to be called `*.log`, which the Collector's `traces.json` is not.

A part is a function of plans and streams, so an offset must mean the same bytes to every node, for ever. But names move, inodes are used again, and up to four collectors look at the folder in turn.

## Where the files are recorded

| Option | Judgement, on paper |
|---|---|
| Each file is a stream | A plan lists every stream, about 400 bytes each. A hundred rotations of 16 files make 1,600, and a reach in lines needs positions to run on |
| The plans list each stream's files | The planner must then hear of files, and every call to a collector must carry them. A rewind would change what an offset means, by which span metrics go |
| **A map in the store, which collectors revise by create-if-absent** | Chosen. Planner, plans and protocol stay as they are, and so do the stores of earlier releases |

A stream is a chain of ranges of files. Offsets jump by 2³⁶ between two, so a collector with an outdated map finds its file too short, and cannot read a renamed file's later bytes for those of its successor. Without the jump, each read would have to ask the store.

No end may be reported beyond the place at which another collector closes the file. So each look lists the folder twice. It reports the lengths of the first listing, and only if the second shows no reason to close. Whoever closes measures the file after it has seen its reason.

## Knowing a file

The first design went by the first bytes alone, as the Collector's `filelog` receiver does. That cannot tell empty files apart, nor files with the same header, and two identical lines are two spans. So the inode and its time of birth come first, and samples of the start and of the last bytes seen find a copy, and show a truncation.

A renamed file may grow at any time, so no wait says that it is over. With a reach in time it is closed at once, at the end of a line, and whatever it gains later is a new range in an idle stream. Streams thus stay few, and no timeout decides what is read.
With a reach in lines such growth has no positions, and halts the work.

## `copytruncate`

logrotate syncs the copy before it truncates. Lines that are written meanwhile are lost. If a cut had seen them, their block could not be read again, and the cluster would halt at a rotation that is meant to work.
So no end is reported while a fresh copy of an open file is in the folder. To report the copy's length instead would claim that a cut covers lines which it does not.

The truncation becomes an empty line of its own, whose block marks the traces within a reach. A skipped record marks those within a lookback, which would mark every trace if files rotate every few minutes.

## What the simulation found

`crates/sim/tests/rotation` runs the real source and reader against writers that act between any two calls and during each request to the store. It is apart from the simulation of the cluster, as the real source goes by the file system's clock, and a seed would not repeat.
The cluster's has the twists 51 and 52 instead. There a model of the source rotates the files, up to after every line, so that offsets jump, and deletes each as soon as the leader no longer needs it. It makes no truncations.

| Finding | Fix |
|---|---|
| A file that was empty when it was recorded was deleted, and a later generation was taken for it. Four lines were lost | Its successor is the oldest later file. `etg positions` names a file until a cluster has closed it |
| A sample of half a record fitted every file, so one stream took the copy of another | Short samples are taken anew as a file grows, and no stream's rotated file is another's copy |
| A truncated file was renamed, and the new one under its name began alike and was taken for its copy | The copy of a truncated file never has that file's name |
| An old generation that turned up beside its successor got a stream of its own name, which no `.done` file ended | Births tell a generation from `node-2.log` beside `node.log` |

Two existing tests found that `etg accept-gap` had recorded the loss of a file that was only away for a moment. It now goes by the stored map, and a file that is put back is read on.

## What an independent check found

It ran the real program with rotations that the simulation's writers do not make. `crates/source/tests/rotated_files.rs` has a test for each row.

| Finding | Fix |
|---|---|
| A link such as `current.log` was turned to each day's file, and no later line was read, without a word. Of two names of one inode, the first in the alphabet had counted | The name that is read counts |
| With a reach in lines, a generation that was compressed while no cluster ran was skipped, which also shifts the positions | It halts the work until it is uncompressed |
| With a reach in time, an idle file gained lines and was compressed while no cluster ran, and nothing was marked | It counts as a truncation. To halt would stop every idle stream under logrotate's `compress` |
| A deleted file had only a header, and a later generation was taken for its copy. That halted the work for good | A rotated file is the copy of a closed one only if it has the same length |
| After such a halt `etg positions` named none of the unread files, and a script deleted them | The preview goes on after a forbidden change |
| With a reach in lines, `app.log` took the new `app_0.log` for its own next generation | No stream takes another's file |

Seed 881059 of the simulation halted the work. One collector saw a truncation while it read, and went on reading the copy. The next saw the file filled again with the same half record, and recorded no truncation. A view with a truncation that the map lacks is now used only once.

No seed caught the planted bug `a-file-is-closed-within-a-line`, as the simulation's writers finish their line before they rename. It has a test of its own now.

## Three regressions

The release 436a3c48 halted at any change, and ignored other files. Following rotations had made three cases worse than that.

| Case | Cause | Now |
|---|---|---|
| A file that was cut to under 4 KiB, or replaced by its own start, was read again | It was too short for its first sample, and so seemed to have other bytes | It still has its first span, and so has only lost its end. That halts the work, as any larger cut does |
| An old file that was uncompressed was read again | The map had forgotten it, or it was seen while half written | The map remembers departed files. A new file with the first span of one is left alone while it grows, and then counts as read |
| A mirror held all output up for a minute | It looked like a copy in the making | Copying ends at the original's end, so a file that grows on after it has caught up is no copy |

Looking for the same mistake found `sed -i.bak`, which looked like a rotation to a file that repeats every line. It now halts the work, as in the release.

**Why the first span.** A shorter sample of the first bytes would fit every file with the same header or resource, and a truncation would then halt the work. A span has IDs, so no other file begins with it.
A checksum for each line of the first 4 KiB would let the work go on from the cut. But it makes a small cut behave unlike a large one, and needs a revision for each new line. It was not built.

**Why not the time of modification.** `gunzip` restores it, but only as its last step, and `zcat` does not.

The tests are `a_file_that_loses_only_its_end_…` and `an_old_file_that_is_uncompressed_…` in `program`, and those of a cut, a mirror and a slow copy in `rotated_files.rs`.

## A false halt on a loaded machine

The test with logrotate's `copytruncate` once added a third stream, and then halted for a file that was "truncated without a copy". So a copy had been taken for a new file. Reading the code found two races that do this, and it is not known which one it was.

- The original was listed, and grew and was copied before the copy was listed. The copy then seemed too long to be one. Only the bytes decide now, which has a test.
- The original was truncated after it was located, and before the copy was compared with it. A look that finds a new rotated file now checks the open ones again. This has no test.

## Cost

`etg up` with 4 collectors read 3.2M lines in 16 files, five times with each development build in turn, on a busy machine. Less the CPU time of a run on nearly empty files, that took 0.69 s before and 0.66 s after with a reach in lines, and 1.32 and 1.34 s with `--follow` and a reach in time.
A rotation costs about five requests to the store.

## Several topics

Streams are numbered, and a topic may gain partitions. To interleave all partitions would give topics of 100 and 2 partitions 98 empty streams, and to record each new one would need a second map. So the first partitions come topic by topic, and only later ones are interleaved.

## Left as it is

- Rotation in copies on several machines halts. They would have to agree on where each file has ended.
- `etg accept-gap` gives up a freed start only in a file that has never rotated.
- A mirror whose name matches is read as a file of its own, as identical lines are two spans.
- A closed file that is cut short and outgrows its old length between two looks is read on from that length.
- A generation that is deleted, not compressed, before any node has seen it leaves only a hole in the numbers. So does logrotate while it renames, so that proves nothing.
- The map is written whole at each rotation, about 300 bytes for each file that is kept or remembered, before compression.
