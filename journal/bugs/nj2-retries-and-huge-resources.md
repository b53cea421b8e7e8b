# NJ2, NJ3, NJ4. Retries crowd out new traces, and a huge resource is still repeated

**Status:** open

**Found by** an independent check of the fixes of exporters.

**How it showed.** Retries of 20 slow, failing traces took all eight workers of a backend, and delayed new traces by up to 26 s (NJ3). Good traces beside one that hangs waited two timeouts (NJ4). A resource of 3.2 MB was sent with each of 500 traces (NJ2).

**Cause.** Since the fix of NX1, 16 set-aside objects go at once, with no rest after a stall, and a request of up to 32 traces is sent whole again. A resource of over 2 MiB closes its batch by itself.

**Why NX1's fix stays.** With one paused replica, a tenth of all traces were still missing after minutes.

**Left to try.** Objects that have stalled several times could go one at a time, and rest. A trace that adds only a known resource need not close a batch.

**Tried.** An attempt at NJ3 left 439 late traces of 441. A draft for NJ4 shortened the wait from 22 to 12 s, for a lone hang only. Neither is part of the program.

**Tests.** The cases NJ2, NJ3 and NJ4.
