# The size of the engine

The rewrite was meant to leave the crates between stream and store (`core`, `source`, `kafka`, `store`, `cluster` and
`status`) about 2,000 lines smaller. It did not. Without tests, comments and blank lines, they had 12,163 lines at commit
04489a2 and 13,049 once the new engine worked. A pass over all six crates then removed about 300. This entry records what
was tried, so that the next attempt can start elsewhere.

| Those six crates, without their tests | All lines | Code | Comments |
|---|---|---|---|
| The first engine (04489a2) | 15,849 | 12,163 | 2,024 |
| The new engine, after that pass (052505b) | 16,989 | 12,754 | 2,595 |

Holding traces, the long lookback and `etg reconfigure` have since brought them to about 20,650 lines.

## What was simplified

- A source file that no module declared any more, and a field of the planner's progress that nothing read, were deleted.
- `derive_more`, `serde_with` and `bitflags` replaced hand-written conversions to and from text, and a hand-written set of flags.
- Three pairs of types that said the same became one each: why a block ends, which offset of a partition is wanted, and
  the addresses of the nodes.
- A pull keeps its shared state in one struct, where a generic parameter and a list of arguments ran through five functions.
- The watchdog holds weak references to its steps, and the prefetcher uses `MaybeDone` from `futures`.

Splitting the planner and its driver by concern put back about 70 lines of imports, and was worth that.

## What was rejected

| Option | Lines it would save, about | Why not |
|---|---|---|
| `bitstream-io` for the Rice codes of a filter | 55 | It gives the same bytes, but for 100,000 values it wrote each in 13.5 ns instead of 3.1 ns, and read each in 6.9 ns instead of 5.4 ns. |
| SASL logins as straight-line code on the connection | 20 | Tried. The login's state machine does no I/O on the connection, which is what lets a unit test drive it. |
| Logging the status verdict in place of `wait_log` | 65 | It would work, but the fault tests check the present messages, and the log reports a delay after 1 s where the verdict waits for 3 s. |
| One way of pulling instead of two | 100 | Each is much cheaper than the other on some load: see [the trade-offs](trade-offs.md). |
| Moving the exporter's checkpoint log, or the search for followers, to its only user | 65 | The store's primitive writes and the nodes' report format would have to become public. |
| Separate crates for reading the output and for observing a cluster | 1,000 | Neither lies between stream and store, but the old figure includes both, so this would only change the count. |

Only the first two were built. The other savings are estimates from reading.

What remains is spread evenly over mechanisms that the documents promise. A much smaller engine would have to promise less.
