# A version covers formats, and no rules

## The problem

A repair publishes a part only with its first digest. So that old parts could be repaired, each window was decided by the rules of its plan's version, and each fix kept its bug behind a check.
There were about 80 such checks in 49 files, two limits on exports, and two ways to choose snapshots. Nodes of two releases also had to agree on every part, which took a second mechanism for rollbacks.

## The options

| Option | Outcome |
|---|---|
| Keep the checks | Every further fix doubles a code path that only a repair of old output runs |
| Delete the rules, and let the first write raise the version | A new page or a repair would end all old receivers, which do not drain on that |
| Delete the rules, and let the two releases work side by side | A new collector would index by other rules than the old assembler that asks it, and no message could ever change |
| **Delete the rules, part the releases by the protocol's number, and raise the version after the last old receiver** | Chosen. Traces wait during the swap, and there is no rollback after it |

## How the swap works

`etg/src/node/upgrading.rs` describes it. Three things needed no new code:

- A part that an old assembler publishes at the last moment wins or loses by create-if-absent. A table whose own part differs is dropped and rebuilt from the stored records.
- A new table skips the parts that its shard already has. So open windows with only some shards' parts are finished. The store `14/sharded` has three such windows.
- An old node reads a plan of the new version as "written by a newer etg".

One thing did. Plans before version 14 do not say which plans to compare for slow traces, so such a window now compares those that it admits.

A receiver still raises a store of version 10 or 11 to 12, as those releases would call its segments damaged. `etg accept-gap` raises the version before it gives anything up, and `etg repair` never does. So the old release can still repair what the new one refuses.

Three checks of a plan's version remain, as they are formats: parts of version 10 have no notes and no shard bits in their late spans, and version 13 changed what a digest's halves cover.
Readers also still show the errors of version 10's output by its literal rules, since an emitted trace never changes. Stored policies name their dialect.

## What a repair can still do

With only the old rules deleted, all lost parts came back with their digests in 41 of the 46 old stores. It refused some parts of `gap`, `outage` and `learned` of version 10, and of `sampled` of versions 12 and 13.
Each later change of a rule lowers that number. The test demands it of the stores of lines.

## The swap under load

`lab/scripts/upgrade.py`, from 436a3c48, with two nodes of each role and 10,000 spans a second, on a crowded machine:

| How | Failing traces | Lost, cut, doubled or marked | Attempts refused |
|---|---|---|---|
| One at a time: assemblers, collectors, receivers | 20,140 | 0 | 0 |
| One at a time: receivers, collectors, assemblers | 21,980 | 0 | 0 |
| All killed, and started again at once | 11,040 | 0 | 0 |
| All stopped, and started again at once | 11,740 | 0 | 1 |

In the first order, the version rose 38 s after the first new assembler had started. In the second, traces waited for about 5 s between the last old collector and the first new assembler. Each is one run, on a folder.

The outside check's `upgrade-swap` adds a bucket, policies, span metrics, three exporters and the page. All of its 5,186 traces were right, and the longest waited for 80 s.
It first counted the exits of old readers as failures, for the 5 s between the rise of the version and their replacement.
