# What the fixes of version 14 cost

57fcce70 and 5587299e ran in turn on a quiet machine of 32 cores, three times each, with the seeds 529319665, 844864511 and 186695385. The later fixes of files, patterns and redaction were not measured. Every answer was right.

```sh
etg-lab bench real-sale real-burst sale --rate 2000000 --seconds 35 --seed SEED
```

| Scenario | Commit | Median wait, s | Longest wait, s | CPU for a span, ns | Largest process, MB |
|---|---|---|---|---|---|
| `real-sale` | 57fcce70 | 7.1 | 7.57, 7.35, 7.32 | 2,472, 1,993, 2,003 | 188 |
| | 5587299e | 7.1 | **11.12, 11.11, 11.12** | 1,864, 1,936, 1,960 | 185 |
| `real-burst` | 57fcce70 | 7.4 | 8.25, 8.06, 8.04 | 5,101, 5,127, 4,632 | 384 |
| | 5587299e | 7.4 | **13.66, 12.53, 12.86** | 5,710, 4,624, 4,905 | 384 |
| `sale` | 57fcce70 | 0.29 | 0.43, 0.43, 0.43 | 243, 259, 240 | 34 |
| | 5587299e | 0.29 | 0.44, 0.43, 0.43 | 263, 253, 254 | 34 |

Those waits broke the promise of 10 s. A receiver took the SDKs' last batches for a queue, which [is fixed](bugs/ni3-a-senders-own-lag-delays-all-traces.md).

## With the later fixes

The same command then ran 57fcce70 and dc2879bd in turn, with the seeds 519465791, 534017508 and 281079743. Every answer was right. The fixes of exporters, searches and the assembler's backlog came later, and were not measured.

| Scenario | Commit | Longest wait, s | CPU for a span, ns | Largest process, MB |
|---|---|---|---|---|
| `real-sale` | 57fcce70 | 7.66, 7.32, 7.33 | 2,622, 1,985, 1,927 | 186 |
| | dc2879bd | 7.33, 7.34, 7.38 | 1,953, 2,127, 1,950 | 186 |
| `real-burst` | 57fcce70 | 8.24, 8.15, 8.09 | 5,442, 4,938, 4,664 | 384 |
| | dc2879bd | **15.69**, 8.11, 7.95 | 5,134, 4,988, 4,766 | 384 |
| `sale` | 57fcce70 | 0.43, 0.43, 0.43 | 231, 249, 240 | 33 |
| | dc2879bd | 0.43, 0.43, 0.43 | 262, 245, 251 | 34 |

**One burst broke that promise for 29% of its traces, which is an open bug.** It was neither traced nor run again. The machine was shared, but 57fcce70 passed a round in which it was busier.

## Fresh seeds

Of 1,070 seeds of all kinds from 842000000, on 94d941d5, four failed. None was tried on 57fcce70.

| Seed | Breaks | Cause |
|---|---|---|
| 2299842000119 | `whole_if_nothing_was_dropped` | [SD2](bugs/sd2-senders-avoid-a-healthy-receiver.md) |
| 2188842000085 | `parts_are_reproducible` | [SD1](bugs/sd1-new-table-skips-expired-blocks.md) |
| 3105842000049 | `progress_after_faults` | [Bug 156](bugs/156-large-records-and-tiny-limits.md). It passes if the collector's cache of indexes has 20 MB in place of 2 kB |
| 3316842000118 | `output_resumes_after_faults` | [Bug 154](bugs/154-no-sender-is-left.md). The only receiver's replies are lost until 223 s, and its senders have dropped their last request at 55 s |

These have failed since, and are neither traced nor frozen:

| Seed | Breaks | Also before the change under test |
|---|---|---|
| 1108072000048 | `progress_after_faults`, `every_error_trace` | Yes |
| 3166072000069 | `the_log_is_trimmed` | Yes |
| 285072000112, 396000700055 | `wait_is_bounded` | Yes |
| 3326072000122 | `each_plan_is_read_few_times` | Yes |
| 2169071300070 | `only_a_fault_stops_the_log` | Yes |
| 8007720005 | `other_marks_are_truthful` | Not tried |
| 8007720067 | `parts_are_reproducible` | Not tried |
