# When the version rises

**The problem.** Once a store's version has risen, no older process can start again. Up to version 15 it rose as soon as no older receiver or web UI was seen to report. [That was too soon](bugs/kc8-version-rises-too-soon.md) for one that was down for seconds, paused, or never reported.

**The rule.** A new assembler raises it, or `etg upgrade`, and nothing else.

| What holds it up | Until | Why |
|---|---|---|
| An older receiver, exporter or web UI | It has stopped in order, is replaced, or is unheard for ten minutes | A supervisor restarts it within that time. An older exporter must not meet newer objects |
| The same, if it has died under an `etg up` that runs alone | It has missed three reports | Nothing would restart it |
| Older collectors and assemblers | One of the two roles is gone | They go on with the output, and the upgrade can still be called off |
| A store of version 14 or earlier | `etg upgrade`, or an `etg up` that runs alone | Its web UI may be unknown, does not exit, and answers 404 |

**Options that were not taken.**

- *Wait for every older collector and assembler.* The chart replaces three assemblers long before 64 collectors, each of which drains for up to 25 s. The output would have stood still for the difference.
- *Wait ten minutes for a collector or an assembler that does not answer.* The last cluster's addresses are those of pods that are gone, so every `helm upgrade` would have waited.
- *Ask only the recorded addresses.* A copy of a store has those of its original, so a trial upgrade would have waited for ever. The older assembler must also hold this store's lock, or write its heartbeat.
- *Measure the ten minutes only by watching.* A cluster that was killed yesterday would have waited too. So the store's date counts, but only for a report that was also seen to stand still. A wrong clock can then shorten the wait to what it was before, and no further.

A new receiver still raises a store of version 10 or 11 to 12, as those releases take its segments for damage.
