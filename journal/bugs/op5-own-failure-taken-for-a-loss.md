# OP5. `etg accept-gap` destroyed a part because it had no room to rebuild it

**Status:** fixed

**Found by** an independent check of the operator's tools.

**How it showed.** With 1 MB in `TMPDIR`, `etg repair` recommended `etg accept-gap`, which gave up 4,717 of 14,925 traces. The streams had them all.

**Cause.** Every refusal of the assembler counted as lasting, whether it had found spans gone or had merely failed.

**Fix.** A `RebuildError` is lasting only if it comes from an answer of the store or the streams. The one refusal that is such evidence has its own type, `CallError::Lost`. While any part is undecided, nothing is given up or recommended. The same mistake was in five more places:

- A failed second attempt, or a failed guess at an earlier part, left the first attempt's verdict standing.
- A file that could not be opened was "gone" when lost plans were listed again.
- Streams that could not be read were taken to lack their spans, when choosing between a rewind and stand-ins.
- A folder that could not be looked at was taken for a missing log.
- So was a file, in the search for torn records.

**Cost.** A window that no machine has room for is given up only with `--window`, which the status names.

**An assembler that could not be reached counted as stopped**, where a rewind needs all of them stopped. In a folder each now holds a lock, which the kernel releases at its death. In a bucket the command watches the leader's heartbeat, which takes 14 s if there is none.
A paused assembler on a bucket that is also out of reach still looks dead, and so does one whose cluster does not follow its streams.

**Tests.** `gaps::nor_beside_one_that_cannot_be_reached_from_here`, `gaps::a_part_is_not_given_up_for_lack_of_room_to_rebuild_it`, `gaps::no_window_is_rewound_while_a_stream_cannot_be_read` and `location::tests` in `etg-store`.
`gaps::a_window_that_cannot_be_made_is_given_up_and_later_ones_come_out` had demanded the bug in one of its two rounds, and now demands a refusal there.
