# Idle gRPC connections, and the receiver's time

## 15,000 connections

**Problem.** A receiver of 512 MB held only [about 10,000 gRPC connections](indexed-log.md#15000-connections), and most SDKs speak gRPC.

**What one costs.** A walk of the heap, with 7,500 idle gRPC connections that had each sent 100 kB, found this resident for each:

| Use | Resident memory |
|---|---|
| The library's buffers for writing and reading | 15 kB |
| Its buffer for decoding headers | 4 kB |
| Its other state, and ours | 12 kB |
| Gaps that growing buffers have left in the heap | 13 kB |

The library has no setting for any of them.

| Option | Outcome |
|---|---|
| Keep the read buffer small by splitting frames | 35 kB, measured earlier |
| Return the unused pages of the buffers to the kernel | Not built. By the table, 24 kB or more would stay, and TLS adds 8 kB and its own gaps. There is room for 28 kB |
| Our own server for HTTP/2 | Not built. We would have to defend it against every known attack on the protocol ourselves |
| **Drop the library's connection while it is idle, and restore it by a replay** | Chosen. The library still checks every frame. [`http2.rs`](../crates/receive/src/http2.rs) explains it |

| 15,000 connections that each send five requests | Peak before | Peak after |
|---|---|---|
| Half gRPC, half HTTP/1.1 | 370 MB | 95 to 100 MB |
| All gRPC | Connections were closed | 112 to 122 MB |
| All gRPC, over TLS | Connections were closed | 419 to 428 MB |

With TLS only 11 kB of each are in use. The rest are gaps in the heap, probably from the TLS library's buffer, which grows and shrinks in place.
Their whole pages are returned before any connection is closed for memory.

**What it costs.** Restoring a connection takes up to 70 µs in a debug build, and sends one more small packet. So it is done only while more
connections are open than the budget is sure to have room for, which is 891 by default. Every client is told to keep no table of headers, so
each request carries its headers in full.

**Other clients.** With a build that restores a connection after every pause, gRPC for Go, Python and Node.js, and nghttp2, each sent 5,000
requests or more without a failure. The test shop passed too.

**Wrong guess.** The window of 65,536 bytes was one more than the protocol's initial one. A new connection of the library does not grant that
byte at once, so a client that had it already broke the flow control. The window is now 65,535.

## Further clients, and what they broke

**How.** Each client below sent single error spans of up to 150 kB, up to 12 at once, without retries. It did so to four receivers: with and
without TLS, and with and without 900 idle connections, which make the receiver restore. The traces that were output were then compared with the acknowledgements.

| Client | At first | Now |
|---|---|---|
| The Java SDK 1.49 and 1.68: gRPC with OkHttp 4.12 and 5.5, and HTTP over TLS with those and with JDK 17 | No failure | No failure |
| The same over grpc-netty 1.71 and 1.84 | No failure | No failure |
| The same over grpc-okhttp 1.71 and 1.84 | **Four requests in five failed, even without restoring** | No failure |
| HAProxy 2.6 | **Up to 4% failed, when restoring** | No failure |
| The Collector 0.165 (gRPC, and HTTP over TLS), Envoy 1.40 with pings, and nginx 1.22 with `grpc_pass` | No failure | No failure |

In the last run each sent 7,400 to 13,500 requests in two minutes. All 586,435 were acknowledged, and exactly those were output.
A client on Python's `h2` then made 63,000 requests on 800 connections without a failure. It changed its settings and windows, cancelled, pinged and split its
frames at random. **.NET was not tried**, as its SDK was not at hand.

| Fault | Remedy |
|---|---|
| grpc-okhttp applies our size of 0 to the table for *our* headers ([grpc-java 12818](https://github.com/grpc/grpc-java/pull/12818)) | Replies in gRPC use no table, and none in HTTP/2 has a date |
| It also goes on using its own table | Up to 2 kB of entries are recorded and replayed. A connection with more stays with the library |
| HAProxy raises its window to the maximum after the first reply. A restored connection overestimated the window, which then overflowed | The excess is deducted from the next credit |
| A client that renews its window late was sent more than it allowed | It is asked to connect again when 8 kB are left |
| Trailers that crossed our reset of their stream broke the connection | A connection stays with the library after any reset of ours |
| A change of the size of our table was forgotten if no reply had announced it yet | A restored connection sets that size to 0 |

The last three were found by reading, and no real client showed them. So a fleet on grpc-okhttp can take 45 kB for each connection, as all did before.
To restore only clients that have emptied their table would be simpler. But a client does that only with its second request, if it sends the first
at once, and one that uses no table need never do it.

**Attacks.** A ping that forces a restore takes 32 µs of the receiver's time, or 53 µs with a full record of entries. A plain ping takes 29 µs.
A burst of resets still closes a restored connection. 15,000 connections with full records took 95 MB. When all then sent most of a
frame of 16 kB, the peak was 482 MB.

**Stopping.** On SIGTERM under the load above, all 89,122 acknowledged requests were output. So were six others, all from the client of JDK 17,
which fails its open requests when it is told to go away. A retry of those does no harm.

**Wrong guess.** A window that is raised to the maximum after a reply seemed too rare to handle, until HAProxy did it on every connection.

## The receiver's time

In `real-sale` the receivers take 2.2 floors over a whole run of 12 to 20 s, and all nodes 3.6 to 3.8 against an aim of 3. **That aim is still missed.**
On a shared machine, floors vary by a tenth between runs. So the parts below are samples of `perf`, with those of inflating as 100.
The sender speaks HTTP/1.1, and a request has about 170 spans in 14 kB.

| Part | Samples, in three runs |
|---|---|
| Inflating | 100 |
| Walking, and the keys of traces | 25 to 26 |
| Links | 4.6 to 5.9 |
| Hashing spans and trace IDs | 11 |
| CRC-32C | 4.0 to 4.8 |
| HTTP, the runtime and our own handling | 19 to 23 |
| The allocator and copies | 14 to 19 |
| Kernel: writing segments | 20 to 23 |
| Kernel: sending replies, which on loopback includes waking the sender | 17 to 19 |
| Kernel: reading requests | 4.5 to 5.9 |
| Kernel: sleeping, switching and the rest | 17 |
| All | 240 to 249 |

Each option had one run, and those on links and on the first read had three. None changes the floors measurably.

| Option | Effect on those 240 | Kept |
|---|---|---|
| Read the attributes of a span with links only if its kind does not show a consumer | -2.3 | Yes |
| A first read of 32 or 64 kB in place of 8 kB | -1 for reading, and +1 for copying | No |
| Allocate a body at once | Within the noise | No. A client could take memory without sending |
| A nap of 4 ms in place of 1 ms | -7 | No. The slowest answer went from 0.06 s to 0.11 s, and a gRPC connection gets one window in each nap |
| A write every 50 ms in place of 25 ms | -2 for switching, and nothing in all | No |
| Leave an HTTP/1.1 connection with the library between requests | None | No |
| Join a segment into one buffer, for one `write` in place of 150 | -0.6 for writing, and +17 for page faults and copying | No |
| XXH3 with AVX2, from `twox-hash` | -1.7, within the noise | No. It would be a second library for the same hash |
| CRC-32C from `crc-fast` | -1.5, within the noise | No |

Inflating and walking are half of the receiver's time, and the kernel a quarter. In the last quarter, no function has more than 3% of the whole. To reach
the aim by the receivers alone, they would have to shed over half of all that they spend beyond the floor.
