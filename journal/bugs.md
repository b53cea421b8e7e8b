# Bugs, and what found them

## Found by the simulation of held traces

Each has a scenario in `crates/sim/tests/scripted/hold.rs`, and a planted bug that undoes its fix.

- **A trace was output twice if the hold was longer than the lookback.** When its hold expired, it went out with all its spans, including
  a second error that had only just entered. The read range then let go of the first error. One reach later, the window that owned the
  second error took it for a new trace. Such a trace now stays on the list, and keeps the read range, until all that was output with it
  is owned, even if the hold has been turned off meanwhile. The checker `no_second_trace`, in 24 of the first 1,000 seeds.
- **A trace near a skipped record could lack its mark.** The distance was counted from the latest time at which the error can have entered,
  so it came out too long by the time between two cuts, which a fault makes seconds. It now counts from the earliest. The checker
  `other_marks_are_truthful`, in 9 of the first 1,000 seeds.
- **On silent streams, the loss of the leader started a hold again.** Plans saved the clock only while some span was not yet owned. With a
  hold of 30 s and a crash at 28 s, a trace came out after 55 s. The clock is now saved while any trace is held. Found by reading, and by the
  checker `wait_is_bounded` once in 6,000 seeds.
- **Raising the lookback marked whole traces as `began_before_lookback`.** An error from before the change was credited only with the part
  of the old lookback that lay before it at the time of the change. For a trace that had been held for a while, that was nothing. The
  checker `other_marks_are_truthful`, in 42 of the first 2,000 seeds once they changed settings.
- **Two assemblers could make different parts after a gap.** A held trace whose errors the gap had taken was dropped from the list as soon
  as a link to it was pulled, and only a false match of a fingerprint pulls such a link. Found by reading, and shown by the checker
  `parts_are_reproducible`.
- **A leader that had fallen behind could stall the cluster for good.** Another leader had finished its window, and retention had deleted
  the list of held traces before that window. It asked for the part again and again, was told that the list was missing, and never
  made the next plan, by which it would have learned that it was behind. It now looks for the part in the store. The checker
  `progress_after_faults`, once in 25,000 seeds.
- **On quiet streams, a trace that a link had settled waited 1.2 s for the next plan.** While traces are held, each cut with new records
  now closes a window. The checker `wait_is_bounded`, twice in 25,000 seeds.
- **A new leader could store a plan that every node then refused as damaged**, which halted the cluster for good. Its first block had a vaguer
  time than the block before, so `looks_back_from` lay before `reads_from`. The checker `nothing_looks_damaged`, once in 40,000 seeds.

## Found by the simulation of the engine that cuts, indexes and plans

None of these gave a wrong answer. Each has a scenario in `crates/sim/tests/scripted`, and a planted bug that undoes its fix.

- **Retention deleted windows before their age.** A plan recorded the time of the last cut, not the time at which it was made,
  so a window could seem older than it was by the time between two cuts. The checker `kept_for_its_age`, in 8 of the first 400 seeds.
- **A backlog of between one and two times the collectors' memory was fetched 14 times.** A window grew to take in a backlog
  only beyond twice their capacity. Below that, every window of the lookback read the excess again. A window that holds a
  backlog now grows from half the capacity on. The checker `reading_is_bounded`, once in about 80 backlogs.
- **One lagging copy of a file halted the cluster while the other collector was shutting down.** Its refusal was not counted
  among the collectors that had not looked. The checker `no_needless_halt`, once in 20,000 seeds.
- **An end that no readable copy reached was taken back only if the short copy was asked last.** Otherwise traces waited until
  the longer copy was back. Found while writing the scenario for that mechanism.

Checkers and generators that were changed along with that engine are listed below. [An independent reading](changed-tests.md) found the first
three changes sound. Two others hide real weaknesses, which the guarantees now state: after a fault, a reach can start again at the end of a
transaction, and collectors with too little memory read the streams many times. The limits of 8 spans in a record and of 10 s for a shutdown
(the default is 25 s) leave less tested than real use has.

- `never_before_the_reach` also accepts a reach in lines that is counted from a trace's first span, if there is no lookback.
  That is early output, and the same proof that `never_before_proof` has always accepted.
- `named_reach_covers` and the count of early traces went with the counts that they checked. The count of all traces is now checked.
- The calm limit on waits went from the reach and 2 s to the reach and 1 s.
- An open transaction used to be an outage, and waits were counted from its end. Now they are counted from one reach before its end.
  Only in a run with a fault does one that opened within the trace's reach still count from its end.
