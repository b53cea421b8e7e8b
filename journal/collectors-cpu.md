# Why collectors took a quarter more CPU with threads

**Problem.** [Ending the collapse](collapse.md) gave each collector up to six threads. Three alternating runs on 32 quiet cores, at 2M spans/s for 40 s, then showed this. CPU is in floors.

| | 436a3c48 | f24d91ed |
|---|---|---|
| `target-sale`: receivers; collectors; assemblers | 1.81 to 1.91; 1.21 to 1.36; 0.68 to 0.75 | 1.89 to 1.93; 1.54 to 1.76; 0.73 to 0.79 |
| `target-incident`: the same | 1.86 to 1.92; 2.19 to 2.28; 3.69 to 3.81 | 1.93 to 2.01; 2.71 to 3.00; 3.92 to 4.52 |
| The longest wait at the backend in the sale, s | 11.6, 11.2, 10.7 | 11.9, 10.4, 11.8 |
| The same in the incident | 16.9, 10.8, 17.0 | 14.5, 14.7, 16.2 |

## Options

A build with switches ran `target-incident` for 28 s, once with each of two seeds. The figures are the collectors' floors.

| Build | Seed 77 | Seed 78 |
|---|---|---|
| Six threads, and two spare buffers for all of them, as before | 3.03 | 2.95 |
| With spare buffers for every thread | 2.71 | 2.93 |
| The same, with a heap for each thread | 2.87 | 2.93 |
| The same, without the file for indexes | 2.80 | 2.87 |
| Spare buffers, heaps, and two threads | 2.18 | 2.65 |
| Spare buffers, and one thread | 2.30 | 2.73 |

Every row also keeps its compressor from one reply to the next, and trims records outside the cache's lock. Neither was measured by itself. In a profile, making compressors had taken 0.7%.
The longest waits followed the seed, and not the build.

**Chosen:** the spare buffers, and one thread for each 256 MiB of the budget, which is two by default. The buffers' gain is within the noise of these runs, but their cost left the profile: clearing memory took 2%, and is no longer listed.
A collector of 512 MB caches about 250,000 spans a second, which takes a third of a core in an incident. So two threads can still work a backlog off at several times the traffic's pace. The loss of a zone was not run again with two.

## On the merged code

A later comparison had two threads, and also tenants, the new rules for what to await, and larger pages of the log. It ran for 36 s at 2M spans/s, in pairs with one seed each. A third pair was lost to a busy host, which also slowed the first run of the new code.
The new code was built with 16 units of code generation, and 436a3c48 with one.

| | 436a3c48 | The new code |
|---|---|---|
| Sale: collectors; assemblers | 1.43, 1.28; 0.75, 0.74 | 1.43, 1.51; 0.75, 0.79 |
| Incident: collectors; assemblers | 2.18, 2.18; 3.69, 3.53 | 2.42, 2.85; 4.77, 4.81 |
| Sale: longest wait at the backend; on the page, s | 12.8, 12.2; 12.9, 12.1 | 13.1, 10.9; 10.0, 9.2 |
| Incident: the same | 17.4, 16.0; 17.2, 15.5 | 16.6, 16.1; 22.0, 12.9 |
| Sale: dollars a month for a million spans/s | 1,346, 1,360 | 1,234, 1,245 |

**So collectors are still dearer than in 436a3c48, and assemblers take a third more in an incident.** Neither is traced. Leaving IDs out of names took 2% of an assembler's time, and the tenants 10% of a small run.

## Wrong guesses

- The shared heap was the first suspect. A heap for each thread gained nothing.
- The file for indexes costs nothing that two runs can show.

## What is left

Inflating takes 23% of a collector's time in an incident, compressing replies 11%, copies 6%, and looking spans up among the expected traces 4%. Nothing else is above 3%, and the kernel has about a fifth.
So no local change gains much more. The rest needs fewer calls, and no second inflation.
