# One sender must not harm the others

Outside checks found three ways in which one sender could harm all others without breaking any limit.

## A small request that expands

Each span is pulled, sorted and stored with its own copy of its resource. A request of 430 kB, with 4,000 failing spans under a resource of 500 kB, made
1 GB of output, so that retention deleted every earlier trace. One of 940 kB would have made 800 GB, and stopped the output for good.

| Option | For | Against |
|---|---|---|
| Store each resource once | It removes the cause | It changes replies, the sorter and the parts |
| Limit the size of a resource | Simple to explain | The cost is a product, and 300,000 spans under a modest resource are as bad |
| **Limit the product** | It bounds exactly what is paid for, and needs only the walk that validates a request | A large batch under a large resource is refused |

The limit is 128 MiB. It admits a Collector's usual batch of 8,192 spans under a resource of 15 kB. Receivers and collectors share the check, so it also covers
Kafka and files, where such a record is skipped. Both requests above now get a 413, and other traces wait at most 7.0 s. A request just under the limit,
with 4,300 held traces under a resource of 30 kB, left the nodes at 32 MB and other waits at 7.3 s. Storing each resource once is still the better cure.

**A wrong guess: bytes are not the whole cost.** A resource's fields are copied in runs, and protobuf allows any number of them between its scopes. A request
of 38 kB in gzip, with 30 failing spans under 1.9 million runs of two bytes, stayed under the limit. It took 14 s of a collector's CPU, and other traces
waited 24 s. No encoder writes more than two runs in a message, so each further run now counts as 1 KiB. Requests with 7 million empty spans, attributes or
events, or with 140,000 links, did no such harm.

**What remains.** A request of 290,000 tiny failing traces is legitimate, and is real work for an assembler. On an overloaded machine, six of them, 8 s apart,
made other traces wait up to 12 s.

## A bad span that marked every trace

Whatever could not be decoded used to mark all traces near it as `near_skipped_record`, since it might have belonged to any. One bad span every 5 s thus marked 50 of 50
traces of another service. A mark that every trace has tells nobody anything.

Most bad spans still have a readable trace ID. Such a span is now indexed and pulled like any other, and marks only its own trace, as `undecodable_span`. The same
check then marks 0 of 49. A receiver turns a span with an invalid JSON value into such a span, and tells the sender which field was wrong. Before, it dropped
the value and reported success, so that `"code":"ERROR"` made a failing trace vanish.

The price is that input without a readable trace ID is counted in the status, and marks nothing. That includes a whole record of Kafka or of a file that is
skipped for its size, although its spans may be valid. A trace can then lack spans and have no mark.

## A flood of warnings

Resetting HTTP/2 streams made a library write 70,000 lines of log in 10 s. Our own warnings had rate limits, but a library's did not.

Silencing libraries would hide real faults, and one limit for the whole log would let a flood hide every other message. So in a process that serves a port, each
statement that logs has a limit of its own: five lines at once and then one a minute for a library, and 200 and then one a second for ours. The next line that
passes says how many were left out. After 70 s of seven kinds of flood, the log has 16 lines.
