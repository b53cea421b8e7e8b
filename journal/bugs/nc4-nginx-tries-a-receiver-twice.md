# NC4. The shipped nginx.conf does not make `--sender-retry 3s` true

**Status:** fixed

**How it showed.** In an independent check of the core, one receiver was restarted, and a second later the other was paused. Requests took 4 s, and about 13 of 162 traces were partial and unmarked.

**Cause.** nginx passed both over for 10 s, and fell back on their `backup` lines. Those are separate servers to it, so a request could time out twice at the same receiver.

**Tried.** `least_conn` with `max_fails=0` tries each receiver once. But an SDK with one request in flight then kept losing 2 s at a paused receiver, and dropped 546 of 2,400 failing traces (NR1). That takes one fault and this bug two, so it was undone.
An upstream for each receiver, with the others as its backups, would fix the order of the tries. It was not built, as its length grows with the square of their number.

**Fix.** A request that no receiver in good standing has taken is offered to each receiver for 0.3 s, and only then for 2 s. A receiver stores a request that it has read even if nginx hangs up, so the spans enter in time on a slow bucket too.
The slowest request now takes 2.3 s with a folder and 2.4 s with a bucket, where it took 4.0 and 4.2 s.

**Cost.** While all receivers that run are passed over, which lasts for 10 s at most, and acknowledgements take over 0.3 s, a request is stored once more for each of them. Its spans count once.

**Tests.** Both cases NC4 fail with the former file, and the case NR1 still passes.
