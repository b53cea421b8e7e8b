# US9. With Node's SDK, refused connections lose their peer and cause

**Status:** fixed

**Found by** an independent check of plain use.

**How it showed.** Two peers that refused connections were one group, `web tcp.connect`.

**Cause.** That internal span ends before the call beside it, and so was the origin. Only client spans had a peer.

**Fix.** A call is preferred to an internal span beside it with the same message, which covers `dns.lookup` too. An internal span with an address and no HTTP method counts as a call.

**Cost.** Such groups get new IDs, so links to them and `--mute` patterns need a change.

**Tests.** In `cargo test -p etg --test program`: `query::searches::the_spans_that_node`.
