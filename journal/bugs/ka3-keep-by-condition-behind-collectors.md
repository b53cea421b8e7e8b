# KA3. `etg keep --where` seemed to miss traces behind Collectors

**Status:** no fault of `etg` was found. The check was wrong, and now asks by a condition there again.

**Found by** the check V29. In three runs of five, four traces that a condition should have kept never came, and four came unasked.

**Cause.** The check took a Collector's acknowledgement for the time at which a span had entered. In a fault, the span waits in that Collector's queue for long. One that is still there is rightly not found, and one that was acknowledged before `--since` but has entered within it is rightly kept.

**Fix.** The check reads the times of entry from the log's segments (`lab/checks/tests/features/entries.py`).

```sh
keep.py senders=collectors declared=--failover=10s load=30000 flaky=0.02 exporter=failing faults=kill,pause,cut,no-bucket,node conditions=0.04
```

| Run | Commands, of all kinds | Traces in a queue at an end of a condition's time | Missed or unasked |
|---|---|---|---|
| 1 | 76 | 404 | 0 |
| 3 | 74 | 150 | 0 |

The first check could have misjudged each trace in the third column. The first runs' logs are gone, and [CL10](cl10-keep-since.md) has since been fixed, so this does not prove what happened in them.

**A lead.** Run 2 (`seed=579284846`) output no trace at all within 630 s, and its logs were not kept. The machine had a load of 120. In run 3, takeovers took 10 to 16 s and traces waited up to 264 s, so the mock bucket was probably too slow.
