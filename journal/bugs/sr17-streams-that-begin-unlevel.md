# SR17, SR2 and KB11. A store with a reach in lines began its streams at unequal places

**Status:** fixed for new stores, apart from what remains

**Found by** an independent check of files and Kafka as input.

**How it showed.** SR17: one of two files had rotated once before the store was made. All 200 later failing traces lacked a span, with no mark.
SR2: with `--start-at-end`, one producer was 15,000 lines behind at the start. Of 140 much later traces, 126 lacked a span.

**Cause.** Each stream began at position 0. The reach binds the spans of a trace and not the producers' progress, so any difference at the start was added to every later trace's distance.
Trimmed partitions were aligned ([CO5](co5-uneven-retention-breaks-the-reach.md)), but only if their ends were over a reach apart, and a failure to align them was only a warning, which advised `--start-at-end`.

**Fix.** One alignment serves all three (`etg/src/first_positions`). It lines up the records that are left, and adds those that the store skips. For files these are the rotated ones, whose lines it counts.
The traces are now asked whenever two readings disagree. If they show nothing and the ends do not bear the guess out, the store is refused with the cause. So is one whose skipped lines cannot be counted, or that would make a stream of `a.1.log`.
A reading was first judged by how many traces lay anywhere in the records that it pointed to, which let one pass that was seven reaches off. Now each trace must lie within the reach.
The manifest has the files' first positions, and the traces that may have spans in the skipped files are marked.

An independent check of this fix found two faults in it. The sample came from the rotated files, so those of an earlier run shifted live files that began level (FF1). The live files are now asked first.
And the mark went to whole windows, the first of which has most of a backlog (FF4). It now goes by each trace's errors, unless policies sample traces too.

If the rotated files were all deleted, the folder has no sign of them. So the first and the last 64 KiB of each file are compared with those of the others. If a file ends with their traces and begins with none, the streams are aligned by their traces, and stay as they are if that shows no shift.
Streams that keep the reach are never shifted by this, as no reading finds more of their traces than the level one.

**Options that were not taken.** These were rejected on paper.

- Refusing every such store. A folder whose files rotate by size could then never get a new store with the default reach.
- Aligning all files by their traces, also without a sign of rotation. Each start on files of uneven length would pay for a search, and one stray trace could shift streams that are level.
- Widening the reach by what a sample leaves open. That is the only exact answer after a deletion, but triples what each window reads for the store's life.

**Cost.** Making such a store reads the rotated and live files up to six times. Some starts that were accepted are now refused, and need `--reach-time`.

**What remains.** A sample bounds a shift only to within the reach that its traces leave unused. Rotated files that were all deleted go unnoticed in protobuf, if the files end with different traces, or if several have rotated at the same moment. One that is named like a further writer, as `web-1.log` is, begins at 0 as a stream of its own, and so does a partition that is added later.
[A stream that is opened again](us1-lines-after-the-end-are-skipped.md) and [a change of policies](po6-new-policies-judge-old-traces.md) are as before.

**Tests.** `program`'s `level_streams::`, and the last three of `kafka::retention::`. `so_is_one_whose_producer_is_behind` is expected to fail.
