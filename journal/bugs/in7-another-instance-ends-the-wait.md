# IN7. Another instance ends the wait for a sender that is cut off

**Status:** fixed

**How it showed.** In an independent check of the intake, a sender was cut off for 30 s, and another with the same resource connected 3 s later. The trace was out after 24 s, partial and unmarked.

**Cause.** A new connection with the resource counted as the sender's return, although instances share resources.

**Fix.** A silent connection to a healthy receiver is awaited until it answers or the hold ends, and keeps its mark. Comparing addresses would not do, as instances share those too.

**Cost.** If such a sender has really moved, and its old connection never answers, its traces wait for the hold.

**Tests.** `cargo test -p etg-planner whoever_else_has_its_resource`, and the case IN7.
