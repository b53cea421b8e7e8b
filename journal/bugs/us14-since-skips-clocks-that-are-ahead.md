# US14. `etg cat --since` omits traces whose clocks are ahead

**Status:** fixed

**How it showed.** A trace whose clock was ten minutes ahead was not printed for a time before its start.

**Cause.** The reader sought by when plans were stored, less 30 s, while the condition goes by the spans' clocks.

| Option | Judgement, on paper |
|---|---|
| Read every plan, and skip parts by their summaries | A day has 200,000 to 400,000 plans |
| One running maximum of the starts | One span from the year 2100 would end all seeking for the life of the store |
| **A running maximum that begins anew every 1,024 plans** | Chosen. A day takes up to 400 reads, 16 at a time, and a binary search |

**Fix.** Each part's summary has its latest start, and each plan that maximum. The reader begins at the earlier of this and the old result. The assembler knows a trace's last start from sorting it, so no span is parsed for that.

**Cost.** `--since` reads everything from a trace whose clock is far ahead, and from the parts of an earlier release, for as long as those are kept.

**Tests.** `terminal::cat_since_a_time_prints_a_trace_that_was_stored_long_before_its_clock_says`, `seeking::tests`, and the case US14.
