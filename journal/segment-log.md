# The log of requests

## The problem

A receiver may acknowledge a request only once it can be read again, and `etg` was to get there without a broker, and without
replication or consensus of its own. The store already rests on creating an object only if it is absent, so the log does
too: a slot is a series of numbered segments, and whoever creates a number has written it. `crates/log/src/lib.rs` states the
invariants. The hard part is deletion, because it makes a number free again. A receiver that has slept can then create a segment
that nobody will read, and a collector that has slept can take a deleted number for the end. Both must therefore read the
slot's floor *after* they have looked.

## Where the floor is kept

| Option | Requests to read it | Verdict |
|---|---|---|
| One object that is overwritten | 1 GET | A deposed leader that wakes up lowers the floor, and acknowledged spans are lost |
| The same with `If-Match` | 1 GET | A folder has no such write, and the test of a bucket at the start does not cover it |
| A numbered series, like the low watermarks | 1 HEAD | It grows for ever, by thousands of objects a day. Deleting from it brings the same problem back |
| No floor: check that segment N-1 still exists | 1 HEAD | A second sleeper may have created N-1 again |
| **Empty objects, with the floor in the name** | 1 LIST | Chosen. The highest counts, so floors only rise. The same listing counts the slots |

These were compared on paper. The price of the choice is that S3 charges as much for a LIST as for a PUT. A cheaper check is
conceivable: a HEAD of the floor that was last seen, if floors were deleted before their segments. A delayed retry could
create that floor again, so it was left out.

| Activity in a bucket | Requests | Dollars a month |
|---|---|---|
| A receiver that is never idle, up to one full segment each 250 ms | 4 PUT and 4 LIST a second | 104 |
| A receiver that is idle | None for the log | 0 |
| A cut each 400 ms, on one idle slot | 2.5 LIST and 2.5 HEAD a second | 35 |
| Each further idle slot | 2.5 HEAD a second | 2.6 |

The counts are asserted in `crates/log/tests/log/reading.rs`. The prices are on paper, at $5 for a million PUTs or LISTs and $0.40 for
a million GETs or HEADs. They leave out reading and trimming.

## The size limit

The leader could publish the log's size, but the limit matters most when there is no leader. Listing all segments would take
60 pages for each slot of a busy folder. Giving each slot an equal share wastes the shares of slots that were abandoned. So each
segment's header has the running total of its slot's bytes, and each floor's name has the total below it. The size is the
difference. A writer knows its own total, reads the floors after each write anyway, and reads the other slots' totals whenever
it has written its share of a sixteenth of the limit.

The newest segment of a slot is never deleted. If it counted, a few large ones could keep the log full for ever, so a floor may
rise to the slot's end, and the segment below it does not count. Shortening the lookback when the log is full was not built.

## The time to acknowledge

`cargo run --release -p etg-log --example time_to_acknowledge -- FOLDER` appends requests of 38 kB, which stand for 512 spans in
gzip. Each sender has one in flight. These are single runs of 4 s, in the development profile, on ext4 on a virtual disk, and on
a machine that was overloaded with other work. They leave out the network and the receiver's check of the request.

| Log | Senders | Median | 99th percentile | Spans/s of each sender |
|---|---|---|---|---|
| Folder | 1 | 6.1 ms | 7.4 ms | 83,800 |
| Folder | 64 | 6.1 ms | 13.1 ms | 82,800 |
| 100 ms for each request | 1 | 251 ms | 252 ms | 2,060 |
| 100 ms for each request | 64 | 251 ms | 264 ms | 2,060 |

Both figures are set by the least time between writes, 5 ms and 250 ms. In the bucket, the PUT and the LIST take 200 ms, so writing
without a pause would acknowledge at most a fifth sooner, for a quarter more requests. This disk syncs in about a millisecond, which
says little of a real one. No power was cut.

## Memory

A request of 16 MiB is fetched in pieces of at most 2 MiB and decompressed as it is read. The sender chooses zstd's window, so
the receiver compresses a zstd request of over 4 MiB anew with a small one. The guess was that this would keep a collector of
64 MiB within its budget. With four spans of 16 MiB it did not:

| Change | The collector's peak |
|---|---|
| At first | 91 MB |
| A pull of a giant span waits for its turn before it takes memory, and reads its record in pieces | 74 MB |
| A folder's segments are read into buffers of the calling thread, as glibc kept up to 6 MB for each blocking thread | 51 MB |

From a bucket the peak is 55 MB. The first change applies to Kafka too.

## How it is tested

`cargo test -p etg-log` includes a simulation of four clients with their appenders, two collectors and an assembler on a bucket
that is slow, fails, and lets writes land up to 10 s after they have failed. Appenders contest slots and sleep through the deletion
of their next number, the assembler is replaced, and the log is too small for the traffic. Each acknowledged trace must come out once,
and the log must drain. It is separate from `etg-sim`, whose streams are laid out before a run, so it has no faults of the network
or of the store's own objects. `cargo test -p etg --test program request_log` runs real processes on a folder and on versitygw.

The simulation passed 400 seeds (`ETG_LOG_SEEDS=400`). Eight bugs were planted by hand, such as not reading the floor after a write,
and each failed a test. The simulation's usual 24 seeds found only two of them, so the scripted tests beside it matter.
That simulation has since become [a kind of seed in `etg-sim`](simulated-deployment.md).
