# 152. A receiver can call a very small log full for good

**Status:** open
**Known issue:** With a `--log-size` of only a few times what a receiver writes at once (at most 4 MiB), a receiver can stay unready after the log has drained, so that a load balancer sends it nothing. Nothing is lost. Restart that receiver, and raise the size.

**How it showed.** In the fresh seeds 246041000047 and 6041000547, with logs of about 32 kB. One receiver of four reported a full log for minutes after the others had found room.

**Cause.** Since [bug 11](11-segments-refused.md), a receiver probes with a segment as large as the one that failed. A drained log still keeps each slot's newest segment, so it may never have room for that.

**Fix.** Not tried. A probe after a full log could ask for less room with each try.

**Cost.** None yet.

**Tests.** `cargo run -p etg-sim -- --frozen receiver_stays_full_in_a_log_with_room`, which failed when it was frozen. Later changes have moved its timing, so that it passes.
