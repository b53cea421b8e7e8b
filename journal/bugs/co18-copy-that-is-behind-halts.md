# CO18. A copy that was 1 s behind was taken for truncated

**Status:** fixed

**Found by** an independent check of the connectors.

**How it showed.** Two collectors read a lagging copy. When the one with the fresh copy was killed, the assembler halted: "has shrunk".

**Cause.** A collector called every file shrunk that was shorter than a cursor, although another machine had made that cursor. Two such answers outvoted the dead collector.

**Fix.** A collector says `Shrunk` only of a file that it has seen longer, and otherwise `Short`. Short copies halt the work only if every collector has looked and found a change, or one has seen the file change. Until then the stream counts as unavailable.

**Option that was not taken.** Waiting while the short copy grows. A copy that is made in rounds stands still between them, and a truncated file grows too.

**Cost.** If a file was truncated before any running collector saw it, and another collector is down, the work waits instead of halting. The status says that the copies are shorter than what was read.

**What remains.** If the collector with the longest copy is taken off the list before the others have caught up, the work halts. It goes on at a restart once they have.

**Tests.** `copies::copies_that_are_behind_do_not_outvote_the_collector_that_had_more` in the simulator, and `a_copy_that_was_never_longer_is_not_said_to_have_shrunk` in `etg-source`. `refusals::a_stream_truncated_in_mid_run_stops_the_work` still passes.
