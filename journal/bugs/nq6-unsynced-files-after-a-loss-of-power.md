# NQ6. A loss of power halts a store whose files were not synced

**Status:** open

**Found by** an independent check of the core.

**How it showed.** The files lost their tails, their writer appended again, and the cluster halted with "replaced or rewritten".

**Cause.** Plans are made durable over bytes that are not.

**Not tried.** Collectors could sync a file before its end counts in a cut. That puts the writers' disk on the path of every trace.

**Tests.** The case NQ6 is an expected failure.
