# NJ2, NJ3, NJ4. Retries crowd out new traces, and a huge resource is still repeated

**Status:** fixed

**Found by** an independent check of the fixes of exporters.

**How it showed.** Retries of 20 slow, failing traces took all eight workers of a backend, and delayed new traces by up to 26 s (NJ3). Good traces beside one that hangs waited two timeouts (NJ4). A resource of 3.2 MB was sent with each of 500 traces (NJ2).

**Cause.** Since the fix of NX1, 16 set-aside objects go at once, with no rest after a stall, and a request of up to 32 traces is sent whole again. A resource of over 2 MiB closes its batch by itself.

**Why NX1's fix stays.** With one paused replica, a tenth of all traces were still missing after minutes.

**Fix.** An object that stalls again by itself becomes a suspect, and all suspects share two requests. An overtaken request is sent again in 32 groups, unless several other objects are waiting, as beside a dead replica.
A huge resource does not count towards the size of its batch. In one run of each, no later trace waited over 3.5 s (NJ3), the good traces came after 12 s (NJ4), and 3.3 MB of input became 6.5 MB (NJ2).

**What failed.** Suspects alone left 446 late traces of 450. A bad trace that had shared its object with good ones was no suspect yet when its spans were halved, and that took 15 slow requests. Only suspects are halved now.
The load of NX1 has no case, and was not run again.

**Tests.** The cases NJ2, NJ3 and NJ4.
