# 73. Hanging lookups of dead nodes' names starve a store in a folder

**Status:** open
**Known issue:** If the name server stops answering for 16 or more listed collectors, and the store is a folder, traces wait up to 26 s and the status blames the store. Take the dead collectors off the list, or list addresses.

**How it showed.** With 20 listed collectors down and no answer for their names, traces waited up to 17 and 26 s. With answers, the longest wait was 6.8 s.

**Cause.** `getaddrinfo` shares a node's 16 blocking threads with file access, sorting and compression.

**Fix.** Not tried. Resolve the names of nodes on threads of their own.

**Cost.** None yet.

**Tests.** `cargo test -p etg --test program bad_network::lookups` is a known failure.
