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

## Wrong guesses

- The shared heap was the first suspect. A heap for each thread gained nothing.
- The file for indexes costs nothing that two runs can show.

## What is left

Inflating takes 23% of a collector's time in an incident, compressing replies 11%, copies 6%, and looking spans up among the expected traces 4%. Nothing else is above 3%, and the kernel has about a fifth.
So no local change gains much more. The rest needs fewer calls, and no second inflation.
