# 53. Two commands aborted on a closed pipe, and a node that was still starting died of SIGTERM

**Status:** fixed

**How it showed.** `etg repair | head` and `etg accept-gap | head` panicked. A node that was waiting for its store or its place did not exit
with 0.

**Cause.** `println!` panics if it cannot write. Nodes installed their handler only once they served.

**Fix.** Commands print through `say!`, which ignores a closed pipe. A node catches SIGTERM from its start, and exits with 0 if it has
nothing to hand over yet.

**Cost.** None.

**Tests.** `cargo test -p etg --test program -- a_repair_does_its_work a_node_that_still_waits`