- Three faults of the new generators were mended after seeds had failed, all by slow but steady work: OTLP records of any
  number of spans (now 8), OTLP items in replies of 25 bytes (now 150), and a shutdown without the time limit of `--drain`. The
  traffic after a backlog was thinned to one error a second, also after seeds had failed, as it had by itself exceeded the collectors' memory.

## Found by the simulation and by fuzzing

- **A copy of a stream that stopped growing held up all traces.** Its collector kept answering that nothing was new. After
  four silent rounds the planner now asks another. Simulation, 8 of 3,000 seeds.
- **A planner cut off from most collectors did not hand over**, and a trace waited 3.6 s. Progress on any stream counted as
  a pulse; now the oldest step counts. Simulation, seed 24,421.
- **A collector ten times slower kept its share**, and a trace waited 3.1 s. No call was ever late, as its own answers
  raised the patience. Each node's latency is now compared with the others'. Simulation, seed 59,792.
- **A reply with an impossible position crashed the assembler.** Scans and pages of a pull are now checked. Fuzzing of
  replies, with random inputs.
- **A plan with a right checksum and impossible content crashed the planner**, for example one without blocks. It now
  halts and names the plan. Fuzzing of objects, with random inputs.
- **A forged turn in a plan overflowed**, which the check above had missed. Fuzzing of objects, with coverage.
- **An error span that was retried after an outage lost its trace's earlier spans**, unless the horizon made up for it.
  The reach began anew only for looking ahead. Now what enters within it counts as being from before the outage.
  Simulation, seeds 1,000,000,510 and 1,000,000,920.
- **With both reaches, a trace waited the reach and 2.2 s.** A window that time had proven was left to grow for another
  second. Simulation, seed 1,000,000,600.
- **One fault of the planner made a trace wait over 10 s.** The store's clock was saved only with new lines, so after a
  change of planner in a silence the wait began nearly anew. While a trace can be waiting, a plan now saves it every
  0.6 s, or 1.2 s if lines are coming. Simulation, seed 1,000,004,722.
- **A planner cut off for 1.9 s made a trace wait 11.2 s.** It took its slow scan for an outage of the stream, and began
  the reach anew. A stand-in now makes its first plan at once, which overtakes it. Simulation, seed 1,000,009,182.
- **That fix made stand-ins overtake each other after a real outage**, and a trace waited the reach and 2.2 s. Now only
  one whose senior is silent hurries. Simulation, seed 1,000,010,390.

## Found by measuring the horizon

- **A horizon a little too long for a collector's memory was read again in full, twice a second**, and nothing said so:
  113 times the streams, at 64MiB with the default minute. The cache dropped the block used longest ago, which is the next
  to be needed. It now drops the earliest, and warns. See [late-spans.md](late-spans.md).
- **A reach of 5 minutes did not fit the default budget**, and the streams were read 206 times. Indexes had only half of
  the memory for data, and nearly a quarter of theirs was room to grow. They now give that back when crowded, and take
  what a topic's newest bytes cannot use.

## Found by fault runs (`etg bench faults`)

None gave a wrong answer. Figures are in [takeover.md](takeover.md).

- **With all collectors silent, the log did not name the stream**, as a call failed only once all 64 had timed out. It now
  says so after 3 s. `all-paused`; with 4 collectors it passed.
- **Two planners worked side by side for as long as they could not hear each other**, and nearly doubled the reading. The
  stand-in now yields to new plans in the store. `planner-half-cut`, by its bytes read.
- **A planner back from a cut read a whole window of old lines** after its stand-in had stepped back. It now looks at the
  store first. `planner-deaf` and `planner-mute`.
- **Four silent collectors took 1.5 s to get past**, and a planner counts as stuck after 0.9 s. `stream-paused`.

## Found by the tests of OTLP

- **Records of 280,000 failing spans broke a collector's 64 MiB**, with 70 MB. Their indexes grew by doubling, and the last
  one stayed while the next was built. A test with real processes; see [otlp-in-place.md](otlp-in-place.md).
- **The sorter could swap an empty item with the next**, once it kept the order of equal keys. Its property test.

## Found while adding buckets and retention

