# A receiver's fault is an outage

## The problem

An outside check on nine machines killed, paused and cut off receivers under load. The log lost nothing that had been acknowledged, but every such
fault left traces partial with no mark: 66 to 13,951 of them for each fault. A sender's try times out after 10 s, and its trace had left after 6 s.
With all receivers paused for longer than the lookback, 648 acknowledged spans were in no output at all. A receiver that had lost its bucket stayed
ready, and let 66,000 tries run into their timeout.

The cause was one wrong assumption: that a slot which does not grow has nothing more to bring. We had even promised that a lost receiver costs at most
3 s. That put promptness before wholeness, and the mission says the opposite.

## How the leader learns of receivers

| Option | For | Against |
|---|---|---|
| The leader probes receivers over the network | No requests to pay for | Receivers would need a cluster port, the nodes' certificates and a list of addresses. A receiver that answers probes can still have lost the log |
| Receivers note faults in their next segment | Free while they are busy | An idle or dead receiver writes no segment, so it needs empty ones, which would make windows on an idle cluster. A full disk takes none |
| One object for each receiver, overwritten | One request for each report | One read for each receiver in each cut: about $5.50 a day with 64 receivers |
| **An empty object whose name is the report** | One listing reads all. It works on a full disk, and tests the very path that matters | About $0.90 a day for each receiver on Amazon S3, and $1.10 for the listing |

Only the last was built. The prices are calculated from S3's list prices.

A report is identified by a random number for each process, and not by `--id`, because every receiver has the ID 0 by default.

## What the planner does with a report

`core/src/planner/receivers/mod.rs` has the invariants. These were the choices.

**Confirmation before release.** It is not enough to begin an outage once a receiver is found silent, which takes 2.5 s: a trace that fell due in those
seconds would already be out. So a cut covers only the time that all receivers have confirmed. That is the time of the cut before, which adds one interval
between cuts (0.4 s) to every wait. We considered the receiver's own uptime for a tighter bound, and left it: one slow write would skew it for good.

**A fixed 20 s, and then the receiver is written off.** An outage that lasted as long as the fault would let one destroyed machine stop the output for ever.
Outages in proportion to the fault would be kinder to a stall of 3 s, but we cannot tell a stall from a lost network, after which TCP's own backoff
delays requests for longer than the fault lasted.

**The clock stands still while no receiver is accepting.** The existing outages of Kafka protect the lookback only for one reach after their end. A sender
that comes back later than that would lose its span. With the clock stopped, the whole lookback is left.

**Except for a full log**, which drains only as the lookback passes. Stopping the clock there would stop the cluster for good. The traces are marked
instead. The real cure is a lookback that shortens under pressure, and until then this is a known failure.

**Marks.** After 5 s an SDK may have used up its retries. A Collector would not have, but we cannot know who was sending, so whole traces get the mark too.
A restart that takes less than 5 s marks nothing. Only wall clocks can measure that across a restart of everything, so they are used here, and for nothing
but the mark.

## A receiver that stays away

**Problem.** The outage of 20 s assumes that every sender tries the receiver within 10 s. A script with a sender that was quiet for a minute showed a trace
that came out at 86.9 s, partial and unmarked. Its other span timed out at the dead receiver, and was acknowledged elsewhere at 90 s.

| Option | Against |
|---|---|
| State it as a limit | The sender did all that the guarantees ask of it |
| Let the absent receiver confirm time 10 s late | That adds to the outage, so waits would pass 35 s |
| Record short outages all along | The status would say that output is held up, although it flows |
| **An absence, in which each span may be one timeout late** | Traces wait 16.4 s instead of 6.4 s, and all are marked |

Only the last was built. A wait ends at the later of the outage and the absence, so the longest is unchanged. The absence ends when the receiver reports again,
when one with its ID starts, or when its report is deleted after 10 minutes. A unit test had demanded that later traces neither wait for a lost receiver nor
are marked. It could not hold together with the script, and now demands that from the time of the replacement.

It is unsatisfying that an absence marks every trace, so we weighed that again. A span that a quiet sender drops leaves no evidence: its trace
has no open end, and the dead receiver cannot say whose connections it had. `a_quiet_sender_drops_its_span_long_after_the_outage` is such a trace.
Any narrower mark would let it out partial and unmarked, so the rule stays. The status now states the cost, and that a replacement ends it.

## A failover is shorter than an outage

**Problem.** On real machines, a receiver that lost power made waits of 35.3 to 35.8 s, where 35 s are allowed. A trace whose last span entered
almost a reach before the fault waited for that reach, the 20 s and another reach. That is 32 s before any work is done.

