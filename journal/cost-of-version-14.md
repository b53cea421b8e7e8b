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

## With the fixes of links, policies and alerts

The same command ran 57fcce70 and 0b3165c8 in turn, with the seeds 519465791, 39694748 and 298488855, while `etg status` ran once a second. Every answer was right. The syncing of followed files and the later fixes of the assembler were not measured.

| Scenario | Commit | Longest wait, s | CPU for a span, ns | Largest process, MB |
|---|---|---|---|---|
| `real-sale` | 57fcce70 | 7.38, 7.31, 7.45 | 2,594, 1,951, 2,016 | 186 |
| | 0b3165c8 | 7.31, 7.33, 7.36 | 2,032, 2,121, 2,015 | 191 |
| `real-burst` | 57fcce70 | 8.23, 8.13, 8.07 | 5,601, 5,096, 4,903 | 383 |
| | 0b3165c8 | 8.89, 8.25, 8.00 | 4,710, 5,223, 4,796 | 386 |
| `sale` | 57fcce70 | 0.43, 0.43, 0.43 | 244, 251, 247 | 33 |
| | 0b3165c8 | 0.43, 0.43, 0.43 | 263, 261, 260 | 33 |

The seed of the slow burst took 8.89 s. Its cause is still unknown, so it is not shown to be fixed. Lines cost about 6% more CPU, for a cause that was not traced.

Two more scenarios ran once each, on 0b3165c8 alone:

- **`target-zone-lost --seconds 90 --readers store` failed, and may show a regression.** With the seed 791390875, waits reached 130 s, and 283,900 of 1,119,267 traces had not come when the lab stopped waiting. None of the others was partial, but 95% were marked. After the fault, the output ran at a third of the traffic's pace. That was not traced.
- `target-incident` ran for ten minutes at 500,000 spans/s, with the seed 77409054. All 1,862,319 traces were whole and unmarked, and waits stayed under 9.7 s. The lab objected to 11 takeovers as the traffic began, which were not traced.

## Fresh seeds

Of a little over 2,000 seeds of all kinds from 109190000, on 13e3e10f, 12 failed. That is about three times the share of the next run below. None was traced or frozen.

| Seed | Breaks |
|---|---|
| 145109190069 | `an_expired_hold_is_marked_truthfully` |
| 58109190042 | `an_expired_hold_is_marked_truthfully` |
| 3319109190121 | `each_plan_is_read_few_times` |
| 3019109190031 | `each_plan_is_read_few_times` |
| 3036109190032 | `only_a_fault_stops_the_log` |
| 389109190139 | `other_marks_are_truthful` |
| 2148109190079 | `parts_are_reproducible` |
| 2105109190059 | `progress_after_faults`, `every_error_trace` |
| 1309109190115 | `the_log_is_trimmed` |
| 2136109190065 | `the_log_is_trimmed` |
| 2169109190079 | `the_log_is_trimmed` |
| 226109190099 | `the_log_is_trimmed` |

Of 3,000 seeds of all kinds from 931000000, on b15f2f04, six failed. Five are in the second table below. The other, 68931000058, breaks `other_marks_are_truthful`, and was not traced. Nor were 356071300124 and 1276077310108, which break `output_resumes_after_faults`.

Of 1,070 seeds of all kinds from 842000000, on 94d941d5, four failed. None was tried on 57fcce70.

| Seed | Breaks | Cause |
|---|---|---|
| 2299842000119 | `whole_if_nothing_was_dropped` | [SD2](bugs/sd2-senders-avoid-a-healthy-receiver.md) |
| 2188842000085 | `parts_are_reproducible` | [SD1](bugs/sd1-new-table-skips-expired-blocks.md) |
| 3105842000049 | `progress_after_faults` | [Bug 156](bugs/156-large-records-and-tiny-limits.md). It passes if the collector's cache of indexes has 20 MB in place of 2 kB |
| 3316842000118 | `output_resumes_after_faults` | [Bug 154](bugs/154-no-sender-is-left.md). The only receiver's replies are lost until 223 s, and its senders have dropped their last request at 55 s |

These have failed since:

| Seed | Breaks | Cause |
|---|---|---|
| 8007720067 | `parts_are_reproducible` | [SD3](bugs/sd3-later-loss-spoils-a-repair.md), which is fixed |
| 8007720005 | `other_marks_are_truthful` | The mark was right. The checker overlooked an undecodable span from before the lookback |
| 1108072000048 | `progress_after_faults`, `every_error_trace` | Bug 156. Pulls were still being answered when the run was ended, so its traces were late and not lost |
| 3166072000069 | `the_log_is_trimmed` | Bug 154 |
| 2169071300070, 169000000100 | `only_a_fault_stops_the_log` | [Bug 105](bugs/105-calm-traffic-stops-a-small-log.md) |
| 3326072000122, 3329931000122, 3199931000091, 285072000112 | `each_plan_is_read_few_times`, `wait_is_bounded` | [SD4](bugs/sd4-partial-cuts-between-nodes.md) |
| 148091200000, 2239931000107 | The checkers of marks | [Bug 62](bugs/62-needless-marks.md): a clock is two days behind, or 8 s beside damaged tables |
| 376931000133, 2379931000143 | `output_resumes_after_faults` | [Bug 459](bugs/459-sender-stays-with-a-failed-receiver.md). A stuck sender gives up after 10 s, and is awaited for the declared five minutes |
| 396000700055 | `wait_is_bounded` | A sender stays with a flapping receiver. It is frozen as a known failure |
