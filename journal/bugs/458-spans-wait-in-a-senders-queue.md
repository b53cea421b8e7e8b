# 458. An overload cuts traces short although no request fails

**Status:** fixed

**How it showed.** Four Collectors with their defaults offered twice what two receivers could write to a mock bucket, for a minute. Acknowledgements took about 2 s, and no request was refused or timed out. 83 of 357 traces were partial, none with a mark.

**Cause.** A Collector has ten requests in flight, and queues the rest. The busier two were over a minute behind. A receiver reported only how long each request had waited *for it*.

**Fix.** The receiver watches by how much the newest span on each connection falls behind, and confirms no later time (`receive/src/sender_queues`). That counts only as far as the receiver has been saturated,
and only for a connection that sends without a pause and whose spans' times advance. So a sender's own backlog, a wrong clock or a replay holds nothing back.

With that, none of 356 traces was partial over gRPC, and they waited up to 129 s. Over HTTP 79 of 322 still were, because a Collector there keeps opening connections. So a new connection
takes over what is known from the last one with its first resource. Then none of 334 was partial. Each figure is from one run on a busy machine.

Two simpler rules were rejected. To wait for as long as acknowledgements are slow would stop the output on a bucket that is always slow. To go by the spans' age alone would let one sender with a slow clock delay all traces.

**What remained.** A sender that fell behind while the receiver was not saturated was not waited for, nor was the part of a backlog that had built up before it came to this receiver.
Those are fixed as [IN2](in2-collector-falls-behind.md) and [IN3](in3-queue-outlasts-its-fault.md).

**Cost.** In an overload, all traces wait for the longest queue, and the page shows them only then.

**Tests.** `cargo test -p etg-receive --lib sender_queues`.
