# 870. An upgrade from version 11 stops all old nodes at once

**Status:** open

**How it showed.** Within a second of the first new assembler or receiver, every node of 8895fbfb exited, receivers too. That release had promised that later ones could be rolled out one node at a time.
If a receiver came first, old assemblers halted with "a damaged or missing segment", and the status advised `etg accept-gap`. Those of c4ec0c4 halt too. Every trace was whole, as the senders retried. An SDK gives up after 10 s.

**Cause.** The first new writer raises the store to version 12, and nodes of version 11 exit when they see that. They cannot call new nodes either.

**So far.** The manual now says to replace all nodes at once, and to give nothing up.

**Test.** `OLD_ETG=… lab/checks/receivers/run ETG upgrade-rolling upgrade-any-order`, with a build of 8895fbfb.

**Why it stays.** The nodes that exit are of a release that cannot be changed. They would go on only beside a release that also writes version 11 and speaks its protocol. That would be a second receiver, log and protocol, kept only so that old programs run. Stores of version 11 open whole.