| Option | Longest wait by the rules (s) | Against |
|---|---|---|
| An outage of 17 s | 29 | It takes 3 s from the spans that are sent last, which need them most |
| No reach after the outage | 26 | The same, with 6 s |
| **Each trace waits at most 20 s longer than usual** | 26 | Plans need another list |

The last takes time only from traces that had more than they need. A span that is due at the end of its trace's reach still has 20 s, which is
two timeouts, or one and a Collector's first delay. If no receiver is left, senders do have to wait for the end, so the failover then becomes
a full outage again. Only that option was built. The frozen scenarios of a flapping receiver and of a slow bucket now pass.

## Replies that are lost

**Problem.** A cut that dropped only a receiver's packets to its senders left 62 traces partial and unmarked. A request larger than TCP's window
never arrives whole then, and its retry comes after 10 s. The simulator had missed this, because its requests always arrive whole.

| Option | Against |
|---|---|
| `TCP_USER_TIMEOUT`, or replies that stay unacknowledged | Every client that vanishes would begin an outage, and half a request gets no reply |
| Uploads that stall | The same, and a slow client would too |
| **Senders that retransmit what has already arrived, while no client acknowledges anything** | It needs Linux's `TCP_INFO`, for each connection five times a second |

A retransmission shows that the sender is alive and does not hear us. `receive/src/lost_replies.rs` has the rule. From the first one, the receiver
holds time back, and the third begins an outage. A single stray one delays traces by at most 2 s, and only on an otherwise idle receiver.
There, one client that has delivered before and then goes deaf does begin an outage, but its spans are really late.

A sender without a connection stays invisible. So does a span that is sent in the last half second of its trace's reach, just as the cut begins.

## Refusing within 2 s

A limit of 2 s on each write was the obvious way, and is wrong twice. A large segment on a slow link would fail for ever, and one slow request to a bucket,
which happens about once in a thousand, would begin an outage. Instead the reports test the path: they are small, and in a bucket each is sent on time
whether or not the last was answered. The log is unreachable once nothing at all has been written for 1.75 s. A slow write on a reachable log only holds
confirmation back, through the report's `behind_millis`.

That time is counted in the receiver's own ticks. By the clock, a receiver that wakes from a pause would refuse the very requests that had waited for it.

## What went wrong on the way

- The first clock advanced by at most 2 s between cuts for every kind of stream. `outages_that_keep_recurring_do_not_stop_the_output` then waited 27 s where
  25 s are allowed. The clock now runs on while collectors report that files or Kafka are failing, since that time is recorded as an outage anyway.
- Beyond 64 outages the oldest two were merged. With a receiver that flaps, the merged outage's end then advances as fast as time, and a reach of five
  minutes would never pass. Merging the closest two instead made recent outages coarse, and a wait rose to 35.2 s. It is now the closest two of the older half.
- `etg up` stopped its receivers with SIGKILL, which would have made every ordinary restart an outage of 20 s. It now lets them drain.
- A refusal does not move a sender that has a connection through a load balancer. The receiver now hangs up after it.

## Pending cuts in the plans

Three seeds waited 11 to 13 s because a leader died while a Kafka transaction hid records, and only that leader knew when they had entered. A plan now
records up to 64 of the cuts that have waited for over a second. Ordinary plans have none. The three seeds are frozen in `crates/sim/tests/frozen`.

## What is still out of reach

- A sender that tries a failed receiver again although others are ready.
- A quiet sender that first runs into a lost machine after 10 minutes, or over 10 s after a receiver with the same ID has started at another address.
- A sender that backs off for longer than 16 s after a total outage. Its trace is marked and its span is a late record.
- A client whose connection has never delivered a request begins no outage when it is refused for lack of memory. Otherwise a stranger's stalled uploads
  could delay and mark every trace.

## A request that the network delivers late

A check on separate machines cut the bucket off for 400 s, with senders that give up after 300 s. 29 traces came out partial and unmarked, 78 to 99 s
after the recovery. Their errors had never been acknowledged. Most likely they had waited in abandoned TCP connections, which retransmit for minutes.
We took a trace to have begun a reach before its error entered, and by then the recorded loss was over.

A longer loss would only have moved the limit, and marked more healthy traces. Instead, a trace's age by the wall clocks now counts too. A host whose clock is
behind so gets marks for longer after a loss, and at no other time.

## A new receiver that hears nothing from the log

A receiver that had never had a reply from the log reported itself as ready, on the ground that it had kept no sender waiting. If its writes arrived and only the replies were lost, the
planner took it for accepting. The clock then ran on although no receiver was, and errors got in after their traces' other spans had left the lookback. Two of 1,500 fresh seeds
showed that, and are frozen. Such a receiver now reports its fault like any other.
