# An async Kafka client that asks each broker once

**Problem.** The first client used blocking sockets and asked about one partition at a time. A review found two consequences. With a
broker paused, a collector's only thread was stuck, and `/healthz` took 3.8 s; so when one broker of three was killed, healthy nodes were
blamed. And finding the ends of a topic took two requests to the leader and one to each follower for every partition, so load grew with
partitions and not with traffic. The client also had no OAuth, which is the usual way into hosted Kafka.

The reasons for having a client of our own are in [Reading Kafka](kafka.md), and have not changed. All figures below are from one
machine with 32 cores and a load of 30 to 50 from other programs, with Apache Kafka 4.4 on loopback. To repeat them:

    cargo test -p etg-kafka --test brokers -- --include-ignored --nocapture

## Requests that can be dropped

The engine drops a future whenever another broker has answered first, or its time is up. A request that is dropped halfway leaves its
connection unusable. These options were weighed by reasoning; only the last was built.

| Option | Verdict |
|---|---|
| Close the connection of a dropped request | A broker that needs longer for TLS and SASL than the caller waits would never be reached |
| One connection to a broker, with pipelined requests | A broker answers in order, so high watermarks would queue behind megabytes of records, and behind a quota |
| **A task for each request, and small pools of connections** | Chosen. The task finishes whether or not anyone waits. Fetches have a pool of their own |

A request for high watermarks waits for 1 s, or twice as long as the broker's last answer took, and then puts the broker in backoff.
A fixed limit would shut out a distant broker for good. Any answer ends the backoff, also one that nobody waits for any more.

## High watermarks

A call makes one Metadata request to each of up to five brokers and goes on once a quorum agrees. It then sends one ListOffsets to each
broker, which covers both the partitions that it leads and those for which it must confirm the leader. The first client confirmed after
the leader had answered. That order is not needed: every answer is given after the call began, which is all that the planner relies on.

The first client believed one broker's metadata, and moved to the next broker when in doubt. Now the answers are merged, and for each
partition the highest leader epoch wins, also over earlier calls. So a client that has heard of a new leader never returns to the old one.

With 512 idle partitions on three brokers, a call takes 12 ms and 2.4 ms of CPU. At one call every 0.4 s that is **0.6% of a core**.

## The size of a fetch

A fetch cannot name the offset at which to stop, and a broker cuts its reply in the middle of a batch. So the size is estimated from the
bytes for each offset and the batch sizes of earlier fetches. The table shows how many times a backlog was fetched when it was read twice,
in intervals of 6.8 MB that start and end within batches, with the 2 MiB fetches of the smallest budget. The ideal is 2.

| Rule | Batches of 16 KB | 600 KB | 1 MB |
|---|---|---|---|
| The offsets that are left, plus a sixteenth; otherwise whole batches | 2.01 | 2.43 | 2.97 |
| The rest of an interval is rounded up to whole batches too | 2.01 | 2.30 | 2.73 |
| Large batches of uneven size come one at a time | 2.01 | 2.28 | 2.64 |
| **And each batch gets a thirty-second more room** | 2.02 | 2.22 | 2.33 |

The third row was a wrong guess about the cause, although the rule was kept for producers whose batches do vary. A log of every fetch showed
that the batches were even, and that a fetch for two of them was often some ten bytes short of the second. What remains is the batch at
each boundary between intervals, which both sides need. With zstd and batches of 100 KB the figure is 2.08. Small intervals of 64 partitions,
read once while the broker already has more, are fetched 1.08 times.

One reader indexed 290 to 410 MB/s in those runs. A fetch is 2 MiB with the smallest budget and 8 MiB from 256 MiB on, so over a slow link
one reader gets that much for each round trip. That was not measured. Fetching ahead was not built, as the planner already reads several
intervals of a partition at once.

When the intervals of one broker need more than its share of the 2 to 4 MiB that a call may fetch ahead, further fetches follow as the
caller takes the readers. Dividing the share evenly would cut off a batch in every partition.

## One zstd budget for four readers

A lock around large decoders could deadlock: a reader may hold the indexer's lock for giant records while it waits, and the other way round.
Instead, a reader that gets 512 KiB into a batch frees the other large decoder, whose owner starts its batch again. Readers seldom pause
within a batch, so this should be rare.

## TLS stays with OpenSSL

rustls reads no encrypted keys. A further crate would decrypt PKCS #8, but not the older PEM encryption that `ssl.key.password` also
accepts. And librdkafka links OpenSSL into the program in any case, so nothing would be saved.

## OAUTHBEARER

The login message is one line, so it is written here and not by `rsasl`, whose callbacks cannot wait for a token. The settings have
librdkafka's names. It has none for a token in a file, so that follows Java's client: a `file:` URL as the endpoint. The tests use a real
broker that checks signatures against a JWKS file, and tokens that expire after 6 s.

The exporter, the generator and `etg verify` use librdkafka, and refuse OAUTHBEARER with a message that says so. Its own OIDC needs libcurl,
which would be a further C library to build, and cannot read a file. Its callback for tokens could be given ours; that was not done.

## Size

The crate grew from 1,377 to 1,907 lines of code, not counting comments, blank lines and tests. The aim was for it hardly to grow. OAuth, the
connection pools, and requests for many partitions with an outcome for each account for most of that.
