# What the sale and the incident cost on a bucket

**At 2M spans/s, waits are shorter than in version 14, and the incident takes more of the cluster's CPU.** One incident of three missed the 10 s, and every sale missed its price.

## Method

436a3c48 (version 14, "old") and 2fcd2910 ("new") ran in turn, three times each, on a virtual machine of 32 AMD EPYC cores that ran nothing else. Both were release builds with 16 codegen units, under the lab of 2fcd2910.
There were 9 receivers, 12 collectors, 9 assemblers, an exporter and the page. Runs 1 to 3 had the seeds 583101 to 583103.

```sh
etg-lab bench target-sale --etg ETG --seconds 30 --head-start 35s --patience 45s --seed SEED   # and then target-incident
```

**The host was busy in half of the runs.** Over both scenarios, the cores waited for it for **340**, 6 and **161** s in the old runs, and for 58, 6 and **208** s in the new ones, beside 1,725 to 2,060 s of CPU time.
So run 2 is the fair comparison. Threads also waited for a core for 13 to 15% of the time in the sale, and 20 to 23% in the incident.

## Results

Every answer was right, and no trace was marked. Each cell has runs 1, 2 and 3. CPU time is for the whole run. The cluster is the receivers, collectors and assemblers, and a floor is one inflation and one walk of every request.

| | Sale, old | Sale, new | Incident, old | Incident, new |
|---|---|---|---|---|
| **Longest wait at the backend**, s | 14.0, 12.2, 14.0 | 8.6, 8.9, 9.3 | 23.6, 11.0, 16.9 | 9.6, 9.6, **12.2** |
| Its p99 | 13.4, 11.7, 13.5 | 8.3, 8.5, 8.3 | 21.8, 9.8, 15.3 | 9.0, 8.9, 11.5 |
| Its median | 9.8, 7.7, 8.2 | 7.6, 7.6, 7.6 | 15.7, 8.2, 10.2 | 8.2, 8.1, 8.7 |
| Longest at the store | 13.9, 12.1, 13.7 | 8.6, 8.9, 9.2 | 23.0, 11.0, 16.7 | 9.6, 9.4, 12.4 |
| Longest on the page | 14.1, 12.2, 13.5 | 8.6, 8.6, 8.3 | 22.7, 10.7, 16.4 | 9.7, 9.2, 13.1 |
| **The cluster's CPU**, ns a span | 2,731, 2,022, 2,233 | 2,140, 2,298, 2,528 | 6,312, 5,228, 5,571 | 5,946, 6,066, 6,888 |
| The same in floors | 4.8, 4.2, 4.2 | 4.4, 4.4, 4.6 | 9.8, 9.0, 9.5 | 10.0, 10.7, 11.1 |
| Receivers, ns | 1,271, 982, 1,087 | 994, 1,045, 1,145 | 1,454, 1,247, 1,303 | 1,313, 1,248, 1,368 |
| Collectors | 951, 659, 723 | 737, 795, 874 | 1,622, 1,394, 1,508 | 1,633, 1,692, 1,939 |
| Assemblers | 509, 381, 423 | 409, 457, 509 | 3,235, 2,587, 2,760 | 3,000, 3,127, 3,581 |
| The exporter | 50, 37, 42 | 31, 36, 42 | 939, 717, 811 | 447, 474, 547 |
| The page | 217, 132, 158 | 98, 113, 132 | 3,729, 2,787, 3,367 | 1,825, 1,956, 2,327 |
| Largest process, MB | 289, 293, 297 | 336, 352, 358 | 388, 394, 390 | 388, 392, 400 |
| Dollars a month for 1M spans/s | 1,429, 1,368, 1,422 | 1,186, 1,185, 1,232 | 2,905, 3,507, 3,318 | 3,179, 3,261, 3,285 |
| Takeovers | 8, 8, 8 | 11, 11, 8 | 11, 11, 11 | 8, 8, 8 |
| Requests that timed out or lost their connection | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 1 |

In the incident of run 2, collectors and assemblers each took a fifth more CPU than before, and the exporter and the page about a third less. The sum of all five fell by 3%.

## What the new build misses

- Every sale costs over $1,000 for a million spans/s. Requests to the bucket are four fifths of that.
- Two sales had more takeovers than assemblers. Their cause was not looked for.
- Run 3, on a busy host, missed the 9 s at the store in the sale. In the incident it missed the 10 s at every reader, and one request failed.

The incident lasts only 20 s here, so these runs say nothing about [a long one](long-incident.md).
