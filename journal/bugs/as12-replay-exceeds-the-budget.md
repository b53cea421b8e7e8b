# AS12. A replay of output traces exceeds a small assembler's budget

**Status:** fixed

**Found by** an independent check of the assembly.

**How it showed.** 150 traces of 20,000 spans were written again, and an assembler of 64MiB took 90 MiB.

**Cause.** The copies of a whole batch of rows were gathered in one set, and a batch was bounded only by its number of rows.

**Fix.** Copies are looked up for only as many rows at a time as their entries fit the memory for a set.

**Cost.** One more visit to each row that is decided on, and more lookups in a replay. It was not timed.

**Tests.** The case AS12 in `lab/checks`, in which the assembler now takes 55 MiB.
