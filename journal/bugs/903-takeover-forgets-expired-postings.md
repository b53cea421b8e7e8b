# 903. After a takeover, a whole trace is marked `lookback_shortened`

**Status:** fixed

**How it showed.** In the fresh seed 138071000003, with a lookback of 1 s and short retention. The part also came out differently when it was made again. At an earlier commit that seed had stalled, which it no longer did at 1089c6f6. That stall was not traced.

**Cause.** The lookback had passed the newest checkpoint. The rebuilt table lacked the postings in between, and so disregarded the [expired postings](620-copy-hides-the-lookback.md) in that checkpoint too. It tried to list their blocks again, but retention had deleted those plans.

**Fix.** A table that is rebuilt from the newest checkpoint lists the few windows in between at once.

**Tests.** The frozen `lookback_passes_the_newest_checkpoint`.
