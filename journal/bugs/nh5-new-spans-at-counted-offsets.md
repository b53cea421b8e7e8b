# NH5. After a rewind, span metrics skip the spans that stand where a file has lost its end

**Status:** fixed for a loss of up to 40 minutes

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

**What remains.** A file that has lost more still has new spans skipped, up to the oldest note. In a file with an accepted gap, the block that straddles the note goes wholly by its requests, so its records of over an hour ago count twice. A collector would have to cut that block by an offset.
