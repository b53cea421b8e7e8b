# What is open

In the order of harm, beyond the [known issues](../docs/known-issues.md), whose [details](bugs/open.md) name each open bug's test. The [list of bugs](bugs/README.md) has the causes.

1. **Wrong answers.** After the loss of a zone at 2M spans/s, one trace in 1.1 million had spans in a late record (1201). Its probable cause is [fixed](bugs/in3-queue-outlasts-its-fault.md), but that benchmark was not run again. Beside damaged tables, a mark can be left out (1105).
   The outside check's `partitions-gained` once had one wrong trace of 22, which was not explained ([the whole run](check-of-everything.md)).
   Three forms of input are read differently without a word: spaces after a line's last tag, lines that end in a lone carriage return, and policies in another Unicode normal form.
2. **Stops.** A disk that cannot hold the senders' queues stops until an operator acts or those senders give up (902, 105).
3. **The target is not met.** [The runs on many machines](beyond-one-machine.md) have what stands in the way. [A slow receiver](slow-receiver.md) delays all traces without bound, slow collectors are taken back too soon,
   and a slow assembler's shards move back and forth. Every aim for CPU and cost is missed. Bugs 35, 36, 70, 76 and 181 remain. Ten minutes of the incident, the ramp and an hour's soak were not measured on today's code.
4. **Long waits after faults.** Bugs 1241, 1244, 1104, 1086 and 1181. The model of the senders has about 2,500 lines, against 1,802 before it.
5. **Policies and readers.** `always_sample` delays error traces unless `--shed` is given (982). An export to one Kafka broker reaches 290,000 of the 385,000 spans/s that a burst needs.
   While the page's index of sampled traces lags, a trace that has failed since can be listed twice. The hour without a fault raised two alerts of slowness, on an overloaded machine.
6. **Checks.** In `shares-backend-away`, retention stays pinned for 40 s, which is not traced. No commit has had 20,000 seeds. [Twenty planted bugs survive](fresh-seeds.md#planted-bugs-that-survive). `lab/checks/run` has never exited with 0. Seed 148091200000 gives a needless `delivered_late`, and is not frozen.
   The readers of `etg migrate`, the page's index files and saved tables have met [only blind changes](bugs/open-points-of-security.md), and no fuzzer.
7. **Structure.** A node divides its memory into fixed shares, and has no single pool. The times for "how far back" are still separate fields. A mark is still called `Doubt` in the code.
8. **Shipping.** A user's build takes 35 CPU-minutes, against an aim of 24. `docs/sizing.md` has an earlier engine's figures for files and faults.
