# Caps between a request and the output

Everything in `etg` is bounded. Several bugs had one cause: beyond a cap, evidence was dropped, and its absence then meant "whole" or "a copy".
The rule is that a cap may refuse, wait, spill or mark, but may never *fail open* in that way.

This page goes through the constants named `_MAX` and the calls of `truncate` from the receiver to the stored part. Exporters, alerts and the page are not on that way.
Paths are within `crates/`. "None" means that a search of the tests' names found none just beyond the cap. Rows without a test rest on reading the code or its comments.

## Caps that still fail open

Beyond these, a trace can be partial without a mark. Its missing spans become late records. None has been reproduced on the real program.

| Cap | Value | Beyond it | Test |
|---|---|---|---|
| `kafka` `REQUEST_TIMEOUT` ([reproduced](bugs/kb5-caps-end-a-wait-without-a-mark.md)); `planner/reconfiguring` `QUEUE_MILLIS_MAX`, `UNFILLED_MILLIS_MAX` | 60 s, 60 s, 600 s | The wait for a producer at a silent broker or for a queue ends, or the marking after a shortened lookback | None |

Beyond these, one trace teaches less than it could. A later trace makes up for that, but until then a span may not be awaited.

| Cap | Value | Beyond it | Test |
|---|---|---|---|
| `core/learned` `TALLIES_MAX` | 1,024 in a part, 2,048 with answers of peers and queues | New signatures are not tallied | None |
| `core/learned` `ANSWERS_MAX`; `planner/learning` `NEW_ANSWERS_MAX`, `SEEN_ANSWERS_MAX` | 128, 1,024, 128 | Further answers are lost if the leader is, before it has published its verdicts | None |
| `table/records` and `hold/open_ends` `LACKS_MAX`, `MESSAGE_DEPTH_MAX` | 32, 8 | A late span that answers a further lack revokes no excuse | None |
| `assembler/table/rare` `WAITING_MAX`, `MISSED_MAX`; `search` `RARE_BLOCKS_MAX`, `RARE_ENTRIES_MAX`; `worker` `SAMPLED_WINDOWS_MAX`; `index/examples` | 1,024, 256, 16, 4,096, 4, 2,048 | Healthy traces are not looked at ([bug 85](bugs/85-excused-after-a-crash.md)) | `names_with_ids_take_few_turns_and_leave_one_for_a_quiet_group` |

## Caps that wait, mark or spill

