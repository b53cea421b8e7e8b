# CO11. A restart forgets a rejection

**Status:** fixed

**Found by** an independent check of the exporters.

**How it showed.** After a partial success and a restart, the exporter ended with code 0.

**Cause.** The exit code went by a count in memory.

**Fix.** The checkpoint records that spans were rejected. The older flag `has_losses` would not do, as it is also set when an operator has let retention pass.

**Tests.** `program`: `export::failing::a_rejection_fails_later_runs_too`.

**What remains.** A rejection under an earlier release is not known. The warning in `etg status` counts only those of the present run.
