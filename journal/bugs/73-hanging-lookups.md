# 73. Hanging lookups of dead nodes' names starve a store in a folder

**Status:** fixed

**How it showed.** With 20 listed collectors down and no answer for their names, traces waited up to 26 s, and the status blamed the store.

**Cause.** `getaddrinfo` ran on the runtime's 16 blocking threads, which also read and write files.

**Fix.** Each node's name is looked up on a thread of its own, one lookup at a time (`cluster/src/grpc/dialer.rs`).

**Cost.** A thread for each name whose lookup is under way.

**Tests.** `cargo test -p etg --test program lookups_of_dead_collectors`.
