# NA6. A host's name is taken for a cancellation

**Status:** fixed

**Found by** an independent check of the fixes to the assembly and the policies.

**How it showed.** After "Connect to cancellations:8080 failed: Connection refused", 20 of 20 whole traces waited 63 s and were marked.

**Cause.** The fix of [AS5](as5-timeouts-are-not-awaited.md) looks for parts of words in a failed call's message.

**Fix.** Words that are part of the span's own host, URL, `peer.service` or `rpc.service` are left out, in the hold rule and in redaction. The bare words `timeout`, `deadline`, `canceled` and `cancelled` always count.

**Options not taken.** A list of whole words would miss the many names of exceptions, and a missed timeout makes a trace partial without a mark.

**What remains.** A message that quotes such a name from anywhere else still holds its trace, and has it marked.

**Tests.** The conventions' `the_name_of_the_peer_is_no_reason`.
