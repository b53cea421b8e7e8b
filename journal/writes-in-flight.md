# Writes in flight, and what the log costs

## The problem

A slot had one write at a time, and then a check of its claim. Eighteen receivers could not carry 12M spans/s: in a model of the lab's Collectors and its long-tailed bucket, the oldest unacknowledged request was 42 s old after five minutes.
A bucket that took 1 s for a minute made receivers refuse 2,421 requests, and traces waited 146 s. And the log took $1,400 of the $2,484 that requests cost in a month at 2M spans/s.

## Several writes in flight

These figures are from that model, which leaves out CPU time. They are for 90 s at 12M spans/s on 18 receivers. The price is that of segments and checks, in dollars a month.

| Design | Median, p99 of acknowledgements, s | Longest lag, s | Price |
|---|---|---|---|
| As it was | 0.41, 0.83 | 12, and growing | 2,008 |
| Two serial slots for a receiver, early for three requests of a sender; for four | 0.24, 0.46; 0.29, 0.52 | 0.7; 0.8 | 2,352; 1,735 |
| Four slots, for three requests | 0.23, 0.44 | 0.6 | 2,420 |
| Overlapping writes to one slot, for three requests; for four | 0.24, 0.45; 0.30, 0.53 | 0.6; 0.7 | 2,419; 1,738 |
| The next write beside the last check, and nothing else | 0.38, 0.74 | 4.0 | 1,695 |
| That, with uploads from 8 MiB; from 12 MiB | 0.28, 0.59; 0.34, 0.67 | 1.0; 1.0 | 3,422; 2,132 |
| That, with every hurried write beside a check | 0.30, 0.69 | 1.4 | 1,995 |
| **That, with a write or an upload for six requests of a sender** (over 300 s) | 0.37, 0.71 | 1.3 | 1,817 |

Slots and overlapping writes are 0.1 s quicker at the same price. The last was chosen because it changes no format and no invariant, and so needs no step in an upgrade. `log/src/check.rs` has its rules. Neither of the others was built.

- **Several slots** need several claims and ends in each report, and so in each plan. One connection's requests and notices would be spread over several streams.
- **Overlapping writes** leave segments beyond a hole when a receiver dies. Those were never acknowledged, and their senders have sent them elsewhere. A successor that fills the hole an hour later makes them readable, long after their traces were output.
  So such a slot must be retired. A fenced writer can also reach several numbers beyond its successor's first, so the successor must check that many segments against the floors.

At 2M spans/s the model's price is $779 with nine receivers, as before, $625 with six and $335 with three. With three, the longest lag is 1.4 s in place of 0.7 s. **So the number of receivers sets the bill, and not the way of writing.** [A real cluster](receivers-answer-pulls.md#wrong-guesses) saved far less.

## A bucket that takes a second

Each row adds to the one before. They are single runs of three nodes of each role, real Collectors and 5,000 spans/s, on an overloaded machine. For a minute, requests took 1 s at the median, and over 1.75 s one time in eight.

| Change | Receivers refused | Longest wait, s |
|---|---|---|
| The write beside the check. A resting receiver counts its 2 s from the request, and reports as soon as a write is slow | Every few seconds | 118 |
| Four reads at each tick test the way, and writes then get 3.75 s | Never | 77 |
| Small segments and checks are sent three times at once | Never | 54, and no trace is marked |

- **The first guess was that a second is a second.** With even answers, the first row refuses nothing. With uneven ones, six reports in a row go unanswered at one tick in 40.
- **More patience alone** was built first. It breaks the promise that a receiver which is cut off refuses within 2 s, so the reads took its place.
- In the second row over 100 requests outlasted a Collector's 5 s, as two writes and a check take 3.7 s on average.
- **The aim of 25 s is missed.** In the last row only the Collector with our shipped timeout of 3 s timed out, 54 times. The leader found the log slow to read, and took an assembler for silent six times. The rest of the wait was not traced.
- If the very first slow write of a light load takes over 1.1 s and the reads are as slow, requests are still refused. Nothing tells that from an outage within 2 s.

## The bill

| Change | Gain |
|---|---|
| No report for a new end while answers arrive | From 1.9 to 0.3 reports a second for each busy receiver, or $21 a month |
| Pages of 4 MiB for a slot's newest 100 segments | One read in place of three for the bodies of a usual segment. That is a test's count, and was not measured in a cluster |

**Questions do not carry the end that the plans show.** A plan lists a segment about 0.7 s after its write, and the next question comes 0.4 s later, so a receiver would have to report anyway to keep half a second. With any longer bound, plans protect the end whether or not the receiver hears of them.

**A shared ping before each comparison of collectors lost** ([patch](shared-ping-first.patch), for b5448a6e). It would save up to six reads a second for each assembler. But it delays the finding of a collector that is cut off by 67 ms,
and `collectors_that_are_cut_off_from_the_source_are_replaced_as_fast_as_dead_ones` failed.

**Receivers' polling stays.** It costs each $1.60 a month when idle and $2.50 under a light load, and most of it buys a promise about restored stores and changed settings. An idle receiver's reports cost $3.70, as only a write shows that it can write.
The two reads of a check cost a sixth of their segment. One would need a claim that is overwritten, which a late copy of its creation can undo once it has been pruned.
