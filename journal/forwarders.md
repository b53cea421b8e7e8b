# Following forwarders

## The problem

Version 15 awaited a silent sender, and ended that wait on the first hopeful sign. Independent checks with real Collectors showed four such signs that lose acknowledged spans:
another gateway with the same pods ([RC1](bugs/rc1-another-gateway-ends-a-silence.md)), a drain ([RC8](bugs/rc8-drain-ends-a-silence.md)), any receiver's failure ([RC3](bugs/rc3-unrelated-failure-explains-a-silence.md)),
and another Collector at the same address ([KB2](bugs/kb2-forwarder-cut-off-at-a-restart.md)). No seed could see them, as simulated senders had no names, addresses or shared pods.

Two attempts to replace the detectors had failed ([the gate](senders-gate.md)). So they stay, and only what they may conclude has changed.

## Who is back

Nothing in a request names its sender. These were weighed on paper.

| Evidence | Why it is not enough by itself |
|---|---|
| Its resource comes | Gateways share pods. This was the bug |
| Its address delivers | A proxy or a NAT has one address for all |
| The address has as many connections as before | True of HTTP/2. A Collector on HTTP/1 opened 94 in a minute, and one that spreads its requests has one for each receiver |
| A request of the silence's time comes | After a restart, the other gateways retry such requests too. One that was killed brings none |
| Its connection is closed | A balancer or a drain does that too |

They are combined in `planner/src/forwarders/heard.rs`, and the more certain the fault is, the more is demanded. One that was found silent must show a pause of its whole address, or a request that has waited.

The new seeds corrected three guesses. Notes two seconds apart missed the one old request after a short cut, so a request that is much older than the last is noted at once.
A request that had waited for half of the silence could be another pool's retry after a later crash, so it must predate that.
And reading found that a Collector which outlasts a receiver's pause returns on its old connection, and not on a new one.

One guess was plainly wrong: that a forwarder could be awaited after a request to reconnect, since it would hardly ever stop just then. The window is 3 s at each drain, and a node's drain stops both at once.
An independent check hit it in three runs of three, and found [five more faults](bugs/fs1-others-answer-for-a-forwarder.md) behind balancers. The first tests had given all gateways the same pod, and had silenced only one at a time.

## Queues

A queue was recognised by a steady sender's usual age, or by the receiver's own slowness. Five kinds fitted neither. All have an age that moves gradually while the spans advance, which no clock or setting does.
`receive/src/progress/trend.rs` follows only that. It needs no history, so it also outlasts a change of leader.

It must speak up before the reach has run out, at an age of about 5 s. Thin traffic has such ages too, in any order. By a rough count, six rising requests in a row would occur by chance every two hours at one request a second, so it takes eight.

## What a proxy hides

A Collector behind a proxy of requests can be paused without any sign ([KB1](bugs/kb1-paused-forwarder.md)). HAProxy in its mode `http` answers the ping itself, and keeps its connections to the receiver in a pool of its own.

Take two histories. In one the Collector is paused at some moment, with a span of a failing trace in its queue. In the other it has nothing more to send, or exits. The proxy has had the same requests in both, and sends the receiver nothing else that depends on the Collector.
So `etg` has the same input until the Collector wakes. In the second history the trace must be out within 10 s and unmarked, so it is in the first too.

What is left is to guess. To await every busy address or resource that ceases would stop all output for two minutes whenever a Collector or a pod exits. A proxy that passes connections on, as the shipped `haproxy.cfg` does, has no such limit.

## What it costs

| Case | Before | Now |
|---|---|---|
| One of several gateways vanishes, or is killed and not replaced | About 30 s and marks for two minutes, or nothing | Two minutes, marks for ten, and the log for the patience |
| A steady forwarder is lost with its receiver, and nothing is declared | 20 s | Two minutes |
| A forwarder gives an upload up | Only its connection's traces wait | All wait about 25 s, and are marked |
| A busy forwarder exits or falls idle just as it is asked to reconnect | Nothing | The log is kept for 11 minutes |
| A forwarder's queue has grown gradually, and stays | Awaited for a minute, and then partial traces without a mark | Awaited while it lasts |
