# NX9. A copy that was paused takes no shares for a minute

**Status:** fixed

**Found by** an independent check of the exporters.

**How it showed.** One copy was paused for 12 s, and soon afterwards the other's requests hung. Traces waited for 54 s, against 17 s without the pause.

**Cause.** The time since a share's last progress included the pause, so the copy called itself failing as it woke.

**Fix.** Only the time since the last gap of over 5 s in its own heartbeats counts. That covers an outage of the store too.

**Cost.** A copy whose target fails during such a gap hands its shares over 10 s after the gap.

**Tests.** `sharing::tests::a_process_is_failing_only_for_the_time_in_which_it_has_run`.
