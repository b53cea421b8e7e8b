# The gate for waiting on senders

[Following the senders' progress](senders-progress.md) made all traces wait for a steady sender that is late or silent. That was to stay only if no event of an ordinary week waits longer, and a lost zone costs 35 s.
All figures are single runs on a machine with a load of 60 to 120 on 32 cores.

## The problem

- One run of a week's faults, packed into 42 minutes, had 9,669 of 87,448 traces marked (11.1%), against 8.2% on 436a3c48. The slow bucket took 162 s against 146 s. The lost machine took 98 s, with 3,600 marked against 859. Other events were within 4 s, and nothing was partial or unreleased.
- One steady SDK that vanished made all traces wait 125 s, and marked them for ten minutes.
- After the loss of a zone, the wait for senders lasted 91 s.

## Wrong guesses

**The new wait was not the cause of the week's figures.**

- The run on 436a3c48 never output 2,854 traces, as a Collector stayed at the lost machine. Every trace that it did output in that event was marked. With those counted, it had 11.2%.
- The slow bucket, run by itself, took 163 s on 436a3c48 and 161 s with the new wait, with 2,692 and 2,681 marked. In the plans, the senders' outages ended 77 s before the wait did. The rest is a Collector's backoff of 45 s, and that of a gRPC channel.

A queue behind scattered clocks was expected to leave traces partial on the real program, at 8 to 20 requests a second. Five runs did not show that. It is shown only by a unit test.

## What changed

| Change | Why it is safe | Gain |
|---|---|---|
| A silent SDK holds only its own traces. It is known by its `User-Agent` and a single resource. On a connection that is under 30 s old, its resource is exposed at all receivers | A trace that lacks one process's spans has an open end, or another span of that process | With the Python SDK, 8 of 110 traces were marked and the median wait was 8 s. Before, it was 134 of 135, and 104 s |
| A failover is no longer prolonged while a queue lasts. The queue's outage begins at its head, even if later times are confirmed already | A trace waits until the queue has passed its own time | In the planner's rig, a queue of 3 s after a failover costs 9 to 10 s |
| Behind a balancer, a gRPC channel's backoff counts only from 10 s before no receiver accepted | Until then it could connect | 16 s after a slow bucket, calculated from one run's plans. The week did not show it: 161 s. [Reverted](#an-independent-check) |
| A late sender is awaited for 1.5 times the gap between its requests | A slow clock costs its offset for its first minute, as it does in a busy sender. Whole traces come first | No trace slips out between two requests |
| If no steady sender reaches any receiver for 20 s after a failure, traces are marked. Once one is back they wait for a backoff | Traces from before do not wait, so traffic that merely ends is not held | The rest of [NC3](bugs/nc3-idle-receiver-hides-a-cut.md) |
| The caps on resources and on unproven connections no longer fail open, and hanging up on an expired certificate marks traces | | |

To tell an SDK by a single resource alone was rejected. A Collector with one application looks the same, and case 457 demands that its unannounced spans are awaited.

## A lost zone

These are the longest waits in `target-zone-lost`, in the minute after the loss and at other times.

| Spans a second | Before | Now |
|---|---|---|
| 100,000 | Not run | 36.4 and 8.9 s. With threads starved for 93% of the time, 45.8 and 9.1 s |
| 250,000, with threads starved for 70% of the time | 83 and 62 s. 69 and 49 s, with 19 traces that had late spans | 41 and 28 s. 108 and 78 s |

In the first run, queues of up to 13 s were gone 26 s after the loss, and the wait for senders ended at 33 s. The runs at 250,000 were not traced, and prove no gain.
**The 35 s are missed.** A failover of 10 s assumes 26.9 s of retries and a reach, and a trace takes 2 to 3 s beyond its reach on this machine without any fault.

## A lost machine

With `--failover 10s` and the shipped Collector configuration, a lost machine cost one wait of 35.4 s, and nothing was late or marked afterwards. Two Collectors used gRPC with a name that had all receivers' addresses.
Four used HTTP through a Service that kept the lost receiver for 45 s. The chart still cannot declare that, as it does not know what its senders run.

## The week again

12,716 of 87,357 traces were marked (14.6%). None was partial, doubled or unreleased.
All events up to the cut of a receiver were as fast as on 436a3c48 or faster, and so were the 503s (174 s against 211 s) and the lost machine (28 s against 97 s, as no Collector stayed there).

**The cut of a receiver took 176 s against 28 s.** Its plans had no outage of a steady sender. All senders had moved away, so the receiver went on reporting lost replies after the cut ([SD5](bugs/sd5-unheard-receiver-pins-the-log.md)).
Four resources, of pods that had probably exited, then counted as stuck there. The bucket's two faults prolonged that, so all traces were marked for over nine minutes.
A patch lets the log's return end a cut that began with the log's loss, behind a balancer. Its unit test passes. It was left out at first, as it shortens a wait, and nine short runs of that cut did not bring the state about again. [It is in now](#an-independent-check).

So the gate has not passed as it is written, and no detector was deleted. To take the wait for steady senders out would mend none of these figures, and would make NQ3, NG9 and 457 partial again.

## What is left

- A steady Collector that vanishes still costs up to two minutes, and ten minutes of marks. It sends the same packets as one that is cut off for 100 s, whose traces must be whole.
- To end the backoff after a time without receivers by evidence was not built. A request that could not connect leaves no trace, so nothing shows that it has been retried.
- If the only sender of a receiver vanishes, that receiver counts as cut off. This is inferred from one run, in which all traces then waited 25 s. To ignore a lone SDK there was rejected: a balancer's one connection looks the same, and a real cut would then leave traces partial.
- Seed 409770310135 is frozen as `drain_moves_a_sender_with_a_slow_clock`. Seed 1409091870136 waits 79 s for a queue after a pause of everything, and was not traced. Both failed before these changes.
- IN5, 900, SD2 and the rest of NQ4 are partial and marked, and are now [limits](limits.md#what-no-design-can-fix). Each has a second case that demands the mark.

400 fresh seeds passed, from 61770 of each kind.

## An independent check

**The shorter wait for a gRPC channel is reverted.** It had no test and no measured gain. A channel resets its backoff only after a whole handshake, and a balancer may well have led it to a failed receiver before the last one failed.

**One vanished browser held the traces of all.** An SDK that fell silent on a new connection exposed its resource everywhere. Browsers and phones share one resource, their connections are nearly always new, and some vanish all the time.
With one such loss in ten seconds, 100 of 100 traces of the others were marked and half waited over 61 s, against none and 7 s on 436a3c48 (`shared_resource.py`).
The resource is now exposed only if no other connection has delivered it to that receiver, in the ten seconds before or since. That gives none and 7 s again. To demand a steady resource would not have helped, as a shared one is steady.
The price is that of 436a3c48: if an SDK with a twin moves and is then cut off, the traces of its earlier connection wait only for their open ends.

**No Collector was found that passes for an SDK.** Distributions send their description, version and platform, or only the name of `grpc-go`. Envoy's tracer does pass, as `OTel-OTLP-Exporter-Envoy`, and rightly: it sends only its own spans. A proxy passes an SDK's `User-Agent` on, but the demand for a single resource covers that.

**NQ4 is a known issue again.** In IN5, 900 and SD2 the stuck sender sends nothing that a running receiver could see, which is a proof. At 30% loss most packets still arrive, and no run has shown that none did while the partial traces were due.

**The state after a machine's cut is reproduced and mended.** The simulator cannot show it, as the receiver's detector reads the kernel's counters. `machine_cut.py` does: a pod exits just before the cut, the other sender moves, and nobody connects again.
436a3c48 then marks every trace a minute later, in two of two runs. So the fault is old, and the week's run on that release has probably had a sender that came back. With the patch none is marked or partial, in every run.

The patch has one more condition. The way to the log can be mended before that to the senders, and the kernel gives a silent connection up after two minutes. That would have looked like a heal. So the log proves nothing once a silent client has been given up.
With a sender that stays cut off for 130 s more, 151 of 256 traces were partial and marked without that condition, and 137 with it, as on 436a3c48.
A cut of over two minutes, or one in which a sender vanishes, therefore still lasts until a sender comes.

## The gate once more

Each column is one run of the week, on a machine with a load of 50 to 200. No trace was partial, doubled or unreleased. The last is an optimized debug build with the first fixes of FE3 to FE5.

| Longest wait, and traces marked | 436a3c48 | 1c7037c8 | With those fixes |
|---|---|---|---|
| A receiver pauses for 20 s | 80 s, 1,012 | 66 s, 945 | 38 s, 455 |
| A receiver is cut off for 30 s | 28 s, 727 | 90 s, 1,528 | 108 s, 1,797 |
| The bucket takes 1 s | 146 s, 2,421 | 72 s, 0 | 63 s, 0 |
| The bucket answers 503 | 211 s, 1,843 | 210 s, 1,889 | 168 s, 1,846 |
| A machine is lost | 97 s, 895, and 2,854 never output | 28 s, 3,520 | 100 s, 3,668 |
| Marked in all | 8.2%, or 11.2% with those | 9.1% | 8.9% |

**The gate is still missed.** Only the 42 s of the fourth row are a gain of the code. The other differences are mostly chance: whether a Collector with gRPC's defaults was connected to the receiver that failed.

- **The 503s were counted twice.** The break and the refusals in it each passed on the 58 s in which the logical clock had stood still, so gRPC channels were assumed to have backed off for 118 s. A break that ends together with refusals, by both clocks, now passes that time on alone.
- **The cut and the lost machine.** In the runs of 90 s and more, a Collector stayed at the failed receiver for 31 or 45 s, and its traces then waited for one backoff. The plans had no overdue Collector.
- **Nearly half of the marks follow the lost machine**, which is replaced at a new address with no `--failover`. A quiet sender's connection to the old address would hang, so all traces are marked for ten minutes ([71](bugs/71-receiver-not-replaced.md)).
- **Pods that exited just before a fault** count as stuck, and prolong its marks: from about 30 s to 76 s in the pause at 1c7037c8. Ending that needs a note of which Collector has forwarded each resource.
- **The slow bucket's aim of 25 s needs quicker acknowledgements.** With answers after 2 to 5 s, a Collector with ten requests in flight really fell 35 s behind. One refusal at the start added 20 s, as the queue must pass the end of that wait too.
- **The 35 s of a lost machine were not worked on.** With `--failover 10s`, a request can fail for the third time at 10 s and then rest for 16.9 s. With the reach that is 32.9 s, which leaves 2.1 s for what takes 1.7 to 2.6 s without a fault.

A late sender now counts from its first late request, if that follows a pause and it has just been steady. Before, one whose requests were 5 s apart let traces through for 15 s more.
An independent reading found that the first form was late at every invocation of a suspended Collector.

### No detector was deleted

Each was switched off in one build, and its cases were run once on the real program. The two that broke held with the detector on.

| Without | Held | Broke |
|---|---|---|
| The whole wait for senders' queues | IN2, NG8, IN3 with a restart | IN3 with an outage: 207 of 815 traces partial, 190 of them unmarked |
| The verdict on the receiver's link (`uplink`) | NQ3, two cases of NQ1 | NQ1 at 6 Mbit/s: 3 of 603 partial and unmarked |
| The fastest clock | NS12, NG9 | |
| The rhythm of a sender's requests | NI5 | |

The last two are about 200 lines, and stay for now. Each has a unit test that the progress of senders cannot pass, by reading: it sees no queue under 5.5 s, and takes one of constant length for usual after a minute.

The parts of the wait for queues were then switched off one by one, in the rig that knows what is queued (`cargo test -p etg-receive sender_queues`). The rig has no progress of senders, which sees a queue only from 5.5 s on, and only for a minute if its length stays the same.

| Without | Tests that fail | The worst |
|---|---|---|
| `recovery` | 8 | 128 s of a fault's queue are missed |
| `rhythm` | 1 | A queue that keeps its length of 60 s is missed altogether |
| `fastest_clock` | 1 | 16.7 s of a queue behind scattered clocks are missed |
| `cut` | 1 | A cut-off Collector's own traces do not wait for its queue |
| `doubt` | 2 | Traces wait for queues that do not exist |

## The two events by themselves

The week's cut receiver and lost machine were run alone, at 8,000 spans/s on a machine with a load of 90 to 140. The receiver that fails is now always that of a Collector with gRPC's defaults, where the week draws one at random. Each row is one run. No trace was partial.

| A receiver is cut off for 30 s | Longest wait | Marked, of about 2,620 |
|---|---|---|
| 436a3c48 | 110 s | 2,018 |
| ce759fd7 | 106 s | 1,951 |

**So the release's 28 s were chance, and the wait for steady senders costs nothing here.** Counted from the cut, the plans and the Collectors' logs show this:

- The receiver is back at 32 s. The Collector has stayed on its connection, and is heard at 37 s. Its last request has failed at 35 s, and rests until 54 s.
- Its traces wait until 89 s, which is the longest backoff of 45 s and a reach. One resource is never heard again, so its traces wait and all are marked until 102 s, when a gRPC channel would have retried too.
- The week's "shipped" Collector lacks `force_attempt_http2: false`, so it is not what `deploy/senders` has. It went on failing until 52 s.

**No evidence can end that wait sooner.** A request that rests sends no packet, and the Collector's other consumers empty its queue meanwhile. So a Collector that has caught up looks like one that still holds a request, until that is retried.
Ten requests in flight would show that none rests, but only if it has no more than ten consumers, and a Collector that has caught up seldom has ten. Counting only tries that hang would save 7 to 20 s, but a receiver that is cut off from its log refuses at once. Only a declaration helps.

With those same Collectors, the lost machine's longest wait was 28 s on 436a3c48 and 97 s now. But 1,957 and 1,892 of about 4,500 traces were not out when the runs ended, as the Collector with gRPC's defaults stayed at the lost address throughout.
The 97 s were not traced in the plans. In that run a Collector with HTTP's defaults was there too, whose tries hang for 30 s, and in the other none was.

| A machine is lost, and the Service keeps it for 45 s. Two Collectors of `deploy/senders` use HTTP, and two gRPC with all addresses | Longest wait | Later | Marked |
|---|---|---|---|
| Nothing is declared | 51 s | 26 s | All |
| `--failover 10s --sender-retry 10s` | 21 s | Under 9 s | None |

These two are of ce759fd7, and the second took 21 s again with the pings. In it, the Collectors' last failure came 3.3 s after the loss. Without a declaration, `etg` assumes their defaults: 30 s for a try over HTTP, and a quiet sender that [may yet go there](bugs/71-receiver-not-replaced.md).
`--failover` alone still assumes the default backoff, which is why it took 35.4 s. **The shipped configuration rests for 1.5 s at most, so it makes `--sender-retry` true as well**, and its file and the chart's values now say so.
The chart cannot declare that by default. With any other sender, traces would be partial without a mark.

## A request that is overtaken

NQ1 at 6 Mbit/s left 1 of 602 traces partial without a mark, in three runs of 436a3c48 and ce759fd7. One run with the pings and the narrower rule for thin traffic had none, which proves little.
That trace began 4 to 9 s after the link became slow, and the Collector's first uploads time out at about 9 s. So its span was probably in a request that later ones overtook, for whose retry only the Collector's own traces wait.
[A patch](collectors-timeout.patch) has all traces wait for that retry. It was neither compiled nor run, and applies to the commit that adds it.

## Over 4,096 silent senders

Plans only count those, and the leader took one off for each that was heard. A sender that was noted twice, as after a relapse, was counted twice, and a new leader knew none of them. Such a silence never closed.
The leader now learns who is unheard from the log's notices, also from those that it replays, and closes the silence when none is left (`planner/src/unheard.rs`).
