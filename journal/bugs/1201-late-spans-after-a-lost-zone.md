# 1201. After the loss of a zone in an incident, a trace had late spans

**Status:** open
**Known issue:** After the loss of a zone at 2M spans/s with 15% failing, traces waited up to 53 s.

**How it showed.** In one run of `etg-lab bench target-zone-lost --seconds 90 --readers store --seed 11`, one of 1,117,437 traces had 6 late spans. No span was lost. 92% of the traces were marked, and the run did not say whether this one was.

**Cause.** The slowest request was acknowledged after 21 s, with `--failover 10s`. A Collector whose queue outlasts the failover gives late spans with the same 21 s ([D2](in3-queue-outlasts-its-fault.md)). That this trace was such a one is a guess. For the waits, see [a long incident](../long-incident.md#the-roofline).

**Fix.** That of D2, for the late spans. The benchmark has not been run with it. The waits [no longer grow without end](../collapse.md), and still miss their aim.

**Cost.** None yet.

**Tests.** Only that benchmark.
