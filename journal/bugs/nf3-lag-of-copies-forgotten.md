# NF3. The lag of a file's copies was forgotten in a quiet time

**Status:** fixed

**Found by** an independent check of the fix of [CO17](co17-copies-that-lag.md).

**How it showed.** Copies were 8 s behind. Traffic paused for 24 s, and 1.5 s after it resumed the fresh copy's collector was killed. All 80 later traces lacked a span, and none had a mark.

**Cause.** Any later measurement replaced an old lag, also a lower bound that was taken while the copy was still behind. So did one that only another stream's traffic had caused, and by the code also a new leader's first.

**Fix.** Each stream has a lag of its own, in the plans too. It falls only when all of that stream's copies have just reached a cut of this leader, or when the stream has ended or has one working copy.

**Cost.** If a copy was late twice in a row with a file's last lines ([NS8](ns8-single-delay-of-a-copy-stays.md)), all traces wait that much longer until the file grows again. To let the lag expire instead would be this bug again.

**What remains.** A copy that is made in rounds can show a short lag by chance, at the first line after a quiet time.

**Tests.** `copy_lag` in `etg-planner`, and the check NF3.
