# LD1. A changed `--where` drops what was refused, and blames retention

**Status:** fixed

**Found by** an independent check of bugs that had only been read.

**How it showed.** 20 traces were refused, and the exporter was started under its name with another condition. None was sent, and the status said that retention had deleted them.

**Cause.** The backlog was read again through the new selection, and whatever that left out counted as deleted.

**Fix.** Each stretch of the backlog notes the selection that chose it. Its hash tells the classes, and a condition's choices are in the routes already. The halves of a share now inherit its stretches too, in place of going back to their start.

**Cost.** For such stretches, a loss to retention is only an upper bound.

**Tests.** `export::identity::what_was_refused_under_one_selection_is_sent_under_the_next`.
