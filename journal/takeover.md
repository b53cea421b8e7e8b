# Takeover: ask the next node when one is late

*This entry describes the first engine. [Cut, index, plan](cut-index-plan.md) says what has changed since.*

**Problem.** One node that is dead, paused, slow or cut off may cost a trace 3 s at most. A machine that is merely
overloaded must not set off a storm of takeovers.

## Options

1. **Heartbeats, leases or a membership protocol.** A thousand healthy nodes send messages all day. A node that is
   slow, or cut off from one caller only, still beats. And all must agree on who is dead.
2. **Hedged calls.** Any collector can answer for any block, and any assembler can write any part, so a caller whose
   call is late asks the next node too and takes the first answer. Healthy collectors cost no messages, slow ones are
   caught like dead ones, and each caller has its own view. A wrong guess costs CPU, never an answer. **Chosen.**

## Timeouts (`peers.rs`, `planner/duty.rs`)

| What | Value | Why |
|---|---|---|
| Patience with a call | 4 times the usual latency; at least 0.3 s for a collector, 0.6 s for an assembler | Overload slows all calls, and so makes none late |
| With the second to fourth node | Half of that, and doubling beyond | Gets past a stream's four collectors before the planner counts as stuck |
| Hedge budget | 1 for 20 answers, and 4 a second | Bounds the work that hedges add |
| A node that lost a race is avoided | 1 s, up to 8 s if it relapses; then until it answers a probe | It gets its share back by itself |
| A standby probes the planner | Every 0.25 s | The only standing messages: nobody else calls a planner |
| A planner is stuck | After 3 times its patience | It may answer probes, yet reach no collector |
| A stand-in that loses a plan yields | While a new plan appears every 0.5 s | The store shows a planner that the network hides |
| A planner looks whether it was overtaken | After 1 s on one window | Back from a pause, it skips what is done |

## Measured

`etg-lab bench faults --seed 1`: 2M spans/s, 16 streams, 64 collectors, 4 assemblers, a fault of 8 s in 15 s. One run each,
three at a time on a busy 32-core machine, while the fixes below went in. Every answer was right and every node within
its budget. A star marks a run whose feed fell over 0.5 s behind. The longest wait, in seconds (limit 3):

| Fault | Collector | Assembler | Planner |
|---|---|---|---|
| Killed for good | 0.6 | 0.5 | 0.7 |
| Killed, then run by hand | 0.6 | 0.5 | 0.7 |
| Paused | 0.9 | 1.0 | 1.1 |
| Slowed to a tenth | 1.1 | 1.0 | 1.7 |
| Cut both ways | 1.0 | 1.0 | 1.6 |
| Receives nothing | 1.0 | 1.0 | 1.6 |
| Sends into a void | 1.0 | 1.0 | 1.7 |
| Cut from some assemblers | 0.8 | 1.0 | 1.1* |
| Cut from all collectors |  | 1.2* | 1.5 |
| Killed; paused, in a burst | 1.3; 1.1 | | |
| **Paused, without takeover** | 9.8* | 8.8* | 9.5* |

The last row is a throw-away build that asks only the preferred node and has no standby: the wait is the fault's length.
Each single node that returned was reading its share again 2 to 5 s later. Larger faults have the limit of 10 s:

| Scenario | Longest wait | Streams read, times |
|---|---|---|
| `stream-killed` | 0.5 | 1.00 |
| `stream-paused` | 1.8 | 1.01 |
| `half-killed` | 0.7 | 1.02 |
| `half-paused` | 3.9* | 1.16 |
| `rolling-restart` | 0.8 | 1.06 |
| `all-killed` | 0.6 after it ends | 1.01 |
| `all-paused` | 1.2 after it ends | 1.67 |
| `stream-stalled` | 0.7* after it ends | 1.01 |
| `stream-away` | 0.8 after it ends | 1.38 |
| `store-away` | 0.8 after it ends | 1.18 |
| `store-full` | 0.8 after it ends | 1.37 |
| `store-slow` | 0.7 after it ends | 1.01 |
| `overload` | 0.4 after it ends | 1.01 |

Where no output is possible the wait counts from the fault's end. That includes a stalled stream: a trace within the
reach of the stall may have a span yet to come.

For 150 s, on 2 streams and 4 collectors: a paused collector cost 1.6 s, a paused planner 1.5 s, and with a stalled stream
no node passed 28 MB. Over 20 minutes on one stream, collectors went from 29 to 30 MB and assemblers stayed at 9 MB, with
14 and 18 open files throughout.

## What failed

- Doubling the patience at the fourth silent node: a stream has four collectors, and pausing them cost 3.1 s. Now 1.9 s.
- Trusting probes alone: a standby cut off from the planner planned beside it, and the streams were read 1.93 times. Now 1.05.
- `planner-deaf` and `planner-mute` waited 3.7 and 3.2 s, in a run where the machine held up the feed itself by 3.4 s. They
  also showed a planner rereading old lines on its return, which is fixed; how much of the wait that caused is not known.
- At a tenth of the rate the reach alone takes 1.6 s to pass, and takeover on top of it came to 3.1 to 4 s.

## All faults again, after the last fixes

`etg-lab bench faults --seed 400231461` at f05daf8, at the sale's load on a nearly idle machine. All 41 answers were right. The loss of
one node cost 0.4 to 1.4 s, all collectors of a stream paused 1.8 s, and half of all nodes paused 2.4 s.

`burst-paused` failed its share check, with 0.07. That was still the old check, which watched for less than a cycle of turns
([bugs](bugs.md#found-on-an-idle-machine)). With its replacement, run once each, the same seed gave 0.92, and the seed on which
`collector-rerun` had failed gave 0.86.
