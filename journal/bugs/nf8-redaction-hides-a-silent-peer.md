# NF8. Redaction hides a peer from `--silent-peer`

**Status:** fixed

**Found by** an independent check of [the fix of redaction](po9-redaction-leaves-secrets.md), which had caused it.

**How it showed.** With `--redact client.address --silent-peer pay.example`, calls to `net.peer.name=pay.example` that timed out came after 62 s, and were marked.

**Cause.** `net.peer.name` was taken for an old name of `client.address`. It is that only in a server's span. In a call it names the server.

**Fix.** The four pairs of names that depend on the side are not applied to clients, producers and consumers. A span of any other kind, or of none, counts as a server's, which masks more.

The user may also mask the callee's name on purpose, or by `--redact 'http.*'`, or by a pattern for addresses. In version 14 the receiver then compares the name with the silent peers before it is gone, and adds `etg.ending=silent_peer`.

**Cost.** One more pass over each span's fields, for its kind. With silent peers, a span that redaction has changed is decoded once or twice more.

**What remains.** A peer that is named as silent later does not release the traces in which its name is already masked. Nor does a silent name work for your own service, or in a consumer for its queue, if that is masked.

**Tests.** `program redaction::a_silent_peer_whose_name_is_masked_…`, and `an_old_name_for_either_end_of_a_connection_…` in `receive/src/redact`.
