# NP8. `--keep-slower-than` makes error traces fall behind

**Status:** mostly fixed. At that rate the longest waits are still over 10 s. No release had it.

**Found by** an independent check of the fix for [PO4](po4-slow-trace-of-short-spans.md).

**How it showed.** At 150,000 traces a second on nodes of 64MiB, error traces waited up to 60 s without any fault, and 87 s after a kill. Before that fix they had waited 7.5 s and 9.3 s.

**Cause.** The traces of a reach did not fit the memory, so they were compared in some twenty passes. Each pass read the times of the whole lookback, and had the collectors go through all new blocks. After a takeover, the collectors had to read the whole lookback again.

**Fix.** Times are stored in sorted runs, so all passes together read them once, and the collectors are asked once. The times are also saved with the table's checkpoints, from which a takeover reads them.
That alone left waits of up to 16.6 s. So the comparison with the `decision_wait` in every window is gone too, as it found only what that with the lookback finds in time.

| Option for the takeover | Judgement |
|---|---|
| Look the new traces up in the postings | On paper. Times have shorter keys, whose collisions make rows too, so the parts would differ |
| Let the leader put the comparison off until the table is warm | On paper. Windows that are planned already would still wait |
| **Save the times** | Chosen |

| That run, in a debug build with optimisation on a busy machine | Median wait | Longest wait | Longest after the kill | Assembler's CPU |
|---|---|---|---|---|
| Before | 15.8 s | 60.5 s | over 87 s | 229 s, while falling behind |
| Sorted runs, and saved times | 8.8 s | 16.6 s | 14.3 s | 261 s |
| Also one comparison in a reach, and no merging of large files of times | 7.3 s | 12.2 s | 14.1 s | 175 s |
| The same again | 7.3 s | 11.5 s | 16.2 s | 174 s |
| Also a filter of three bits for each key, in place of one | 7.2 s | 10.7 s | 12.4 s | 174 s |

**Cost**, with a policy on durations. The store has 13 bytes for each trace in each request of the lookback, which at that rate is 600 MB.

**Tests.** `times::tests::the_earlier_times_are_read_about_once_however_small_the_memory_is`, and the script `sampled::a_takeover_finds_the_times_of_the_lookback_in_the_store`.

**What remains.** Each reach still scans the times of the lookback once, so the work grows with the lookback. Its window waits for that scan. Without the policy, the last run had 7.4 s, 8.1 s and 63 s of CPU. The case `policies/slow_load.py` in `lab/checks` allows 15 s, and so may still fail on a busy machine. New shards cannot use the old ones' times, and fetch them from the collectors while traces wait.

At first new shards also inherited the files of times, and read them only to discard them. The log is kept until that is done, so the frozen `log_is_trimmed_late_after_churn` failed by 4 s. They are no longer inherited.
