# NC4. The shipped nginx.conf does not make `--sender-retry 3s` true

**Status:** fixed

**How it showed.** In an independent check of the core, one receiver was restarted, and a second later the other was paused. Requests took 4 s, and about 13 of 162 traces were partial and unmarked.

**Cause.** nginx passed both over for 10 s, and fell back on their `backup` lines. Those are separate servers to it, so a request could time out twice at the same receiver.

**Fix.** Each receiver is listed once and never passed over. `least_conn` keeps most requests from one that hangs. With plain round robin, every other request would hang, and a Collector would fall to ten requests a second.

**Cost.** While a receiver hangs, a sender with only one request in flight loses 2 s on every other request. That is within the declaration. Copies of the old file must be replaced.

**Tests.** `sender_configs::nginx_tries_no_receiver_twice_after_the_other_has_failed`, and the case NC4.
