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

**The longest wait breaks the promise of 10 s, which is an open bug.** It hits 3% of the sale's traces, and 8 to 14% of the burst's.

It is not traced. A guess from the code: when the traffic ends, the SDKs' last batches bring spans that are up to 5 s old. Since [IN2's fix](bugs/in2-collector-falls-behind.md), a receiver takes that growing lag of a busy sender for a queue, as in NI3.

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
