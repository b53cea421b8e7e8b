# Sending held traces early

**Problem.** One moment did two jobs: the release decided both that a trace is whole and when its user gets it. A span that nothing announces can be at any sender, so every safe rule makes all traces wait for the slowest.
With a killed receiver, traces were whole on the page after 7 s and in the output after 25 s. Backends merge spans by trace ID, so their users need not wait for the release.

## Who remembers which spans were sent

The page's snapshots already have a held trace's spans. The hard part is to send each once. All of these were weighed on paper, and only the last was built.

| Option | Judgement |
|---|---|
| The exporter keeps the hashes of the spans that it has sent | It needs no change of the table. But two minutes at 2M spans/s with a fifth failing are 46M spans, and every handover of a share would forget them. A retry reads the store again, and must find the same spans |
| The exporter reads the last snapshot again at the release | One window releases traces whose snapshots lie in hundreds of parts |
| The table records how far each stream had come at a snapshot, with a digest to check that | It is smaller for large traces. But a span's place changes when a copy comes, and spans that are taken from a sampled trace have none |
| **The table records the hashes of each piece's new spans, and marks those spans in later output** | Chosen. It takes 8 bytes a span. The exporter's whole state is a range of windows in its checkpoint, so handovers and retries need nothing new |

A span is left out only if the export has passed the trace's first piece. All that lies before a checkpoint was accepted, or is kept to be sent again. After a part that was given up, or a skip by retention, the range begins anew, and such traces are sent whole.
The same reading found that a piece could be refused, and be deleted from the backlog after its trace had been sent without its spans. [Mending](#a-piece-that-is-lost) sends those again.
An exporter that loses the flag still sends the pieces in its backlog, since it has left their spans out of what followed.

## A piece that is lost

Retention can pass a piece in the backlog, and one that was set aside can be damaged or removed. At first the export went back to an expired piece, and sent all later output again, ahead of new traces. It did not notice the loss of one that was set aside, so that trace stayed partial without a mark.

| Option | Judgement, on paper |
|---|---|
| Leave spans out only after their piece was accepted | The rest may be read and in flight before the refusal comes. And each hanging request would double all held traces |
| Never set a piece aside | One span that the backend refuses for ever would hold retention up |
| Mark the rest | The rest may have been sent long before the loss |
| **A second reader follows the export from the place of the loss** | Chosen. The released trace has all spans, and marks those of its pieces. The reader sends only those, of the traces that were held at that place, and ends once the plans say that all of them are released |

An object's name has the windows of its pieces, and the checkpoint names those objects. So a removal is noticed also by a later run.
**Costs.** The IDs in a lost object are lost with it, so all traces that were held then get the spans of their pieces twice. That also follows if an exporter is killed just after an object was accepted, or if a share with such objects is halved.
The lost spans are still counted as a loss, as the exporter cannot tell which of them were pieces. If retention has deleted the released trace too, nothing is left to send.

## Giant traces

A trace of over 64 MiB gets no snapshot, since other traces wait while one is written, and so it got no piece. Without that limit, a trace that grows to the cap of 512 MiB in ten pieces would be written 5.5 times.
Its pieces now have only the new spans, and a note by which the page and `etg show` ignore them. So it is written once before its release, although each piece still reads all its spans.

## How the table knows

It must cost nothing when unused, so the table must know whether any exporter wants pieces.

| Option | Judgement |
|---|---|
| Always make them | Each held trace's record would double, and a growing trace be stored every 10 s |
| The leader looks for a mark among the exporters | Every cluster would pay for that polling, and nothing would order it against `etg reconfigure` |
| **The exporter appends a revision of the settings** | Chosen. A revision has all rows examined, so traces that are held already get a piece. Of two conflicting writers one is refused. The price is that this exporter writes outside `exports/` |

A limit or a `drop` policy can still meet a trace that has had a piece, if the exporter was forgotten in between. Such a trace is exported all the same.

## Which snapshots are pieces

Only that of a quiet trace, or of one that has grown for 10 s. A small cluster also shows growing traces on the page as soon as they fail, and sending those would divide traces that are whole two seconds later.

**Wrong guesses.** At first a piece was due with any span that came 10 s after the last piece. The callee of each timeout then had its trace pulled ahead and stored once more, six seconds before the release. Now a trace must also have been growing for a reach.
And large traces got pieces of their owned blocks only, as their snapshots do. The simulation showed that a span could then wait two reaches and the 10 s.

**The tenant** of a trace is that of its first error by start time, which may come after the first piece. At first that piece settled it. An independent reading objected that one exporter's flag then changed the groups, the alerts and what other exporters do.
Now the trace only notes the change, and an exporter that names tenants sends it whole to the new one.

## Tests

The simulation plays exporters on every run that has pieces: one that starts late, and ones that get or lose the flag (`sim/src/checkers/early.rs`). Five twists give random scenarios pieces, and seven bugs are planted.
`export::early` has real processes, among them Jaeger with a killed receiver and killed exporters.

## Through a long wait

Traces that wait for senders have a budget (`planner/src/waiting.rs`): for each assembler of 512 MB, 126,000 rows and 1 GB of spans. Beyond that no block is pulled, so no piece is made until the wait is over.

In these single runs of the tests' build, a fifth of the traces failed, and one assembler ran. The store had `--sender-retry 120s`, and one of two receivers was killed for good after 20 s, so that every trace waited two minutes from then on.
Four probe traces a second were timed from their acknowledgement to a backend, for 150 s. The machine had two to six runnable threads for each core.

| Spans a second | Assembler | `--early` | Waits of the probes |
|---|---|---|---|
| 150,000 | 512 MB | No | 127 to 141 s after the kill |
| 150,000 | 512 MB | Yes | Up to 8.7 s for 28 s, until the budget was used up. Then as without the flag |
| 60,000 | 2 GB | Yes | Up to 8.8 s for 115 s. Up to 24 s once the waiting traces were being released too |
| 4,000 | 512 MB | Yes | Up to 7.5 s, and 9.8 s once they were being released |

Probes from just before the kill took 10.0 to 11.5 s in each run with the flag. Whether the 24 s are the busy machine's or the assembler's was not found out.
The budget lasted for 840,000 spans. So two minutes at 2M spans/s would need about 25 GB of assemblers' memory in all, which was not run.
