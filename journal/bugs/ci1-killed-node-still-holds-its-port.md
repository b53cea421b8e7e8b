# A test restarts a node whose predecessor still holds the port

**Status:** fixed

**Found by** a run of CI.

**How it showed.** `bucket::nodes_that_were_started_by_hand_notice_the_end` failed once with "Address already in use".

**Cause.** The harness took a killed node for dead once its memory was gone. The kernel closes a process's files only after it has freed that memory.

**Fix.** `Node::kill` also waits for the last thread to end. All tests that kill a node and start it again use it.

**Cost.** None.

**Tests.** `node::tests::a_killed_node_has_closed_its_files` in `lab/harness`, which failed without the fix.
