# Retention waits for the exporters

**The problem.** `etg up --forward-to` deleted traces that it had not sent ([bug 500](bugs/500-retention-overtakes-an-exporter.md)), and could hide that
([501](bugs/501-first-export-hides-a-loss.md)). The options below were weighed on paper. Only the chosen ones were built.

## Where the pin is

| Option | Why, or why not |
|---|---|
| In the exporter's report for `etg status` | It is deleted at a clean stop, is not synced, and stores of version 10 have no position in it |
| In an object of its own | Two writes that must be ordered, and existing checkpoints would pin nothing |
| **In the checkpoint itself** | One write, and it holds for existing stores. The Kafka exporter, whose checkpoint is in Kafka, saves a copy after its commit |

`raise_low_watermark` reads the pins, so no caller can pass one. That takes a listing, and five requests for each exporter, and only when a step is due.

## What could stop for ever

- **A trace that the backend always refuses.** To copy it aside after some failed retries was the first plan. But failed retries are limited to about ten a second, so a backend that
  refuses one tenant's traces would still have filled the disk. A trace is therefore copied when it first fails by itself, if the backend has accepted any later span. That needs no further request, and follows
  from the saved backlog, so it survives a restart. A backend that refuses everything gets no copies, which would double the disk's use.
- **A full disk.** Checkpoints may use its last 256 KiB. Copies may use half of that: if one cannot be written, its trace stays in the backlog and sending goes on.
- **The log's budget** follows the free space down after a minute. An overdraft would have shortened the lookback and so cut traces short. The leader keeps the budget while the store is overdrawn.
- **An exporter that is gone.** An operator retires it. A time limit would be a silent loss under default settings.

## Counting a loss

The leader could read the parts before it deletes them, but would decompress gigabytes on a full disk. The plans already have a running total of traces. So an exporter keeps the total before its
position, and subtracts that from the total at the low watermark. Spans in the backlog are counted as spans.

## What is left

An independent check filled a disk of 40 MB, on which the log can hold about 40 s of its traffic, and kept the senders out for 75 s. Once the backend was back, their retries stopped the log, while half of `--retain-size`
was still kept. Exported traces now give way to a full log entirely. That did not save that run, as the log can take only 18 MB of that disk. A log that cannot hold the senders' queues still stops ([bug 902](bugs/902-backlog-after-a-full-disk.md)).

Copies that are set aside have no limit. `etg status` counts their spans, and an operator can delete them.
