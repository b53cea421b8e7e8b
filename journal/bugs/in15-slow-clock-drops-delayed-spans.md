# IN15 and AS3. A collector that started with a slow clock drops delayed spans

**Status:** fixed. A clock that stays wrong, or jumps back, takes version 14

**Found by** independent checks of the intake and of the assembly.

**How it showed.** A collector's clock was ten minutes behind for its first seconds. From then on, a span that was delayed for over a lookback was in no output, and its trace was called complete.

**Cause.** A collector read the wall clock only at its start, and that one clock decided whether a span counted as delayed. A clock that stayed behind had the same effect, and also removed the mark `delivered_late`.

**Fix.** The clock has two uses, whose safe sides differ.

- *Telling delayed spans.* A clock that is ahead only costs lookups. So the plans carry the latest clock that the leader has seen, of collectors, receivers and senders, as an offset from the logical clock. That also bridges a jump back, and a restart with a wrong clock.
  Senders count because all nodes may share one machine. Up to 10,000 spans a second any sender's clock counts, and beyond that the median.
- *Marks and waits.* Either error is harmful there. A collector reads its clock for each block, and is overruled only if the receivers and the block's senders agree on a later time.

**Options not taken.** Looking every span up among a day's records needs no clock. But with 1,000 failing traces a second in a shard, 2% of all healthy traces would pass the files' filters, and each would cost a request to the store.

**Cost.** In light traffic, one sender whose clock is ahead makes all spans be looked up among all records. In heavy traffic a node's clock does that, until a lookback after it is set right.
Until a store is upgraded, a collector's clock that is set back counts at once, where it used to count only from the next start.

**What remains.** In heavy traffic, a span of a host that is ahead of all nodes and most senders must be delayed by that much more. Without receivers, or if theirs are behind too, a slow clock can still remove `delivered_late`.
The trace is then marked `began_before_lookback`, as long as the expired postings show the span that it lacks.

**Tests.** In the simulator's `horizons`: `a_delayed_span_is_output_however_far_the_clocks_of_all_nodes_are_behind`, `a_delayed_span_is_output_although_only_its_own_hosts_clock_is_ahead` and `a_collectors_clock_that_is_behind_removes_no_mark`. All failed before.