| Cap | Value | Beyond it | Test |
|---|---|---|---|
| `table` `HELD_ENTRIES_MAX`, `HELD_BYTES_MAX`, `COPIES_MAX` | 500,000, 512 MiB, 8 times | Released as `too_large_to_hold` ([AS14](bugs/as14-copies-count-towards-the-cap.md)) | `copies_do_not_count_towards_the_cap` |
| `kafka` `RETRIES_MAX`, `CATCH_UP_MAX` | 300 s | The wait for a hung producer or a follower ends, and its traces are marked ([KB5](bugs/kb5-caps-end-a-wait-without-a-mark.md)) | `an_outage_of_a_topic_that_has_outlasted_the_wait_for_its_producers_marks_its_traces` |
| `leader/standstills` `STANDSTILL_MAX`, `ROUND_MAX` | 30 s, 300 s | Traces wait for that copy again once the longer one is out of reach | `traces_wait_for_a_copy_whose_round_is_longer_than_its_last` |
| `receive/sender_queues` `RESOURCES_MAX` | 4,096 | The quieter half is forgotten. A sender that works off a queue is busy, and keeps its place | `a_busy_sender_is_followed_among_more_resources_than_are_remembered` |
| `table` `TRACE_BYTES_MAX` | 4 MiB | Sorted in files, without snapshots | `a_large_trace_is_held_up_to_the_cap_and_its_copies_do_not_make_it_large` |
| `table` `HASHES_MAX` | 32,768 | A Bloom filter, whose hits are checked ([AS9](bugs/as9-growing-giant-seems-quiet.md)) | `a_giant_job_is_not_quiet_while_it_has_a_new_span_that_seems_a_copy` |
| The same, in `assembler/seen` | 32,768 | Spills ([AS13](bugs/as13-copies-with-one-start-time.md)) | `copies_count_once_however_many_spans_have_one_start_time` |
| `table` `LINKS_MAX` | 250,000 | All linked messages are awaited, and the trace is marked ([ST5](bugs/st5-many-links-are-forgotten.md)) | `a_row_with_more_links_than_the_cap_allows_takes_no_message_for_consumed` |
| `table` `ROUTES_MAX` | 2,048 | Every higher route exposes the trace. Up to version 13, none did | `a_row_with_more_routes_than_it_remembers_is_exposed_by_any_of_them` |
| `table` `Record::HASHES_MAX` | 256 | The hashes go into the index of late spans | `no_copy_of_a_giant_trace_or_of_a_giant_late_record_is_output_again` |
| `planner/room` `CHEAP_POSTINGS_MAX` | 4M | Older traces within the patience are marked | `nor_does_one_whose_postings_have_given_way_to_heavy_traffic` |
| `hold` `CONSUMERS_MAX` | 1,024 | Held and marked ([AS17](bugs/as17-at-most-32-consumer-groups.md)) | `hundreds_of_consumer_groups_are_counted_and_more_than_can_be_are_awaited_for_the_hold` |
| `hold` `COMPARED_MAX`, `SETTLED_DEPTH_MAX`, `SERVICES_MAX`, `upstream::DEPTH_MAX` | 256, 32, 8, 32 | The end stays open, so the trace is held and marked | None |
| `hold/late` `MATCHED_MAX` | 4,096 | The peer is taken for a proxy, which lengthens waits | None |
| `planner/learning` `LENGTHENING_MAX` | 8,192 | All ends of that kind wait ([AS6](bugs/as6-verdicts-are-displaced.md)) | `beyond_the_cap_on_those_every_end_that_may_have_had_one_waits_for_a_day` |
| `planner/learning` `VERDICTS_MAX`, `SIGNATURES_MAX` | 4,096, 16,384 | The oldest are awaited and learned anew | `verdicts_that_lengthen_a_wait_outlast_any_crowd_of_endpoints` |
| `assembler/table/sampling` `ENTRIES_MAX`, `UNSURE_MAX` | 8,192, 128 | Excuses stay unconfirmed, so traces are marked | `a_peer_whose_healthy_traces_are_too_large_for_the_sample_is_awaited_or_marked` |
| `senders/outages` `COUNT_MAX` | 64 | Neighbours are merged, which widens waits and marks | `that_also_holds_if_they_overlap_and_are_too_many_to_keep` |
| `senders/model` `FAULTS_MAX`, `STUCK_FAILURES_MAX` | 32, 32 | Kept as outages, and their traces are marked | None |
| `stream/time` `COUNT_MAX`; `planner/receivers/full_log` `BACKLOGS_MAX` | 16, 16 | The shortest stop or backlog is forgotten, and is no longer allowed for | None |
| `stream/real_time` `PAUSES_MAX` | 32 | The shortest joins the next | `no_time_is_lost_when_pauses_are_too_many_or_forgotten` |
| `planner/cuts` `PENDING_MAX`, `SAVED_MAX`; `copy_lag` `UNREACHED_MAX`; `state` `SUMMARIES_MAX` | 256, 64, 128, 32,768 | Neighbours are merged, so traces wait longer | `a_backlog_of_many_cuts_keeps_its_times` |
| `store/migrated` `TRACES_MAX` | 32,768 | All traces get the mark | `a_mark_of_too_many_traces_is_given_to_all` |
| `planner/exposing/packing` `ENTRIES_MAX`, `MEMBERS_MAX` | 2,048, 32,768 | All traces of the time are marked ([IN8](bugs/in8-only-2048-senders-are-awaited.md)) | See there |
| `planner/exposing/deliveries` `REMEMBERED_MAX`; `receive/evidence` `DELIVERIES_MAX` | 65,536; twice 8,192 in 10 s | If that receiver fails, all traces are marked while senders may be stuck, for up to ten minutes | `a_lost_receiver_with_more_resources_than_are_remembered_marks_all_traces` |
| `receive/closed_connections` `CLOSED_MAX` | 1,024 | A silent connection from the address of a forgotten one marks all traces | `a_silent_sender_whose_closed_connections_are_forgotten_marks_all_traces` |
| `receive/progress` `SENDERS_MAX`; `planner/senders` `REMEMBERED_MAX` | 16,384, 131,072 | Every connection that falls silent counts as steady. The lateness of further senders is seen only as a queue | `a_connection_for_which_there_is_no_room_is_noted`, for the first |
| `senders/faults` `SILENT_SENDERS_MAX`; `senders/model` `OPEN_SILENCES_MAX` | 4,096, 64 | Further senders count as silent for good | None |
| `receive/evidence` `UNWRITTEN_MAX` | 16,384 | A further failure of a connection counts as a refusal | `a_failure_for_which_there_is_no_room_is_a_refusal` |
| `log` `Request::NOTICES_MAX` | 256 | Further resources are noted 6 to 8 s later | `the_resources_for_which_requests_have_no_room_are_noted_afterwards` |
| `receive/sender_queues` `DEBT_PER_REQUEST_MAX` | 60 s | Only the traces that have a span from that sender wait for the rest of its queue, and are marked | `and_for_the_part_of_a_queue_that_is_beyond_the_cap_on_its_debt` |
| `receive/uplink` `SENDERS_MAX`; `receive/locked_out` `ADDRESSES_MAX` | 1,024, 8,192 | Further senders do not vouch for the link, and any address counts as a sender's | `a_health_check_does_not_count_where_senders_put_up_with_the_certificate`, for the second |
| `receive/redact` `DEPTH_MAX` | 100 | The value is masked whole | None |

