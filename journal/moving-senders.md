# Moving thousands of senders

An independent check ran the chart's default release with 10,000 gRPC senders over TLS, and rolled its two receivers. It found three faults, and a fourth in the status.

| What it saw | Cause | Remedy |
|---|---|---|
| Waits of 38 to 126 s, and 45 to 86% of traces marked. With 5,000 senders, 11 s and none | A drain closed all connections at its end. One thread does handshakes, requests and the log, so both receivers stalled | A drain retires its connections evenly over its first 10 s |
| Afterwards one receiver had 97% of the connections | A balancer chooses only for new connections | Behind a declared balancer, connections turn over |
| The status blamed the balancer in all eight updates | It counted requests on the connections that the drain itself keeps for 10 s | In a drain only new connections count |
| With TLS, the shipped Collector never left a lost receiver | `otlp_http` then speaks HTTP/2, in which a timeout closes no connection | `force_attempt_http2: false` |

## How connections are retired

| Option | Why not, or why |
|---|---|
| A timer for each connection, with a random share of the drain | It closes idle HTTP/1 connections, which a request can cross. And a quiet sender without a connection can be cut off unseen |
| Retire each at its first request in the drain, as HTTP/1 did already | SDKs export every 5 s, so by calculation that still gives 2,000 handshakes a second |
| The existing path for evictions | It breaks an upload off after 250 ms, which counts as a refusal |
| A fixed greatest age, as in gRPC's servers | One minute costs 170 handshakes a second for ever. Ten minutes leave the imbalance for that long |
| **A rate, spent on connections that have just brought a request** | Chosen. It needs no timer, and `GOAWAY` or `Connection: close` fails no request |

The period of the turnover is a third of the receiver's uptime, between 30 s and ten minutes. All receivers are young after a rolling update, which is just when they are out of balance.
In the unit tests' model of 10,000 senders, a drain asks at most 1,100 a second to reconnect, and two receivers go from 10,000 and 0 to within 5,500 and 4,500 in 100 s.

Receivers with up to 100 connections do none of this. Their senders are usually Collectors, whose queues are followed by connection, and moving those was not tried. So a few Collectors can still end up on one receiver.

## A stop that costs nothing

The status said that traces wait 18 s longer and are marked, while none was. Four ways of stopping unused receivers did not show that: traces did wait 24 s.
It takes a live receiver with the same address as the stopped ones, as in network namespaces of one machine. The planner then records no failure, but the status had its own copy of that rule. It now asks the planner.

## The chart declares no failover

`--failover 10s` would end the hour of marks after a lost machine. But it would be false. A Service closes no connection, and a lost machine's pods stay in it until the node is found not ready, which takes 40 s or more.
With `preferSameZone`, every new connection of that zone can go to the lost pod meanwhile. A false declaration leaves traces partial without a mark, so the chart needs a balancer that makes it true first.
