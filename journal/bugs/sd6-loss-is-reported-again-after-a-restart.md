# SD6. An exporter reports a loss again after a restart

**Status:** fixed

**Found by** a third case of `retention_passes_an_exporter_only_when_told_to_…`, which restarts `etg up` while the backend is unavailable.

**How it showed.** In two runs of ten. In the one that was read, the logs of both processes named 58 lost traces, and the backend lacked 55.

**Cause.** The reader logged a loss when it skipped, several batches ahead of the checkpoint. A process that stopped in between left the same loss to the next.

**Fix.** The checkpoint has the total of the losses, and what it adds is logged once it is saved (`export/src/loss.rs`). SIGTERM waits for that line. SIGKILL can still fall between the two, so each start logs the total.

**Shares** now log an upper bound: the output at the low watermark, less what the plans had counted before the share's checkpoint. [An exact number](1242-false-loss-after-raising-shares.md) would take counts by share in every plan.

**Cost.** While the backend is away, only the status shows the loss.

**Tests.** `retention_passes_an_exporter_only_when_told_to_…` has its third case again, and now adds up the logs of all runs in each case. `shares_that_retention_has_passed_say_how_much_they_can_have_lost`.
