# From deciding to the backend

**The problem.** After a lost zone, 450,000 held rows are released within seconds, and the exporter fell 7 s behind the finished windows. Error traces also waited behind giants and sampled traces, and an export by tenants took several times the CPU of version 15.

**The method.** The output of `target-zone-lost`, `-large` and `-flood` at 2M spans/s was recorded with the time of each write. It was played back into the lab's long-tailed bucket, with one exporter and the lab's backend.
The machine had 32 cores and a load of 60 to 140, and each figure is one run. So differences of a tenth mean nothing.

## The exporter's limit

6.3 million spans in 484 parts were all there at the start. The rates are those of the wave's windows, whose parts have 20 MB in 30 pages.

| Exporter | Spans a second | All parts |
|---|---|---|
| Before | 600,000 to 690,000 | About 14 s |
| Before, with 32 parts ahead in place of 8, at the highest load | 410,000 to 520,000 | 16.7 s |
| **Accepted batches are dropped at once, and a part's sections are fetched together** | 730,000 to 770,000 | 13.1 s |
| The same with 16 pages cut at once in place of 6 | 570,000 to 720,000 | 13.2 s |
| And with 128 MB of batches | 770,000 to 820,000 | 12.3 s |
| 16 parts ahead | 670,000 to 690,000 | 12.8 s |

**We guessed that one of these bounds was the limit, and none is.** So all stay as they were. No thread was busy for over a quarter of the time, and the lab's backend took one core.
The exporter took 5.7 µs a span, of which two fifths were in the kernel, or 4 cores at this rate. On a machine so busy, each of its hand-overs between threads waits for a core.
Beyond that lie the 32 requests of 1,140 spans, which allow 1.2 million spans a second at 30 ms. More takes `--shares`.

An incident outputs 300,000 spans a second. A wave is released oldest first, so the longest wait does not grow while the exporter does twice that.

What did stop it is in [KE8](bugs/ke8-exporter-stands-still.md).

**The ordinary path.** In the flood, a part's traces were at the backend 0.2 s after it and all earlier parts were stored, 0.4 s at p90 and 0.7 s at most. That is half a poll of 50 ms, a round trip for the part and one for its pages, the slowest of 15 shards, and the backend's 30 ms.
A window's plan costs another round trip if the reader had waited for the window before. Asking sooner would cost requests, so it was left.

**The web UI** indexed the same recording, with its snapshots, in 21 s on ten cores. That is about 40,000 traces a second, or as many spans as the exporter sends. It is bound by its CPU, and its profile is flat.

## Deciding

This is a profile with call stacks of `target-timeouts` at 550,000 spans/s, with 76,000 held rows. The figures are samples in 10 s.

| Work | Thread | Samples | Of that |
|---|---|---|---|
| Surveys | Four helpers | 1,540 | A fifth for reading spans back from the temporary file |
| The rest of deciding | The shard's | 1,121 | Writing spans 391, finding what is due 132, freeing 112, tenants 99 |
| **Saving rows** | The shard's | 1,037 | LZ4 374, reading back 257 |

**We had expected deciding to be the long part of the slowest steps, but saving is as long, and falls into one step in ten.** So rows are now encoded on the helpers, 512 at a time.
A span whose resource is in the page already no longer has that looked at, which was up to 72 of the samples for writing. Neither change was timed by itself.

Deciding takes about 12 µs for each span that is written, so a shard releases 80,000 a second where an incident brings it 22,000. Three quarters of that time are on the shard's own thread.

| Not built | Why |
|---|---|
| Surveying the next rows while these are written | It would hide a quarter. The rows would have to leave the table meanwhile, as writing changes that and may wait |
| Hashes and tenants on the helpers | They are a seventh, and part of that is cache misses which writing would then take |
| More heaps | A tenth of these samples are for the allocator's locks. But assemblers already peak at 446 of 512 MB |