- **`etg repair` could change an emitted trace** if a stream had a byte changed in place. Parts now have
  [receipts](bucket.md#receipts). `storage::a_part_is_not_rebuilt_from_a_stream_with_one_changed_byte`.
- **Repair left the old part's pages behind for ever.** `storage::repair_deletes_what_writers_left_behind`.
- **`--retain` deleted nothing with a reach in lines**, where the store's clock stood still. `retention::old_windows_*`.
- **A stand-in handed planning back at the first good probe** of a senior that was still cut off from most collectors,
  and a trace waited 3.1 s. It now takes four in a row. Seed 24421, once new store requests had shifted its timing.

## Tests that were wrong

Each was checked by a second reader, who had written neither the test nor its change.

- **beb8d60, two tests in `live`.** They counted their own follower as a process left behind. Stricter now: the follower
  must exit by itself, with the bytes of a later read, and the check for leftovers stays.
- **beb8d60, `no_piece_of_a_large_trace...`.** At the default budget its trace made one page, not the two that it
  asserts. A smaller budget restores that premise, and no assertion changed. As strict.
- **333b84c, the same test.** It damaged a page that a repair had left unused, so it was wrong. But the replacement no
  longer damaged a rebuilt part, so it was weaker in that. Tightened: every page in turn, of the first part and of a
  rebuilt one, and not a byte may be shown.
- **0f88add, that tightening.** Stricter in every respect: both parts, all pages, and no output where a prefix was allowed.
- **`stream-stalled` counts waits from the stall's end.** Right for a trace within the reach of the stall, which nothing
  could output sooner. But it excused all other traces too, and gave all 10 s on top of the stall: weaker. Tightened: a
  trace is excused only until every stream is a reach past it, and the limit is 2 s, which is 10 s with the usual stall.
- **591ddeb, the simulation ends a run after 100 halts.** Such a run used to have no verdict, and now fails. As strict.
  Tightened so that it also fails where halts are excused and the store has ended.
- **The exporter's giant trace: the exporter must exit before leftovers are looked for.** It counted its own process.
  Stricter: the exporter must now succeed by itself.
- **The exporter's unknown commit: a good commit between the rounds.** That keeps the documented doubling of the stand-by
  out of the test, but gave up two failed terms in a row: weaker. Tightened: a lost request and a lost reply each strike
  twice running.
- **988a06e, `nothing_in_the_rule_is_spare`.** It wants a rule that is one line short to fail in over 100 of 1,000 worlds,
  and got 100. It judges the worlds, not the system: the new frontier also gathers around streams that own nothing in a
  window, which hides a missing line more often. The limit stayed, every old world can still be drawn, and the tests of the
  rule get the harder ones too. Stricter.
- **ac767e5, `repair_deletes_what_writers_left_behind`** removes all parts, not the first, which need not be the one with
  the pages. No assertion changed. As strict.
- **5aeae82 and 6086cc4** changed assertions on counts and on the exporter's log. Both ask for more. Up to cebdaa9, no
  other commit changed a test's limit, timing or seeds, but to add to them.
- **61beca2, `hostile_clients_*` leaves out pipes that `etg up` holds too.** Clients can only cost sockets, which all still
  count, and `etg up` gives a collector no pipe of its own. Same limit and load. As strict.
- **`counts_are_exact_through_kills_*`, corrected twice before its first commit**, so only the result could be read. Either
  assembler may plan, and counts may trail the output, so both corrections are right. It still wants exact numbers, and
  a loss or a double count would last. But only its first kill is sure to strike a live planner: the later rounds wait for
  too few traces, and not for the restart. After the stop it checks traces and a position, not spans or `malformed`.
- **A withdrawn assertion that a gap in Kafka shows as `halted`.** Right for a gap that is there at the start: `etg up`
  refuses before any node runs, so the status is `stopped`. The runbook now says so. No test has the status after a gap in
  mid-run, which takes the same path as a truncated file, and that is tested.
- **8d191fb, the search for a free port.** Plausible, not proven: readiness is a bare connect, a child holds our sockets until
  its `exec`, and a proxy without its server resets its clients, as was seen. No assertion changed. As strict.
- **7f98199, the two tightenings above.** Both stricter: no wait counts from later than before, and every old loss of a
  commit remains. The 2 s bind only in `etg bench`, as tests judge no speed. That the second loss strikes the very next
  commit is likely, but not asserted.

## Found by running all tests together

- **`etg up` gave up on a topic whose partition was between leaders**, as a new one is for a moment on a busy broker. So
  did `init`, `verify` and `accept-gap`. They now wait up to 30 s. One failure of `the_only_broker_and_the_collectors_*`;
  `a_store_can_be_made_while_a_partition_is_between_leaders` brings it about on purpose.
- **Just after an election, a partition could seem to end before records that were committed.** A new leader's high
  watermark lags for a moment. With `--stop-file` a whole partition was lost; with a reach in time a cut could have come too
  early. A collector now has each new leader list its end first, which Kafka refuses until it is right. One failure of
  that new test.
- **`monitoring::hostile_clients_*` counted 69 open files of 64.** The test was wrong: librdkafka's pipes in other tests
  are inherited by every process that it starts. It now leaves out the pipes that `etg up` holds too; the limit is the
  same.
- **`bucket::a_bucket_that_fails_only_in_a_race_is_refused` failed once in five runs.** A dozen connections to the
  test's proxy were reset at once, so `etg up` gave another reason than the one expected. The likely cause, a port, is below. The proxy
  resets a client whenever its own connection to the S3 server fails.
- **`--stop-file` could end a partition before a transaction that was already committed.** Kafka confirms a commit before the
  partitions hear of it. An end is now final only once all that was written by the stop is settled. One failure of
  `aborted_records_are_left_out_*`, which is unchanged; `a_store_does_not_end_before_a_transaction_that_looks_open` does it on purpose.
- **Five tests passed without a word when they could not run.** They now print `SKIPPED`, and `./test` repeats it at its end.

## Found by the tests and benchmarks of Kafka

- **The offsets still needed stayed at the start of the last window's gather** after that window was finished, so after a
  backlog they stayed at 0. `all_before_the_published_offsets_may_be_deleted`.
- **A pull that fetched old spans again had no bound in time**, as only scans counted towards a call's share. The collector
  then seemed silent. `etg bench kafka-long-reach`, by its log.

## Found by the tests of exporters

- **A record that was too large could go unnoticed**, and the exporter stood by for minutes before it tried again.
  librdkafka reported the records that it purged before the one that failed. A test that passed, but took 225 s.
- **An exporter took 155 MB for one giant trace.** The store's pages were twice as large as they need be. The test of a
  giant trace, once readers kept a copy of a part's pages.

## Found while building `etg status`

- **`etg positions` let a stream's name set the terminal's title.** The test that runs every command in tmux on hostile
  spans and file names.
- **The count of traces lost up to 10 s at each stop**, and a planner that woke from a pause showed an old age. By eye, in
  `etg top`; see [oldest-error.md](oldest-error.md).

## Found while adding `etg query`

- **Giant traces took it to 330 MiB of a budget of 256.** Short spans take far more room decoded than stored, and glibc
  kept what each thread had freed. Spans now count for more than their bytes, heavy requests take turns, and large blocks
  go back to the system. `query::index::giants_and_endless_names_stay_within_the_memory_budget`.
- **Jaeger's search by service and duration ran for minutes in the benchmark**, opening every long trace for a long span
  of that service. There are now terms for that.
- **With a password in its address, the page could not open a trace.** `query::browser::events_and_missing_parents_*`.

## Found by running the whole suite on a busy machine

- **A test's S3 server seemed ready before it was**, in one run of five, so `a_bucket_that_fails_only_in_a_race_is_refused`
  got the wrong refusal. By inference: the search for a free port listened on it for a moment, and a process that another
  test was starting held on to that listener. The search no longer listens. The test is unchanged.
- **Two OTLP records of 16 MiB took a 64MiB collector to 72.6 MB**, in one run of several. The first record's index
  stayed beside the second record and its index, and the program had grown by 5 MB since the margin was last measured.
  The smallest budgets now keep 20 MiB free of indexes where the input is OTLP.

## Found by the independent check

- **A second `etg up` without `--follow` ended a live store for good**, and cut a trace short. A run that follows now
  holds a lock on the store's folder, and one that does not refuses to start beside it. A bucket has no such guard.
- **A lost plan was made anew, differently.** The search for the newest plan took the hole for the end. A planner now looks
  for any later object before its first plan, and halts if there is one.
- **An assembler that hung on the store passed for fit**, so with its seniors cut off no one planned: a wait of 27 s. One
  look at the store lay outside the pulse. The simulation's absent store fails at once and so had never shown it; it now
  has this case, with a wait of 40 s before the fix.
- **`etg cat` took the loss of the newest plan, or of two in a row, for the end of the output.** It now makes the planner's check.
- **Spans of 15 MiB took a 64MiB assembler to 80 MB.** Each was copied whole on its way into the compressor, beside room
  for its worst case. It now goes through in pieces: 50 MiB. Found by the second check.
- **A stream that grew after its `.done` was noticed only by the next run.** `etg up` now looks again before it exits.
- **`etg query` with an empty or old index said "trace not found" of traces in the store**, and gave short lists, until it
  had caught up. A store that did not answer passed for an empty one. It now waits briefly and then
  [says 503](../crates/query/README.md#while-it-catches-up). A warning alone would not do: v3 has no place for one.

## Found by the security review

- Thirteen findings, each with its test, are in [security-review.md](security-review.md).
- **After a halt, another node could log last**, so `etg up` did not end with the reason. It now repeats it once all
  nodes are dead. It has it from the node itself, as a stand-in can replace the note in the store. `refusals::a_stream_truncated_in_mid_run_stops_the_work`, on a busy machine.

## Found on many machines

The figures are in [many-machines.md](many-machines.md).

- **At 1,024 collectors a part took up to 2.5 s**, for handshakes and for pulling from 14 collectors at a time. `assembler::fan`.
- **A burst's windows went to the same few assemblers**, the planner's among them. Found by reading; only the runs guard it.
- **`etg cat` fell 37 s behind a burst**, on one connection to the bucket. `store/tests/ahead.rs`.
- **A collector 80 ms from its broker read slower than the sale writes**, as each large batch took a round trip.
  `large_batches_come_several_at_a_time_only_from_a_distant_broker`.
- **A store that was finished just after a broker died lacked spans.** One failure of
  `a_store_can_be_made_while_a_partition_is_between_leaders`, not reproduced. The likely cause: a new leader can answer a fetch
  with an end that is too low, and `--stop-file` took that as final. It failed once more on a slow machine before
  the fix. Each new leader must now list its end, which it refuses while that lags, before anything is fetched from it.
- **With Kafka and a reach in time, a few faults in a row left the sale 148 s behind**, and it did not catch up. [Mended](catching-up.md).

## Found on an idle machine

- **`etg bench collector-rerun --seed 529323271` failed its share check once**, with every answer right and no wait
  over 0.44 s. The check was wrong. It watched for 2.5 s, meant as several turns of each collector, but since ccaac7a a
  turn is 32 MB, or 1 s, and a stream's four collectors need 4 s. So a healthy one can have no turn in it: other runs read 0.79 and
  1.90 times the usual share. It now watches for 4.5 s, and the traffic is 2 s longer, so it begins 2.25 s after the fault,
  as before. The threshold is the same.
- **A second reader, by reading alone: the old check was wrong, but the new one is not yet as strict.** It ends 2 s later, so an
  assembler may return after 4.5 s (was 3.5) and a lucky collector after 6.2 s (was 4.4). The longer traffic also lets `overload`
  read 8.5 s of the streams again (was 7.5). So the longer watch and traffic are now only for faults of one
  collector. That such a collector may be seen back later than before comes with watching a whole cycle, and remains.
- **Another reader, of efc7287, by arithmetic alone: the old check was wrong.** A healthy collector rests for 3 s of each 4, so 2.5 s
  failed it in over a quarter of all phases. The present one is sound and keeps the start and the threshold, but is not as strict as
  can be: a healthy collector now scores about 0.9 or more against a threshold of 0.5, and a watch of 4 s would do.
- **The second reader again: both corrections of the [second checker](independent-check.md) mend real faults of its own**, and loosen no
  limit. It put spans in rows already written, so they came beyond the reach, and streams are ordered bytewise, not by number.

## Known defects, closed later

- **A run without `--follow` could still end a live store**, on a bucket or beside nodes started by hand, and so could `--stop-at-end`
  or a single collector. Each now asks up to 16 of the collectors in the note, and collectors run by hand take the folder's lock
  too. Dead ones refuse the connection at once, so a restart does not wait; machines that are gone cost 2 s. A lease in the store would
  also show a run that is out of reach, but every restart would have to wait it out. `resume::nor_does_it_*`.
- **A zstd window of 128 MiB took a 64MiB collector to 126 MB**, and now to 44 MB. To refuse by the window alone would refuse every batch of
  Java's level 22, however small. So a batch is refused only once it has filled an eighth of the budget. That is no halt: a
  collector with more memory can take over. `a_zstd_window_is_filled_only_as_far_as_the_budget_allows`.
- **A stand-in's note hid a halt where nodes run by hand.** The reason now has an object of its own. `a_halt_outlasts_a_stand_in_*`,
  which before its first commit was corrected to watch the note's date: the new note can have the same bytes.
- **`etg up` ran past a lost old plan without a word.** It now lists the plans beside the work, and logs the first that is missing. A
  million take 4.6 s in a folder in memory, or some 2,000 requests, and a run that is done waits 2 s for that at most.
  `a_lost_plan_that_the_work_no_longer_needs_is_named`.

## Found while mending the catching up

The first three are older than that change. Each could cut a trace short, or lose one.

- **A deposed Kafka leader passed for an idle partition.** Found by an independent check, which cut one broker off from the controller
  for 25 s: 542 traces were cut short. [The cure](kafka.md#an-end-must-be-the-true-one).
- **A span behind a transaction under a second old was not waited for.** The same check: 44 traces.
  `a_span_behind_a_transaction_that_has_just_opened_is_waited_for`.
- **An open transaction's outage ended when it was last seen, not when it was seen to be over**, a round too early. The simulation:
  `an_open_transaction_is_an_outage_until_it_is_seen_to_be_over`.
- **A plan made on the way to a sighting did not save a later outage**, so the next planner did not know of it.
- **A topic could be ended without a partition that was added during a backlog.**
- **One frozen copy of a file made every sighting call its stream silent.** Two collectors are now asked.

A second reader found the last three with simulated runs of their own, two of which are now scripted scenarios. Our first copy of
one of those failed, as it checked the named reach as if no fault had taken time from the clock. It now checks as that reader's did,
which another reader found right, and still able to catch its bug.
The same reader found the corrected test of a halt (above) sound, and made it fail in two ways.

That other reader found two more:

- **A topic that was told to end could end without a partition that was added while the last round's scans were held up.** Partitions are
  now counted again at the end. `so_is_one_that_is_added_while_the_last_round_is_held_up`.
- **A planner panicked when brokers named fewer partitions than they had for an earlier sighting.** Shown by making simulated counts stale;
  it has no test of its own.

Ten thousand fresh seeds then found two more:

- **A run with a reach in time could hang in its last window**, behind the calls of a look that nothing drove any more.
  `the_last_window_does_not_wait_behind_an_abandoned_look`.
- **A stand-in that began near the end of an outage did not count it.** A stream that is unreadable in a planner's first round is now always one.
  `a_planner_that_starts_during_an_outage_counts_it`.

And the tests, on a loaded machine:

- **The Kafka exporter took 141 MB over a giant trace**, against the 128 MiB of `a_giant_trace_appears_all_at_once_*`. glibc kept freed pages
  for each thread, by chance: three more runs took 91 to 100 MB. Exporters now return them, as `etg query` does, and three runs took 77 to 78 MB.

## A slip

- **ccaac7a dropped the limit on a filter's size** while removing the switches of the trade-offs, so a pull could be larger than
  a collector accepts. 1c9a2b1 restored it.

## From the second security review

A stranger could stop or swell a collector, a producer could stall every scan, and a reader could hang `etg up`: see
[the review](security-review.md#a-second-review).

## From a second reader of the fix for deposed Kafka leaders

`kafka::deposed` has real brokers, of which one loses the controller.

- **A deposed leader could pass for a log that had shrunk**, which is a halt, when it was asked for what had been read from its successor.
  A collector that only read blocks again never left such a leader. Both now ask the followers first.
- **A follower that had handed its replica over vouched for the old leader.** It is now asked about the next epoch, which tells the two apart.
- **By reading alone, without a test:** a leader that was alone in sync had no witness, though Kafka may elect another replica (KIP-966).
  Replicas that were added to a partition were never asked. A broker that had failed once was passed over for as long as a stale one answered.

## A second reader of the hostile tests

The four tests that 81f97f9 changed are at least as strict as before: each keeps its attack, sizes, seeds, waits and checks, and its second
run, with the store's ID, reaches the decoder and the limits on messages, which a stranger no longer does.
