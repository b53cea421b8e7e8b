# FE9 and FE10. A steady sender that loses only some packets is not awaited to the end

**Status:** fixed for Collectors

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

Such a Collector sends the very packets of an idle one, and so does one that is paused. To await every steady Collector that pauses would stop all output whenever one node's pods fall idle.

**Fix of FE10.** The receiver asks a question that the Collector's process must answer, in order with its requests (`receive/src/ping`). Over HTTP/2 that is a `PING`.
HTTP/1 was first thought to have none. But Go's client closes an idle connection as soon as the server has closed its half, so that is the question. Without an answer, the connection is silent like any other.

| One Collector, for 40 s | Partial and unmarked on ce759fd7, of about 680 | Now |
|---|---|---|
| Is paused, gRPC | 63 | 0 |
| Is paused, HTTP/1 | 79 | 0 |
| Loses its large packets, gRPC and HTTP/1 | 68 and 69, as above | 0 and 0 |

| Not chosen | Why not |
|---|---|
| Close after every second without a request | A Collector with few requests would never have a connection, so no cut would show |
| Close as an eviction does | A request that crosses it counts as a refusal, for which all traces wait. Here that request is still stored |
| Ping whether or not the last probe was answered | In a cut, TCP would retransmit the ping in place of the probes, at ever longer intervals |
| A TLS key update as the question | It needs TLS 1.3, and was not tried |
| Ping every client | Python's `http.client`, for one, does not read an idle connection, and would count as silent |

An independent reading found two faults, which are fixed. Proxies forward a Collector's `User-Agent`, but need not read an idle connection, and answer 502 to a request that crosses the close. So HTTP/1 has no ping after a proxy's header.
And the close that answers a ping counted as the Collector's exit, so it was not awaited if it was then cut off during a restart.

**What remains.** Behind a proxy that speaks HTTP/1, a Collector is not asked. A proxy that adds none of the five headers is still taken for the Collector. Over HTTP/1, a Collector whose requests are 5 s apart is asked only after 15 s. A sender that is no Collector is not asked at all.

**Tests.** `lab/checks/scripts/run ETG FE9 FE10`, and `cargo test -p etg-receive ping::`
