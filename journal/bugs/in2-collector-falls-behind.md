# IN2. A Collector on HTTP/1 falls behind unseen

**Status:** fixed

**Found by** an independent check of the intake.

**How it showed.** A real Collector with its defaults got 55 small requests a second, before a bucket of 100 ms. Nothing failed. Within a minute, 261 to 288 of 662 traces were partial and unmarked. Over gRPC none was.

**Cause.** A receiver held time back for a queue only while it counted itself as saturated ([458](458-spans-wait-in-a-senders-queue.md), [920](920-slow-acknowledgements-throttle-a-collector.md)). Ten requests in flight
counted only on one connection, or at 256 KiB each. Over HTTP/1 each has its own connection, and behind a balancer each receiver sees only a few.

**Options.**

| Option | Why, or why not |
|---|---|
| Count requests in flight by address | A healthy balancer always has ten, and a Collector that is spread over three receivers never has |
| The writer's test, by which a request follows an answer at once | Behind a balancer it mostly follows another receiver's answer |
| A usual lag for each resource | One of thousands comes too seldom to show a queue in time |
| **A sender's lag grows while it waits for this receiver's answers over half of the time** | That holds for one request in flight, and for ten that are spread over a dozen receivers |

**Fix.** Such a sender has a debt of its own (`receive/src/sender_queues/track.rs`). A sender is followed in three ways at once: by its connection, by its first resource, and as the group of connections and resources that
requests have linked. With that, none of 662 traces was partial. `etg status` now names the queue.

**Cost.** All traces wait for that queue. A sender that replays spans more slowly than they were made, and without a pause, looks the same. So the debt is capped at a minute for each request in flight.

**What remains.** See [the limits](../../crates/senders/README.md#senders-queues). Beyond the cap, traces are not marked.

**Tests.** `queues::a_collector_that_falls_behind_without_any_fault_is_waited_for` in the simulator. `sender_queues::tests_with_senders` has each kind of connection with one receiver and three, and the senders that must hold nothing back.
