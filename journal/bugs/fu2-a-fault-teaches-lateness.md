# FU2. A fault teaches that follow-ups come late

**Status:** fixed

This was a regression against 436a3c48, which learned no follow-ups.

**How it showed.** In the check NC6, a receiver is cut off for 10 s. Of the whole traces that began over a minute later, 7 of 133 and 28 of 256 waited 62 s and were marked.

**Cause.** A span counted as late if it entered over a reach after its parent, for whatever reason. One such span makes a follow-up awaited, and if nine traces in ten have it, the tenth is marked. A fault delays thousands.

## Options

| Option | Judgement |
|---|---|
| Learn nothing while a fault is recorded | A stranded sender is recorded for up to an hour, in which no trace waits for it. A follow-up that turned late in that hour would leave every trace partial |
| Learn it for a minute only | On paper, every fault would make a tenth of the next minute's traces wait for the hold |
| **Count a delay only if it exceeds what the faults make that trace wait for** | Chosen. It counts just when the trace would have been partial without the verdict, so a late record always does |

The waits are those for outages, for a full log, for senders that are stuck at a receiver, and for the trace's own routes. The sample therefore notes routes too (`assembler/src/table/lateness.rs`).

**The same mistake elsewhere.** A span was taken to have entered at the cut that found it. A takeover leaves up to 2 s of the logical clock between two cuts, and is no outage. So a span that an SDK had kept for its usual 5 s seemed late. It now counts from the cut before.

## A follow-up that first comes late during a fault

That delay is covered by the fault's wait, and would be learned only afterwards.

- Work that outlasts its request shows that by its own times, which no fault changes. So a span that has entered over a reach after its parent also counts if it has ended that much later. A clock that is ahead by over a reach feigns this, and a fault then teaches as before.
- An exporter that falls behind gives the same spans at the same times as the fault alone. Its traces are whole while they wait for the fault, and the first late span after that teaches what it would have taught at once. So the fault moves the few partial traces, and adds none.

## Results

NC6 has 0 of 133 traces marked. In the simulation, 18 of 200 whole traces were held and marked after a lost receiver, as many after one sender's cut, and now none.

**Tests.** `cargo test -p etg-sim --test scripted lateness::`, and `lab/checks/scripts/run ETG NC6`.
