# What the fixes of version 15 cost

**This is mostly unknown.** Only `real-sale` was compared, and it shows no longer wait and no marks. The burst, the sale on a bucket, the incident and the loss of a zone have no figures for 5266419f.
[Earlier runs](collapse.md#what-it-costs) found that collectors take a third more CPU in an incident.

## Method

436a3c48 and 5266419f ran in turn on a quiet machine of 32 cores, three times each, with the seeds 715110301 to 715110303. Each was a release build, and ran under its own lab.

```sh
etg-lab bench real-sale --rate 2000000 --seconds 20 --seed SEED
etg-lab bench real-burst --rate 2000000 --seconds 20 --seed SEED
etg-lab bench target-sale --rate 2000000 --seconds 25 --seed SEED
```

## Results

Every finished run had the right answer and no marked trace. Waits are at the store, and in `target-sale` at the backend. CPU time is for the whole run. A dash is a run that the lab refused.

| Scenario | Commit | Median wait, s | Longest wait, s | Receivers, ns a span | Collectors | Assemblers | Largest process, MB |
|---|---|---|---|---|---|---|---|
| `real-sale` | 436a3c48 | 7.0 | 7.36, 7.31, 7.31 | 1,280, 1,108, 1,053 | 660, 584, 570 | 396, 366, 359 | 137 |
| | 5266419f | 7.0 | 7.34, -, 7.31 | 1,049, -, 1,123 | 672, -, 679 | 370, -, 380 | 140 |
| `real-burst` | 436a3c48 | 7.3 to 7.5 | 8.29, 8.01, 8.09 | 1,265, 1,137, 1,179 | 1,493, 1,306, 1,388 | 2,833, 2,391, 2,486 | 334 |
| | 5266419f | - | - | - | - | - | - |
| `target-sale` | 436a3c48 | 7.6 to 7.7 | **12.73**, 9.03, 8.65 | 1,008, 1,027, 1,092 | 714, 684, 734 | 427, 403, 437 | 280 |
| | 5266419f | - | - | - | - | - | - |

In the sale, collectors took 2% and 19% more CPU with the same seed. The cluster's sum, 2,092 and 2,184 ns, lies within the earlier build's 1,984 to 2,337.

## What went wrong

The lab of 5266419f refused seven of its nine runs before a span was sent, as their traffic was ready over 3 s late. That says nothing about `etg`.
The default head start assumes that a core generates 120,000 spans a second (`SPANS_PER_CORE_SECOND`), which this machine did not reach. The `real-*` runs were 2.3 to 4.5 s late, and `target-sale` was 11 to 14 s late.

The lab of 436a3c48 was as late, but went on with old timestamps. So its figures for `target-sale` would not be accepted today.

The default now assumes 50,000, which by those figures is enough, but was not run. The runs should have had a longer `--head-start`. They were not repeated. The lab does not check for late traffic if that flag is given.