## Caps that refuse

The sender gets an error, the record is counted and reported as malformed, or the command fails.

| Cap | Value | Test |
|---|---|---|
| `span` `LINE_BYTES_MAX` | 1 MiB | `the_longest_line_is_a_span_and_one_byte_more_is_not` |
| `span` `OTLP_RECORD_BYTES_MAX`, `EXPANDED_BYTES_MAX` | 16 MiB, 128 MiB | `bombs_and_the_largest_requests_at_once_fit_the_smallest_budget` |
| `span` `LONG_RECORD_BYTES_MAX`, `json::DEPTH_MAX`; `source` `PARTS_MAX` | 1 GiB, 100, 64 | None |
| `index` `RECORD_ENTRIES_MAX`, `RECORD_INDEX_BYTES_MAX` | 300,000, 16 MiB | `a_record_with_more_links_than_an_index_may_hold_is_refused` |
| `receive` `CPU_TIME_MAX`, `ZSTD_BLOCKS_MAX`, `UPLOAD_TIME_MAX`, `HEADER_BYTES_MAX` | 600 ms, 20,000, 30 s, 32 KiB | `gzip_that_takes_too_long_is_given_up` |
| `kafka` `REPLY_BYTES_MAX`, `RATIO_MAX` | 100 MiB, 22 | `a_reply_beyond_the_limit_of_its_request_is_not_read`, `snappy_may_not_claim_more_than_it_could_hold` |
| `policy` `CONDITIONS_MAX`, `PATTERNS_MAX`, `PATTERN_BYTES_MAX`, and the parsers' depths | 256, 1,000, 10 MiB | None |
| `lookback` `SPANS_MAX`, `UNSAVED_SPANS_MAX` (which says until when it has searched) | 16M | None |

## Caps on what policies keep

| Cap | Value | Beyond it | Test |
|---|---|---|---|
| `policy/rendering` `TEXT_BYTES_MAX`, `DEPTH_MAX` | 1 MiB, 64 | `IsMatch` fails on such an array or map | None |
| `policy/budget` `COUNT_MAX`, `REMEMBERED_MAX` | 32,768, 16 | Short, old intervals can be spent again, so a limit lets more through | `beyond_the_cap_the_longest_and_the_newest_stay` |
| `assembler/table/arrival` `AGE_MILLIS_MAX` | 15 minutes | A limit goes by when the trace has entered | None |

## The others

The remaining constants size a batch, a block, a call, a cache or a buffer, or bound a wait between nodes. Beyond them, work is split, put off, read again or written to a temporary file.
Those of snapshots (`table/allowance`) put a snapshot off. They were sorted into this group by their comments.
For the assembler's, the simulator makes parts again with the opposite limits, and compares the digests.
