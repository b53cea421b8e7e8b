# NC4. The shipped nginx.conf does not make `--sender-retry 3s` true

**Status:** open

**How it showed.** In an independent check of the core, one receiver was restarted, and a second later the other was paused. Requests took 4 s, and about 13 of 162 traces were partial and unmarked.

**Cause.** nginx passed both over for 10 s, and fell back on their `backup` lines. Those are separate servers to it, so a request could time out twice at the same receiver.

**Tried.** `least_conn` with `max_fails=0` tries each receiver once. But an SDK with one request in flight then kept losing 2 s at a paused receiver, and dropped 546 of 2,400 failing traces (NR1). That takes one fault and this bug two, so it was undone.

**Test.** The case NC4 is an expected failure.
