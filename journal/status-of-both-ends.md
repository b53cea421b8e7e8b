# A status that sees both ends

## The problem

Outside checks found `etg status` showing a tick while receivers refused 92% of requests, while a receiver was gone, while an exporter had died 32 times on
one trace, and while the page answered 503. The verdict came from the planner alone, which sees only the way from the streams to the store.

They also found the data folder larger than stated. A quiet store counted 3.7 MB where the disk had 31.6 MB. The index took 1,758 MB beside 508 MB of
traces, where we had promised twice. Reports of rejected traces took 25 MB under a limit of 1 MB.

## How the leader learns of readers

Receivers already report through the log ([receiver-outages.md](receiver-outages.md)). For exporters and the page's index there were three options.

| Option | Why not, or why |
|---|---|
| Judge an exporter by its checkpoints | The Kafka exporter keeps those in Kafka, and the index in its own file. A checkpoint also cannot say what is wrong |
| Readers serve metrics, and the leader asks them | The leader would need their addresses, and they a port. People start `etg query` on laptops |
| **Each reader replaces one object in the store** | Every reader can reach the store already. The price is that `etg query` now writes to it, if it may |

The leader judges a reader as absent when its report stops changing, so no clocks are compared. The hard part is telling a dead reader from a retired one.
One that gets SIGTERM deletes its report. A killed exporter is missed until `etg status --forget`, because nothing else would reveal that a backend gets no
traces. A killed index is forgotten after five minutes, because whoever uses the page sees that for themselves.

## One trace on which the backend fails

An answer of 500 does not say whether the trace or the backend is at fault. Giving the trace up would lose every trace during a backend's outage. Retrying it
for ever blocks all others. Only another request can tell the two apart.

- An empty request proves nothing, as backends accept it without touching their storage.
- Sending an accepted trace again would duplicate its spans in the backend, and there is none to send just after a restart.
- **The next traces** are evidence that costs nothing. So the trace is set aside, and is given up only after five failures that each directly follow a success.

An outage of the backend gives no such failures, and loses nothing. What remains: more than 16 MB of consecutive bad traces look like an outage, and do block
the export. So does a trace that the backend always answers with 503. The status shows both.

## Bounds

- Retention counts each object in blocks of 4 KiB, in a bucket too, so that a plan means the same everywhere.
- Low watermarks can never be deleted, because their numbers must have no gaps. In a folder the old ones are now emptied.
- The index has a limit of its own, and drops its oldest traces at half of it. Making it smaller is the better cure, and is still to be done.

## Naming the right culprit

A second check found the status silent about a dead or cut-off collector or assembler, and saying "No fault is present now" while the leader was
cut off. The verdict comes from one planner, which knows only what delays its own tasks. So the observer, which asks every node, now adds a
warning for each faulty one, and supplies the cause of overdue output. The tick stays while others do the work, since traces are then on time.

A node without work never finds its way to the bucket cut. Each assembler therefore tries the store every 2 s, which costs about 2 cents a day on
Amazon S3 and also shows a slow store. Collectors are too many for that, and are pinged only when someone asks for the status. A node counts as cut
off only if another one succeeds.

Receivers were blamed for every outage, also for those that the planner records when collectors cannot read the log. Those are now `source_outage`.
A new leader does not know which kind it has inherited, and still names the receivers for the rest of that outage.
