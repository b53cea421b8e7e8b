# Saving held traces with their spans

## The problem

A takeover found the spans of held traces by pulling them again. Nearly every request of the last minute has one, so each takeover
decompressed a whole hold of the streams. On separate machines with a fault every six seconds, takeovers took up to 30 s, and each was
overtaken by the next ([the check of the table](check-of-the-table.md)).

For the same reason a held trace kept its segments in the log. A log that was too small for the hold had to shorten it, and cut traces short
in calm weather. Two tests were known failures for that.

## The options

| Where a held trace's spans are | A takeover reads | Cost in calm times | A small log |
|---|---|---|---|
| Only in the streams, as before | About 65 s of all traffic | None | Shortens the hold |
| In every part, as a function of the plans | The held spans | Kept for as long as the output, which doubles the store in a burst of timeouts | Works |
| **In the checkpoints, as a cache** | The held spans, and about 13 s of all traffic | Compressed once, and deleted after the hold | Works, with a second copy in the parts |

The second was not built. A saved row in the third only says what was pulled from some blocks. A search leaves those blocks out and nothing else changes, so it does not
matter to any part which rows are saved. One rule did change: the plan that admits a trace now settles how much of its lookback it gets. That
replaced the rules for a shortened hold and for rows whose blocks are dropped under them.

On the same faults and traffic, side by side on 20 virtual machines of one core (single runs; processors differ between them):

| | Pulling again | Saved rows |
|---|---|---|
| A usual takeover | 3.5 s | 1.3 s |
| Median wait | 10.9 s | 8.6 s |
| Longest wait beyond a hold | 70 s | 48 s |
| Longest wait otherwise, which overlapping faults set | 48 s | 48 s |
| After 400 s without assemblers, the oldest trace came out after | 466 s | 457 s |

The build that pulls again did not starve here, as it had in the earlier checks. It was the very build of the repeated check, and it also caught up after
the long outage. So the machines had a share in those results. How large a share is not known.

## Wrong guesses

- **Saving every row that is older than two and a half reaches.** In a burst of timeouts that is nearly all, just before they are released. The tables took
  3.4 GB and compression 8% of the assemblers' time. With over 16,000 rows in a shard, saving now waits for five and a half reaches.
- **One copy is enough.** With the log trimmed and `tables/` lost, the simulator output a trace without its error. So the log is trimmed behind an error only
  if it must be, and the parts then get a second copy, outside their digest.
- **Retention may delete any part that a checkpoint covers.** An independent review deleted the second copy that way, damaged the first, and stopped the
  output for good. It also found that a repaired part, or that of a racing assembler, could lack the copy. If both copies are lost all the same, the
  window waits for `etg accept-gap --window`.
- **The test of a full log cannot be met.** A log of 8 s cannot keep spans for an error that comes 15 s later, so I replaced the test. The review showed that my
  replacement hid a defect: a trace without an open end was released while the log still refused its spans. It now waits until 10 s after the
  last refusal, and at most for its hold and 26 s. The original test is back and passes, though it owes some of that to when the log happens to be trimmed.

## Takeovers that only add to the load

Three smaller changes came from the same logs.

- A bucket that is slow for all made every assembler call itself stuck, and they took over from each other. One now replaces another only if that has been
  stuck for twice as long as any of its own recent steps. Calls to collectors are hedged by a like comparison.
- A shard went back to its assembler a second after that had returned, which is a takeover too. A stand-in now keeps it for eight times as long as taking it has cost.
- With 100 ms to the bucket, one fault left no time to spare. A takeover now lists many plans in one call and loads the files' indexes at once, a new
  leader's first cuts come quickly, two refusals by the store make a leader stuck, and the leader names the collectors that are cut off.
