# 88. A leaked ID at the full rate delays other traces

**Status:** open
**Known issue:** If one failing trace ID is on 200,000 spans a second, other traces wait up to 20 s when that trace is output. Nothing is lost. Mend the service that leaks the ID.

**How it showed.** `etg-lab bench real-leaked-id --seconds 15` waited 18.7 s and 20.1 s in two runs. At bfd119b it waited 8.0 s. The fixes of bugs 4 and 14 caused it, and are kept because those lost spans.

**Cause.** The trace is now held until it has 500,000 spans, and is then released with the reach of spans that lies ahead: 1.8 million in one window. Its assembler's main thread is busy with that for about
10 s, mostly copying spans and hashing their resources, and readers wait for the part. It is the same limit as the rest of [bug 35](35-many-large-traces.md).

**Fix.** Only profiled. A trace that is cut at the cap gets late records anyway, so its release need not pull what lies ahead.

**Cost.** None yet.

**Tests.** That benchmark fails. The known failure `pace::many_long_jobs_…` of bug 35 shows the same cause in CI.
