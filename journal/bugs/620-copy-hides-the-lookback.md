# 620. A root that is sent again hides that its trace began before the lookback

**Status:** fixed within the senders' patience

**How it showed.** With `--lookback 20s` and a log that holds less, errors came 30 s after their other spans, and a fifth of all requests were sent again up to 20 s later.
Of 9,258 failing traces, 38 had their root and their error, lacked other acknowledged spans, and had no mark. At c4ec0c4 it was 21 of 9,212. With a roomy log and 2% of copies, none did.

**Cause.** Not traced to the end. In the 14 traces that were looked at, the root was a copy that entered within the lookback, after the first request had left it.
`began_before_lookback` goes by when a span entered, so as to compare no clocks, and `lookback_shortened` is not given either. Some of them also waited out the hold for a callee, and still had no `hold_expired`.

**Options.** The copy looks like a prompt root on a slow clock ([bug 62](62-needless-marks.md)).

| Option | Why not |
|---|---|
| Mark every trace with a span that is old by its clock, up to the senders' patience | It marks whole traces for any clock that is behind by a few seconds to an hour |
| Search twice the lookback for every row | It doubles the filters that every search goes through, and those are the first thing to outgrow an assembler's memory |
| Note in the postings, when a copy is listed, that the trace is older | Only requests that are 30 s old are recognised then, and a slow clock makes all of its requests so |

**Fix.** Postings outlive the lookback: by five minutes, which is how long a Collector retries, but by at least one lookback and at most four. The plans say which are kept. A trace that is about to be released
without a mark, and has a span that began before the forgotten spans ended, is looked up in them. It is marked `began_before_lookback` only if some block has a span of it that it lacks. That covers a root that
comes late for the first time too. Such a trace no longer teaches that its missing spans never come. A table that has lost those postings lists their blocks again, and marks `lookback_shortened` if they are gone.

Two gaps were closed later. A clock that is ahead made the copy seem new. So the plans also carry the latest end of any forgotten span that was ahead of its collector's clock, by up to a day, and a trace that began before that is looked up too. That can cost a lookup, but no needless mark.
And with receivers, postings are kept for the senders' whole patience while they are few: up to 4M spans, and a sixteenth of the log's budget.

From about 14,000 spans a second on they do not last for the patience, and finding none was still taken for evidence. An hour of postings would take twelve times the room and the merging.
So in version 14, a trace that began before the oldest postings, but within the patience, is marked. With the defaults, that needlessly marks the traces of a root whose clock is 10 to 65 minutes behind, under such traffic only.

Files and Kafka now keep up to 4M postings for the patience too, which is an hour by default.

Beyond that, the rule of version 14 was at first left out there, as it would mark every replay. But all spans of a replayed trace are old, and a trace that fails now has a fresh one. So since version 15 the rule holds for files and Kafka too, for a trace with a span that has ended within the lookback.
At 200,000 spans a second, a root that was written again after 40 s had no mark before that. The test is `otlp::a_root_that_is_written_again_after_heavy_traffic_does_not_hide_a_loss`.

**Not covered.** A root that is written again over a patience after the postings of its trace have gone. It has the same bytes and entry times as a prompt root on a host whose clock is that far behind, as after a wrong time zone.
To mark it would mark every trace of such a host, so only more postings can tell the two apart, which a longer `--sender-patience` keeps. `nor_does_one_that_is_written_again_after_the_senders_patience` is expected to fail.

The outside check still finds some of these traces waiting for up to 11.5 s (16 of 9,267). They are marked. They seem to await a callee whose span has left the lookback, until that peer is excused.

**Cost.** The saved postings take twice the room. A window with a trace that seems old makes one more lookup.

**Tests.** `cargo test -p etg-sim --test scripted -- enters_again_or_late whose_clock_is_ahead many_lookbacks_later have_given_way`, and `lab/checks/receivers/run target/release/etg copy-beyond-small-log`.
