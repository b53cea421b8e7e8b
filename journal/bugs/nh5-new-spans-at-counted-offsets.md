# NH5. After a rewind, span metrics skip the spans that stand where a file has lost its end

**Status:** fixed

**How it showed.** Plans and the end of a file were lost together. Of 1,788 new spans, 594 were counted.

**Cause.** [NT7's fix](nt6-span-metrics-after-a-rewind.md) took every record below the counted offset for counted.

| Option | Judgement, on paper |
|---|---|
| Record the files' lengths at the rewind | Producers usually append again before an operator acts |
| Compare the checksum of the old cursor | It shows that something is lost, but not from where. All records would go by their requests, and those over an hour old count twice |
| **Trust only old offsets** | Chosen. It needs no look at the file, and holds whenever the file is cut |

**Fix.** The checkpoint notes the streams' ends every ten minutes, and keeps each note for fifty. After a rewind, the records below the oldest note count as counted. All later ones go by their requests, which are remembered for an hour.
If a list of requests is damaged, the newest ends are trusted, as before.

**Cost.** Five offsets for each stream in a checkpoint. A rewind reads all lists of requests once, and looks up fifty minutes of requests.

**Tests.** `span_metrics::new_spans_count_after_a_rewind_although_they_stand_where_a_file_has_lost_counted_ones`, `ledger::tests::after_a_rewind_only_old_records_go_by_their_offsets_…`, and the case NH5.

**A longer loss.** A file that had lost more still had new spans skipped, up to the oldest note. Older notes would only move that limit, and a checksum does not say where a loss begins.
But a record that was written after the crash has ended later than all that had been counted 40 minutes before it. So each note also has the latest end of any counted request, and a record below the note counts as counted only if it has ended by then.
That needs each record's request, so old blocks are now asked for too. They have just been indexed again anyway.

**A gap.** In a file with an accepted gap, positions are numbered anew, so the block that straddled the note went wholly by its requests. Collectors now say at which byte each request begins.

**A race.** If all plans were deleted, `etg accept-gap` finds nothing and records no rewind. The leader then went by the newest plan, which on a busy machine was one of its own already, and counted 4 of 10 spans. It now goes by the plans that it has found at its start.

Their tests are `so_they_do_if_the_requests_of_the_lost_ones_are_forgotten` and `rewound_spans_count_once_although_their_lines_are_numbered_anew`.

**What remains.** New spans that have ended before the latest counted one, as after one host's clock was far ahead, are still skipped there. Nothing tells them from the old ones once those requests are forgotten.