**The batches of version 16 cost nothing without policies.** With 500,000 tiny held traces on an assembler of 64MiB, version 15 took 64.4 and 65.0 s of CPU, and 610bcb1e 65.4 and 65.0. All four ran side by side on one stream.

## What error traces wait behind

These are single runs of 24 s at 2M spans/s of 610bcb1e, while threads waited for a core three quarters of the time.

| `target-` | Longest wait at the store; the backend | Cause | State |
|---|---|---|---|
| `large` | 9.7; 13.3 s | The exporter's pieces, and 1.25 s of one step for the job | Open. [One attempt](#giants-at-the-exporter) was taken back |
| `policies` | 10.6; 10.9 s | [Searches for slow traces](bugs/ke7-slow-traces-are-found-too-late.md), of 2 s once in a reach | The searches are gone in the simulator. The wait was not timed again |
| `flood` | 10.2; 10.5 s | Deciding on 13,000 tiny traces a shard takes up to 0.6 s of a step | Open |

The job's step is a survey, a sort and the writing, of about a third each, and no function but zstd has over 5%. To take it out of the others' way, a trace would have to be prepared beside the steps and be released by a later window. Its part would then no longer follow from the plans alone, unless those named that window in advance.

## Giants at the exporter

A trace's pieces arrive in order, so a job of 200,000 spans took 60 requests in a row. In `target-large`, other traces waited 9.7 s at the store and 13.3 s at the backend.

| Option | Judgement |
|---|---|
| Send the pieces side by side | The quickest for the giant too, but its spans would arrive out of order |
| Keep the pieces in memory or in a file, and read on | On paper. It needs 280 MB or a disk, and a second way to handle refusals |
| Put all but three pieces into the backlog | Built, and taken back. It is in [a patch](put-off-pieces.patch) |

With the patch, no part of the playback waited over 1.0 s for the backend, in place of 3.5 s. **We assumed that the backlog's rules would hold for spans that have not failed, and they do not.** A tester found three bugs within the hour, and none was released.

| Bug | How it showed | Cause | What a second attempt needs |
|---|---|---|---|
| SP1 | Retention deleted 585 of a giant's 3,400 spans during an outage of the backend | Later traces that were accepted *before* a piece was first tried counted as proof that only this piece is refused | To count only acceptances after a stretch's first attempt |
| SP2 | An exporter that was 109 s behind reported 14 s | Pieces that were put off counted neither as lag nor as waiting, and had no bound | A bound, and the lag from the oldest piece |
| SP3 | Eight shares took 131 MiB of a budget of 96 | Probably that second readings are outside the shared budget, which only failures had led to | To charge them to it |

So later traces wait for each piece of a giant, as in version 15.

## Tenants

1.2 million spans of 311 tenants went over HTTP to a mock that takes 170,000 a second. [The bug](bugs/tn1-tenants-beside-a-busy-backend.md) has the causes.

| The mock | Version 15 | Before | Parked readers alone | With the new rules | And a fresh start after an outage |
|---|---|---|---|---|---|
| Answers in order | 7 s of CPU | 8 s | | 8 s | |
| Answers one in 300 late | 8 s, and done after 51 s | 34 s, done after 30 s, 161 spans twice | 17 s, 30 spans twice | 9 s, done after 15 s, none twice | 9 s, none twice |
| Gives 503 for 12 s at first | 6 to 8 s | 53 s | 28 s | 26 s | 20 s |
| Takes only 10,000 a second | 9 s at 50,000 | | | 17 s, none twice | |

Version 15 stops reading during an outage. This one must read on, as a later trace may be of a tenant that is accepted, so it reads everything at least twice.
The same holds once the backend takes over a second for every request. So **the regression remains in those two cases**, at two to three times the CPU.

A rule that allows for the backend's usual latency was dropped on paper. If only a slow tenant has traffic, it would pace the reading, and a later trace of another would never be reached.
