# FE15 and FE18. A file that is away is no outage, and a restarted collector never finds its files

**Status:** fixed. [SR19](sr19-late-revision.md) has the fix of FE18's second cause, [SR7](sr7-deleting-a-spent-file.md) narrows the wait for a file, and [KC5](ka8-lines-that-leave-no-sign.md) has the seed.

**Found by** [an independent check](../check-of-early-sending-and-keeping.md#findings). Both came with rotating files, so the release 436a3c48 has neither.

## FE15

**How it showed.** With a reach in time, a stream's file was moved out of its folder and back. Traces lacked the spans that producers retried, and at a store's first start 40 of 40 had no mark.

**Cause.** Two looks that missed an open file closed its extent. The stream then had an end, so there was no outage after which retries are awaited. In a stream that had rotated before, a read of the missing file also halted the work.

**Fix.** A file that leaves the folder while it has its stream's name stays open until a file has that name again. Meanwhile the stream is unavailable.

| The file that is gone | It is awaited |
|---|---|
| Has a name with which the store was made, without a pattern | Without a limit, as in the release, unless its stream has ended and it is not needed. An empty file of that name ends the wait |
| Is of a pattern or came later, and is needed or was empty | For 30 s. Then it is closed as before |
| Is of a pattern or came later, and is not needed | Not at all, as the files of pods come and go. A producer that rests because of this is not awaited either |
| May have been compressed, as its name has compressed rotations | For 30 s at most, and not at all if one of those is under 10 s old. Traces are then marked, as at a truncation |
| Had been renamed in the folder, as by logrotate's `nocreate` | Not at all |

A renamed file is still found, so the moment before logrotate's `create` is no outage. A renaming without a successor is now stored, and `etg positions` names the file until then. Otherwise a file that was deleted by its advice could be awaited for ever.

An independent reading of the first fix found that it judged by an old plan whether a file is needed, and that it awaited a file which `nocreate` with `compress` had just rotated. Both are fixed and have tests.
logrotate's `olddir` with `nocreate` cannot be told from a file that is away, so traces wait until the writer makes the next file.

**Tests.** `a_stream_whose_file_is_away_…`, `a_rotated_file_is_needed_until_…` and `a_deleted_file_of_a_pattern_…` in `rotated_files.rs`, and the checks `first-start-late`, `producer-rests-file` and `away=file`.

## FE18

**How it showed.** On a bucket of 100 ms, indexing fell behind from a collector's restart on, and traces waited 66 to 122 s. In the release they waited 9 to 11 s.

**Cause.** A collector's first look at the folder needs the newest plan, and the search for that takes 10 to 15 requests in a row. Each call was given up after about a second, which dropped the look, so the next call began the search again and was delayed as long.
`strace` showed a restarted collector probing the same plans, from the first on, once a second.

**A wrong guess.** The map of the files was thought to be fetched for each call. The collector never got that far.

**Fix.** A look is a task of its own, which outlives its caller. It holds the tracker's lock until its view is kept, so there is at most one. That also covers the look that stores a rotation.
A restarted collector on such a bucket still answers nothing for its first 2 s.

**Tests.** `a_new_collector_gets_to_read_although_…` in `rotated_files.rs`.

### What remains

With that fix, `time-slow-bucket seed=388066` catches up after each restart, but its first traces still wait 53 s, in two runs of two, beside 8.9 s in the release. In `time-slow-dense` they wait 57 s.
When empty files get their first lines, a collector stores their samples before it reports an end. By the code that takes over ten requests in a row: the search for the newest plan, the map, the new revision and its spare, and the map again. A collector that loses the race repeats them.
A query for the ends that takes 1.3 s counts as an outage. The logs say "slow to be read" just then, before the fix too, and no trace is output for the next 50 s. That this is the wait for producers' retries is inferred. A rotation takes the same path, but was not tried on such a bucket.

| Option, none of them tried | Doubt |
|---|---|
| Skip the plan if a revision changes only samples | The plan's cursor is what shows some truncations before the new samples hide them |
| Report the old end while the revision is stored | Lines would count as entering later than they did, so a short reach could miss them |
| Tell the planner that the time went to the store, and not to the stream | Nothing speaks against it, but the answer for the ends and the planner's watch must change |

## A seed that halts

`ROTATION_SEEDS_FROM=6029` fails `each_line_that_a_truncation_has_not_lost_is_read_once` in `crates/sim/tests/rotation`, at the same step with and without these fixes. After several truncations in quick succession, a block cannot be read again, and the work halts. The cause is not traced.
