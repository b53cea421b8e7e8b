# The status without its store

**Problem.** `etg status` reads the store's manifest first, and the nodes' addresses after it. With the bucket paused it hung for the 30 s of
the S3 client's timeout, and with the bucket gone it printed an error and no JSON. `etg top` could not be started then. And the leader blamed
the store only once some work had stalled on it, although it tries the store every 2 s.

| Option | Outcome |
|---|---|
| **Give the first request 3 s, and print the usual snapshot with `store_unavailable`** | Chosen. 3 s is also what the leader's own check allows, and what any fault must last to be reported |
| Cache the addresses on the operator's machine, so that a single `etg status` can still ask the nodes | Not done. It adds state outside the store, and the verdict would be the same |
| Exit 1 with that verdict | Not done. Every other bad verdict exits 0, and a script should read them all in one way |

A store that is absent, damaged or of another format is still an error, because the mistake is then probably in the command line.
A running `etg top` keeps its addresses, and the leader's failed check of the store is now a verdict by itself.

The tests stop a real S3 server with SIGSTOP, and then kill it: `bucket::the_status_names_a_bucket_that_is_paused_or_gone` and
`terminal::top_shows_the_nodes_while_the_bucket_is_paused_and_can_be_started_then`. Both failed before the change.
