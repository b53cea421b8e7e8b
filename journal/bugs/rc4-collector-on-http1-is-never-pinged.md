# RC4. With a bucket, a Collector on HTTP/1 is never pinged

**Status:** fixed

**Found by** an independent check of the intake, with real Collectors.

**How it showed.** A Collector was paused for 20 s. About 33 of 450 traces were partial, 26 or more of them unmarked.

**Cause.** It kept replacing its connections, and only one that had been in use for 8 s was pinged.

**Fix.** A new connection takes over the rhythm of a closed one, and five requests are enough to know that. A pool's connection is steady if its address is. All 450 traces are whole.

**Cost.** An idle connection of a new Collector may be closed once or twice more.

**Tests.** `a_collector_that_keeps_replacing_its_connections_is_pinged_on_the_newest` in `etg-receive`.
