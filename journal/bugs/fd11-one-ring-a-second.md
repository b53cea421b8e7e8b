# FD11. On Google's buckets, nodes that started together joined at one a second

**Status:** fixed

**Found by** an independent check against public bug reports and specifications.

**How it showed.** With 64 collectors on a mock that takes one write of a name a second, the first traces waited up to 64 s.

**Cause.** A node repeated its whole joining until its own write of `nodes/bell` had passed.

**Fix.** It rings in the background, and any other node's later ring will do. The same run now waits 9 s, with 314 refused writes in place of 2,600 to 4,000.

**Test.** `a_node_joins_although_the_bell_cannot_be_written` in `etg/src/node/members/announced.rs`.
