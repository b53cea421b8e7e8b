# ZL1. On many machines a backlog feeds itself, and nodes exceed their budgets

**Status:** open

**Found by** [benchmarks on many machines](../beyond-one-machine.md).

**How it showed.** After a lost zone at 3M spans/s, 45,409 of 1.4 million traces had come out when the run ended, 145 s later. Five collectors of 512 MB took up to 544 MB. In an incident at 12M without a fault, a quarter of the traces came out, and an assembler took 535 MB. Whether version 15 exceeds its budget there is not known.

**Cause.** Not traced. After the loss, collectors read the log 8.2 times, of which 6.2 were for searches and turns of old blocks. On one machine those take 0.4. Further collectors were excluded for starvation while a third was lost, and their stand-ins have neither their indexes nor their records, which may be the difference.

**Fix.** None yet. First try it without exclusions while a role has lost a quarter, and with [pages in the file](../spilled-records.md).

**Cost.** None.

**Tests.** None that runs on one machine.
