# FE9 and FE10. A steady sender that loses only some packets is not awaited to the end

**Status:** FE9 fixed, FE10 open

**Found by** [an independent check](../check-of-the-new-features.md), at 1c7037c8. The set-up is that of [FE3](fe3-steady-sender-does-not-reconnect.md), with no second fault. Each row is one run with about 650 failing traces.

| | One Collector loses, for 40 s | Protocol | Partial traces |
|---|---|---|---|
| FE9 | All replies | HTTP | 11, marked. With gRPC there were none |
| FE10 | Its packets of over 300 bytes | gRPC, HTTP | 68 and 69, **without a mark** |

**Cause of FE9.** The plans have the cut as separate silences, which overlap: 23.2 to 27.7 s, 26.9 to 34.9 s, 33.4 to 48.7 s, and 47.2 to 60.8 s. Probably each retransmission of the client ends one, as in [1086](1086-waits-outlast-the-last-outage.md).
The partial traces began from 21 to 27 s. That fits a wait for only the silences that began within their reach, which ended at 59 s.

**Fix of FE9.** A connection's silence that follows one of over 2.8 s within 2 s is noted as having begun with that one, for up to the lease.

**Cause of FE10.** The connection answers probes, and no request arrives, so the sender looks idle. The plans have no fault until it delivers late at 60.8 s.
[A steady sender that pauses](../senders-progress.md#where-it-differs-from-the-model) is by design not taken for silent.

Over HTTP/1 such a Collector sends the very packets of an idle one, and so does one that is paused. To await every steady Collector that pauses would stop all output whenever one node's pods fall idle.
Over HTTP/2, a `PING` would tell them apart, as its answer waits behind the lost packet or for the paused process. That is left to try. The ping must pass the library, which is dropped while a connection is idle.

**Tests.** `lab/checks/scripts/run ETG FE9 FE10`
