# NS12. A queue is not awaited if its hosts' clocks differ widely

**Status:** open

**Found by** an independent check of the fix of NI3.

**How it showed.** With clocks 20 to 60 s apart, up to 256 of 740 traces were partial and unmarked, also before that fix.

**Cause.** A queue shows only in the median lag of 15 requests, which such clocks move by more than a short queue does.

**Not tried.** Each request could be measured against the usual lag of its own resource.

**Tests.** The case NS12 is an expected failure.
