# Bugs

One entry for each bug of commit bfd119b, and for each that was found since: how it showed, what caused it, how it was fixed, what that cost, and which test shows it.
Numbers 1 to 77 are in order of harm: lost data, partial or doubled traces, stalls and security, false statements, and waits. Higher numbers are in the order of their finding. IDs with letters are those of [the checks](../../lab/checks/README.md).
Those that are not fixed are the [known issues](../../docs/known-issues.md), and [open.md](open.md) has the conditions and the test of each.

| | Bug | Status |
|---|---|---|
| 1 | [A fault or a backlog on a log that is near its size costs traces acknowledged spans](01-fault-on-a-small-log.md) | fixed |
| 2 | [While Kafka answers but cannot be written, traces come out partial](02-kafka-cannot-be-written.md) | fixed |
| 3 | [The OTLP exporter threw good traces away, and bad traces blocked it](03-exporter-gives-up-traces.md) | fixed |
| 4 | [A trace that is still growing is cut, and its end is later dropped](04-growing-trace-is-cut.md) | fixed |
| 5 | [`etg up --forward-to` exited with 0 before it had forwarded](05-forwarding-ends-early.md) | fixed |
| 6 | [Another program borrows the disk for 3 s, and the lookback is gone](06-borrowed-disk.md) | fixed |
| 7 | [A dead receiver's old `--log-size` makes a new leader drop the lookback](07-stale-log-size.md) | fixed |
| 8 | [A receiver acknowledges into a store that was replaced](08-store-replaced.md) | fixed |
| 9 | [Readers skipped the start of a new store in silence](09-readers-of-another-store.md) | fixed |
| 10 | [After a log loses its newest segments, new requests are acknowledged and never read](10-lost-newest-segments.md) | fixed |
| 11 | [While segments cannot be written but probes can, the lookback runs out, with no mark](11-segments-refused.md) | fixed |
| 12 | [A receiver whose replies are lost for over 10 s counts as healthy again](12-replies-lost-for-long.md) | fixed |
| 13 | [Receivers that restart during an outage use up the lookback](13-restarts-use-up-the-lookback.md) | fixed |
| 14 | [A trace with 262,144 spans before its error loses most of them](14-big-job-loses-its-spans.md) | fixed |
| 15 | [A valid record that expands beyond 128 MiB is skipped](15-record-skipped-for-its-expansion.md) | fixed |
| 16 | [A store can be ended beside a live receiver](16-ended-beside-a-receiver.md) | fixed |
| 17 | [A second exporter to the same host took the first one's checkpoint](17-shared-checkpoint.md) | fixed |
| 18 | [`etg accept-gap` with the wrong `--streams` destroyed parts that could be rebuilt](18-accept-gap-with-other-streams.md) | fixed |
| 19 | [With `etg query --index DIR`, other programs' files there made retention delete traces](19-index-folder.md) | fixed |
| 20 | [`etg repair` deleted files that were not its own](20-repair-deletes-other-files.md) | fixed |
| 21 | [Stopping a receiver in good order cuts traces short](21-drain-cuts-traces.md) | fixed |
| 22 | [After receivers were away, senders that back off as a Collector does are not waited for](22-senders-that-back-off.md) | fixed |
| 23 | [The late parent of a server or consumer span is left out, unmarked](23-late-parent.md) | fixed |
| 24 | [The callee of a timeout under 100 ms, and a second consumer group, are left out, unmarked](24-short-timeouts-and-second-consumers.md) | fixed |
| 25 | [A refusal on a new connection begins no outage](25-refusal-on-a-new-connection.md) | fixed |
| 26 | [A fault or a pause of one to four seconds cuts traces short, unmarked](26-short-faults.md) | fixed |
| 27 | [A receiver that is cut off from its connected senders cuts traces short](27-cut-off-from-senders.md) | fixed |
| 28 | [A change of leader as a broker's outage ends cuts traces short](28-leader-changes-in-an-outage.md) | fixed |
| 29 | [A trace whose start has left the lookback is called complete](29-start-before-the-lookback.md) | fixed |
| 30 | [Four faults after which a sender drops spans leave no mark](30-dropped-spans-without-a-mark.md) | fixed |
| 31 | [A trace that is cut by a smaller setting, or is large under `--hold 0s`, has no mark](31-cut-without-a-mark.md) | fixed |
| 32 | [A retry of a very large trace outputs its spans twice](32-giant-retry-is-doubled.md) | fixed |
| 33 | [If `tables/` is lost under short retention, traces are output twice](33-tables-lost-beside-retention.md) | fixed |
| 34 | [Four wrong answers that the documents had admitted](34-admitted-limits.md) | fixed |
| 35 | [A few hundred large failing traces stop all output for minutes](35-many-large-traces.md) | partly fixed |
| 36 | [A few requests of tiny failing traces delay all others by a minute](36-tiny-failing-traces.md) | partly fixed |
| 37 | [A disk that runs out of inodes stays full for good, and retention leaves files behind](37-inodes.md) | fixed |
| 38 | [A client without a token takes a receiver far past its budget](38-stranger-swells-a-receiver.md) | fixed |
| 39 | [Idle connections use up the file descriptors](39-descriptors-used-up.md) | fixed |
| 40 | [A token that was removed can go on working](40-removed-token.md) | fixed |
| 41 | [One valid request stalls a receiver, and can stop all output](41-slow-request.md) | fixed |
| 42 | [One small Kafka batch stops all output](42-costly-kafka-batches.md) | fixed |
| 43 | [After a moment of stale DNS, no assembler ever leads](43-no-assembler-leads.md) | fixed |
| 44 | [A damaged or lost plan blocked readers for good, or made the store seem to end there](44-lost-plan.md) | fixed |
| 45 | [A segment that gives EIO stops all output, and cannot be given up](45-unreadable-segment.md) | fixed |
| 46 | [`etg accept-gap` does not restart the output while half the collectors are down](46-gap-does-not-restart.md) | fixed |
| 47 | [A stranger takes a small collector or assembler past its budget](47-stranger-swells-a-node.md) | fixed |
| 48 | [A stranger's empty connections fail a healthy node's probes](48-probes-kept-out.md) | fixed |
| 49 | [Stalled uploads break other senders' requests, and get every trace marked](49-stalled-uploads.md) | fixed |
| 50 | [An assembler passes its budget with many late spans, or with many shards](50-assembler-passes-its-budget.md) | fixed |
| 51 | [The densest requests take nodes of 64MiB past their budget](51-densest-requests.md) | fixed |
| 52 | [`etg query` took up to four times its budget](52-query-memory.md) | fixed |
| 53 | [Two commands aborted on a closed pipe, and a node that was still starting died of SIGTERM](53-closed-pipe-and-early-sigterm.md) | fixed |
| 54 | [`etg show` called failing traces healthy, and failed on a trimmed topic](54-show-false-answers.md) | fixed |
| 55 | [A handled 404 was named as where a failure began](55-wrong-origin.md) | fixed |
| 56 | [`etg cat` called a trace complete that has a late record](56-cat-calls-it-complete.md) | fixed |
| 57 | [Searches missed traces, and contradicted the lists](57-searches-miss-traces.md) | fixed |
| 58 | [`receiver_outage` marks traces that began long after the fault](58-marks-long-after-a-fault.md) | fixed |
| 59 | [A replacement whose clock is behind leaves a receiver "absent"](59-replacement-with-a-slow-clock.md) | fixed |
| 60 | [`etg verify` called a sound store WRONG while retention ran](60-verify-during-retention.md) | fixed |
| 61 | [Beyond 1,000 late records, the page and its download lacked spans in silence](61-many-late-records.md) | fixed |
| 62 | [Whole traces get marks by clocks, or after a change of settings](62-needless-marks.md) | no fix is possible |
| 63 | [The status and `etg check` gave false all-clears, and blamed healthy nodes](63-false-all-clears.md) | fixed |
| 64 | [Held traces are missing from the page](64-held-traces-are-not-shown.md) | fixed |
| 65 | [Removing the last error rule from the file did nothing, and nodes then refused the file](65-last-rule-not-removed.md) | fixed |
| 66 | [`helm upgrade` leaves readers on the old store, or pods crashing](66-helm-upgrade.md) | fixed |
| 67 | [`--retain-size` is exceeded whenever the lookback is shortened](67-retention-waits-for-holds.md) | fixed |
| 68 | [A dozen statements, examples and figures in the documents are false](68-false-statements.md) | fixed |
| 69 | [Whole traces wait 60 s and are marked behind a proxy, on a silent peer, or with shared span IDs](69-needless-holds.md) | fixed |
| 70 | [On a bucket of 100 ms, losing or regaining one assembler makes waits of 13 to 16 s](70-takeover-on-a-slow-bucket.md) | partly fixed |
| 71 | [A receiver that is lost and not replaced makes all traces late and marked for ten minutes](71-receiver-not-replaced.md) | no fix is possible |
| 72 | [A receiver that has just started can refuse its first request](72-first-request-refused.md) | fixed |
| 73 | [Hanging lookups of dead nodes' names starve a store in a folder](73-hanging-lookups.md) | fixed |
| 74 | [A new page and `etg show` are slow on an old store in a bucket](74-old-store-is-slow.md) | fixed |
| 75 | [A hundred long-lived failing traces delayed every trace on the page](75-long-jobs-delay-the-page.md) | fixed |
| 76 | [At 2M spans/s, bursts of timeouts or late errors wait far over 10 s](76-bursts-wait-too-long.md) | open |
| 77 | [In the burst, the page, the OTLP exporter and JSON output fall behind](77-readers-fall-behind.md) | fixed |
| 80 | [The logical clock gains a millisecond at each change of the leader](80-clock-gains-at-a-takeover.md) | fixed |
| 85 | [After a peer or a caller has crashed, traces whose spans come late are partial and unmarked](85-excused-after-a-crash.md) | no fix is possible |
| 86 | [A whole trace of over 32,768 spans is marked `too_large_to_hold`](86-whole-giant-is-marked.md) | fixed |
| 87 | [A hold that is no longer than the reach cuts a growing trace](87-hold-within-the-reach.md) | fixed |
| 88 | [A leaked ID at the full rate delays other traces](88-leaked-id-delays-others.md) | fixed |
| 89 | [With a million held traces, an assembler of 64MiB can pass its budget](89-held-traces-pass-the-budget.md) | fixed |
| 90 | [Good traces that are output with a burst of refused ones reach the OTLP backend late](90-good-traces-among-refused.md) | fixed |
| 91 | [Without a lookback, `etg verify` calls traces misordered that were sent again](91-verify-misorders-copies.md) | fixed |
| 92 | [The page calls itself ready just after a lost part is put back](92-ready-too-early.md) | fixed |
| 95 | [One record with many spans under a huge resource stops all output](95-huge-resource-stops-output.md) | fixed |
| 100 | [A quiet sender that backs off is not waited for when it runs into a lost receiver](100-backoff-after-a-lost-receiver.md) | fixed |
| 101 | [While a receiver is absent, the log is trimmed a few seconds late](101-absence-keeps-the-log-longer.md) | fixed |
| 102 | [A span can be output twice after a part is given up](102-doubled-after-a-given-up-part.md) | fixed |
| 103 | [A sender that runs into several failed receivers in turn is not waited for](103-backoff-through-several-faults.md) | fixed |
| 104 | [A hold can run out although an outage has delayed an awaited span](104-hold-runs-out-in-outages.md) | fixed |
| 105 | [Calm traffic can stop a log of a very small size](105-calm-traffic-stops-a-small-log.md) | partly fixed |
| 106 | [A held trace can be lost if a part is destroyed while the saved table is damaged](106-held-trace-is-lost.md) | fixed |
| 110 | [After a change of leader, the status calls dead receivers accepting](110-dead-receiver-shown-as-accepting.md) | fixed |
| 111 | [An outage of files or Kafka that begins while no cut is made cuts traces short](111-outage-that-nobody-sees.md) | fixed |
| 112 | [A replacement on another machine ends the wait for a lost receiver's quiet senders](112-replaced-elsewhere.md) | fixed |
| 113 | [A quiet sender is not waited for at a receiver that fails and goes on reporting](113-failing-but-not-silent.md) | fixed |
| 114 | [A disk that the traces have filled stops the intake, although their size is limited](114-traces-leave-the-log-no-room.md) | fixed |
| 115 | [A dead receiver's late report makes its replacement count for nothing](115-late-report-of-a-dead-receiver.md) | fixed |
| 116 | [On a small disk, a held trace keeps the log from being trimmed until it stops](116-held-trace-stops-the-trimming.md) | fixed |
| 130 | [A damaged revision of the settings stopped the cluster for good](130-damaged-settings.md) | fixed |
| 131 | [`etg verify` called a sound store wrong once the start of a file was freed](131-verify-after-a-hole.md) | fixed |
| 132 | [A store that was slow for all assemblers could change the leader](132-needless-takeover.md) | fixed |
| 133 | [One damaged object could stop a store for good](133-states-without-a-way-on.md) | fixed |
| 134 | [The exporter put its path after the query of a URL](134-url-with-a-query.md) | fixed |
| 135 | [The index left out a large span with deeply nested maps](135-deeply-nested-span.md) | fixed |
| 151 | [Beside a lost collector, records that Kafka has deleted stop the output without a word of them](151-gap-is-never-named.md) | fixed |
| 152 | [A receiver can call a very small log full for good](152-receiver-stays-full.md) | fixed |
| 153 | [A pull that takes longer than its timeout is begun anew for ever](153-pull-never-ends.md) | fixed |
| 154 | [After a receiver's replies were lost, output waits five minutes if no sender is left](154-no-sender-is-left.md) | no fix is possible |
| 155 | [An idle leader that cannot write does not hand over, so the log is not trimmed](155-idle-leader-cannot-trim.md) | fixed |
| 156 | [With records of 1 MB and tiny limits, the simulated cluster all but stands still](156-large-records-and-tiny-limits.md) | open |
| 157 | [Beside failed receivers, some waits pass their limits](157-waits-add-up.md) | partly fixed |
| 158 | [A clock that is far ahead can keep the mark from a trace whose spans were dropped in an outage](158-fast-clock-hides-an-outage.md) | fixed |
| 159 | [A retry after a lost receiver is not waited for if it runs into a full log](159-retry-meets-a-full-log.md) | fixed |
| 160 | [On a slow bucket, a store whose streams had ended took half a minute to end](160-store-ends-late.md) | fixed |
| 161 | [With more than eight errors in a window, a held trace could be shown late](161-snapshot-is-late-in-a-drain.md) | fixed |
| 162 | [After a brand-new segment is lost, the next request with its number can be lost too](162-cached-segment-hides-its-replacement.md) | fixed |
| 163 | [If senders can reach only a receiver that refuses, the lookback runs on](163-only-a-refusing-receiver-is-reached.md) | fixed |
| 170 | [A short outage of files or Kafka within a takeover cuts traces short](170-outage-within-a-takeover.md) | fixed |
| 171 | [After a restart of everything, a clock that is behind cuts traces short](171-restart-with-a-clock-that-is-behind.md) | fixed |
| 180 | [Windows that were planned anew from before an earlier gap halted the cluster, or skipped intact spans](180-rewind-beyond-a-gap.md) | fixed |
| 181 | [A collector that stands in for another reads whole blocks for single old spans](181-whole-old-blocks-are-read.md) | open |
| 182 | [With Kafka's controller paused and a broker down, the status said only that a stream was slow](182-status-of-a-paused-controller.md) | fixed |
| 183 | [Output that waited for an absent receiver was called overdue, and put down to overload](183-overdue-without-a-culprit.md) | fixed |
| 184 | [The status had a tick while `etg cat` could not get past an old damaged part or plan](184-old-damage-is-not-in-the-status.md) | fixed |
| 185 | [A senseless call made a node exit, saying that the store had lost plans](185-garbage-names-a-plan.md) | fixed |
| 190 | [If a segment is lost while its plan is being stored, the next request with its number is lost too](190-number-is-used-again-before-its-plan.md) | fixed |
| 191 | [Traces do not wait for senders that only one receiver hears, and refuses](191-refusals-show-that-senders-are-stranded.md) | fixed |
| 192 | [Restarts within an outage of all receivers make whole traces be marked for longer](192-restarts-prolong-the-marks.md) | fixed |
| 193 | [An outage before a new store's first plan is forgotten if the leader changes](193-outage-before-the-first-plan.md) | fixed |
| 200 | [Beyond 2.6 MB/s of held traces for each assembler, the page shows them late](200-many-held-traces-are-shown-late.md) | fixed |
| 201 | [With hundreds of busy streams, a small assembler passes its budget](201-many-streams-swell-an-assembler.md) | fixed |
| 210 | [Records with wrong offset deltas are dropped, and not counted](210-offset-deltas.md) | fixed |
| 211 | [A busy assembler takes itself for stuck, and blames the disk](211-busy-assembler-takes-itself-for-stuck.md) | fixed |
| 213 | [No log says that a collector has the wrong certificate](213-wrong-certificate-is-not-logged.md) | fixed |
| 214 | [The chart renders a number among an exporter's arguments as a number](214-number-in-exporter-arguments.md) | fixed |
| 220 | [A request that still goes to a stopped receiver is not waited for](220-sender-hangs-at-a-stopped-receiver.md) | fixed |
| 221 | [A partition that is added during a takeover makes traces wait for a reach more](221-new-stream-in-a-takeover.md) | fixed |
| 222 | [While half the collectors are silent, records that Kafka has deleted are not named](222-gap-beside-half-the-collectors.md) | fixed |
| 230 | [A sender's new connection waits behind strangers, and its trace is partial without a mark](230-sender-waits-behind-strangers.md) | fixed |
| 231 | [On a slow bucket, the status sometimes blames a receiver](231-slow-bucket-blames-a-receiver.md) | fixed |
| 232 | [The page's index passes `--index-size` while the page is busy](232-index-passes-its-size.md) | fixed |
| 233 | [While writes hang at a deposed leader, traces come out partial](233-writes-hang-at-a-deposed-leader.md) | fixed |
| 234 | [Settings that are shortened during an outage cut short the traces whose spans it has held up](234-settings-shrink-in-an-outage.md) | fixed |
| 235 | [Windows that are planned anew forget the fault of a receiver whose report is deleted](235-rewind-forgets-a-receivers-fault.md) | fixed |
| 236 | [A part can come out differently when it is made a second time](236-part-is-made-differently.md) | fixed |
| 237 | [A repair of the newest window can refuse for want of an earlier part](237-repair-needs-an-earlier-part.md) | fixed |
| 238 | [Beside a receiver that keeps failing, a segment is fetched too often](238-segment-is-fetched-often.md) | fixed |
| 239 | [After a stream's outage, a trace can wait slightly too long](239-wait-after-a-streams-outage.md) | fixed |
| 240 | [A new leader takes a dead receiver's last fault for a present one](240-dead-receivers-fault-is-taken-for-present.md) | fixed |
| 241 | [A rule that is added while the leader is paused or cut off misses traces](241-rule-is-added-while-the-leader-is-away.md) | fixed |
| 250 | [A span that has come only as a late record is taken never to come](250-late-span-before-an-excuse.md) | fixed |
| 251 | [A second consumer group that comes only as late records is never awaited](251-late-consumer-group.md) | fixed |
| 260 | [After other faults, a full log refused requests for a minute before the status named the ways on](260-full-log-is-named-late.md) | fixed |
| 261 | [The status said `flowing` 6 s after a receiver had begun to stutter](261-late-report-hides-a-pause.md) | fixed |
| 280 | [A trace that has lost a span in a gap has no mark if the log is short](280-gap-beside-a-short-log.md) | fixed |
| 290 | [Receivers acknowledged requests into the gap of a slot that had lost all its segments](290-acknowledged-into-a-gap.md) | fixed |
| 300 | [A receiver that loses the log while it is paused stays ready for too long](300-ready-after-a-pause.md) | fixed |
| 301 | [A pause of just under 2.5 s can count as a receiver's fault](301-short-pause-counts-as-a-fault.md) | fixed |
| 310 | [With Kafka, a restart soon after another makes traces wait, and prolongs `near_gap`](310-restart-soon-after-another.md) | no fix is possible |
| 320 | [After an overload on a slow bucket, later traces wait behind its backlog](320-backlog-after-an-overload.md) | fixed |
| 330 | [A line that was listed again between two gaps was output twice](330-lines-between-two-gaps.md) | fixed |
| 340 | [The answer that revokes an excuse is lost in a takeover](340-answer-is-lost-in-a-takeover.md) | fixed |
| 341 | [Consumer groups in different late records do not add up](341-late-groups-do-not-add-up.md) | fixed |
| 342 | [A late consumer that names a span below its message revokes no excuse](342-consumer-names-a-span-below-its-message.md) | fixed |
| 343 | [After a suspension of the machine, traces are partial and have no mark](343-suspended-machine.md) | fixed |
| 360 | [Without a load balancer, a receiver's drain delays and marks traces](360-drain-without-a-balancer.md) | no fix is possible |
| 361 | [A repair of the newest part can be refused if the saved tables are damaged too](361-repair-beside-damaged-tables.md) | fixed |
| 362 | [Three simulations have waits that their faults do not explain](362-three-long-waits.md) | fixed |
| 400 | [A part that cannot be rebuilt blocks the repair of all later ones](400-one-part-blocks-a-repair.md) | fixed |
| 401 | [A record that cannot be decoded ends its list in silence](401-records-end-in-silence.md) | fixed |
| 420 | [A request that is refused again is not waited for again](420-refused-again.md) | fixed |
| 421 | [Senders are given up after five minutes](421-five-minutes.md) | fixed |
| 450 | [A request that its sender cancels because the receiver is slow is neither stored nor waited for](450-cancelled-request.md) | fixed |
| 451 | [One ID of the wrong length keeps a whole trace from the backend](451-id-of-the-wrong-length.md) | fixed |
| 452 | [The receiver refuses requests that a Collector takes](452-ordinary-requests-refused.md) | fixed |
| 453 | [Logs and metrics are acknowledged in full and discarded](453-other-signals-acknowledged.md) | fixed |
| 454 | [A lost segment that no window needs stops all receivers](454-retired-slot-stops-receivers.md) | fixed |
| 455 | [The 257th receiver takes a running receiver's slot](455-too-many-receivers.md) | fixed |
| 456 | [Strangers that only open connections delay and mark all traces](456-idle-strangers.md) | fixed |
| 457 | [One sender's bad link cuts its traces short, without a mark](457-one-senders-link.md) | fixed for steady senders |
| 458 | [An overload cuts traces short although no request fails](458-spans-wait-in-a-senders-queue.md) | fixed |
| 459 | [A sender that stays with a failed receiver leaves its traces partial](459-sender-stays-with-a-failed-receiver.md) | fixed |
| 480 | [Behind a proxy that sends no span, every timeout loses its callee](480-timeout-behind-a-proxy.md) | fixed |
| 481 | [A timeout in a proxy's own words is not awaited](481-timeouts-in-a-proxys-words.md) | fixed |
| 482 | [A job that always runs over a lookback after it was queued is called complete](482-delayed-job.md) | fixed |
| 483 | [A start of zero, or in the wrong unit, marks a whole trace](483-impossible-start.md) | fixed |
| 484 | [With shared span IDs, a call of a running callee settles the call to it](484-shared-id-settles-a-call.md) | fixed |
| 500 | [Retention deletes traces that an exporter has not sent](500-retention-overtakes-an-exporter.md) | partly fixed |
| 501 | [An exporter that has never saved a checkpoint hides what retention deletes](501-first-export-hides-a-loss.md) | fixed |
| 502 | [One span that the backend refuses keeps its whole trace from it](502-one-span-blocks-its-trace.md) | fixed |
| 503 | [A torn record loses the rest of its file](503-torn-record.md) | fixed |
| 504 | [A skipped record leaves traces partial without a mark](504-skipped-record-marks-nothing.md) | fixed |
| 505 | [A new file, or a stream without spans, is passed over in silence](505-new-file-is-ignored.md) | fixed |
| 506 | [The exporter ignores the variables for traces, and compression](506-variables-for-traces.md) | fixed |
| 507 | [Tiered storage cannot be read on Kafka 3.6](507-tiered-storage.md) | fixed |
| 508 | [Indented JSON, ignored settings and unlisted requests in Kafka, and the format of the metrics](508-kafka-mismatches.md) | fixed |
| 509 | [A gRPC server's refusal of an HTTP export counts as a delivery](509-grpc-answer-counts-as-delivery.md) | fixed |
| 530 | [Error rules miss in silence](530-rules-miss-in-silence.md) | fixed |
| 531 | [`error=1` before CR LF is missed](531-error-before-cr-lf.md) | fixed |
| 532 | [OTLP JSON in the forms that tools write is skipped or doubled](532-json-in-other-forms.md) | fixed |
| 550 | [The page said that an incident was over while it was going on](550-incident-called-over.md) | fixed |
| 551 | [A stray error was the headline, above an outage that was longer than the period](551-stray-error-above-an-outage.md) | fixed |
| 552 | [A shared link showed another trace](552-link-shows-another-trace.md) | fixed |
| 553 | [Lists were not newest first, and a past period had messages and times from outside it](553-lists-not-by-time.md) | fixed |
| 554 | [A search that was not supported found nothing, and so did the part of an ID that a row shows](554-search-finds-nothing-in-silence.md) | fixed |
| 555 | [The page showed a state of the cluster that was not true](555-page-claims-a-stale-state.md) | fixed |
| 556 | [One span with a wrong start hid its trace from the page](556-wrong-start-hides-a-trace.md) | fixed |
| 557 | [A handled gRPC refusal was named as the origin if its status was a name](557-grpc-refusal-by-name.md) | fixed |
| 558 | [A server span that shared its client's ID gave a wrong tree](558-shared-span-id.md) | fixed |
| 559 | [Grafana was refused, could not decode a reply, or was not told that a search was cut short](559-grafana-refused-or-misled.md) | fixed |
| 560 | [In Python's ASGI servers, the sending of a 500 was named as the origin](560-asgi-reply-as-origin.md) | fixed |
| 580 | [`helm upgrade` removes rules and silent peers in silence](580-helm-upgrade-removes-rules.md) | fixed |
| 581 | [The chart ignores mistyped values, and leaves its hook behind](581-chart-ignores-values.md) | fixed |
| 600 | [One slow request to the bucket counts as an outage](600-one-slow-request.md) | fixed |
| 601 | [Unsuitable buckets pass the test at the start](601-unsuitable-buckets.md) | fixed |
| 602 | [Retention breaks the leader's memory budget](602-sweep-holds-a-listing.md) | fixed |
| 603 | [One held trace keeps the spans of all later traces on disk](603-held-trace-pins-the-arena.md) | fixed |
| 604 | [A window's cost grows with the day's output](604-filters-are-fetched-whole.md) | fixed |
| 605 | [The index of late spans multiplies whenever the number of assemblers changes](605-late-spans-multiply.md) | fixed |
| 606 | [A larger program takes the smallest assembler over its budget](606-code-takes-the-budget.md) | fixed |
| 621 | [Waits chain after receiver faults that no planner saw](621-waits-chain-after-an-unwatched-fault.md) | fixed |
| 622 | [Traces wait long for senders that have moved on](622-long-waits-for-senders-that-have-moved.md) | fixed |
| 620 | [A root that is sent again hides that its trace began before the lookback](620-copy-hides-the-lookback.md) | fixed |
| 650 | [Refusals in the first 2 s after a long failure are not waited for](650-refusals-just-after-a-failure.md) | fixed |
| 651 | [A refusal after a long outage is not waited for long enough](651-refusal-after-a-long-outage.md) | fixed |
| 652 | [A webhook is sometimes not told that an incident has ended](652-resolution-is-not-told.md) | fixed |
| 700 | [A sender that comes back to its receiver within 15 s is not waited for](700-sender-comes-back-soon.md) | fixed |
| 701 | [A sender that reaches a replacement with the same ID seems not to have moved](701-replacement-with-the-same-slot.md) | fixed |
| 702 | [A receiver that wakes on a slow bucket still delays traces](702-wake-on-a-slow-bucket.md) | fixed |
| 760 | [Tables that are rebuilt together each read the same plans](760-one-plan-is-read-four-times.md) | fixed |
| 820 | [A line that version 5 had output came again as a late record](820-migrated-line-is-repeated.md) | fixed |
| 780 | [Seeds that fail with policies](780-seeds-that-fail-with-policies.md) | fixed |
| 870 | [An upgrade from version 11 stops all old nodes at once](870-upgrade-from-11-stops-all-nodes.md) | open |
| 1040 | [Settings that came with an upgrade were never applied](1040-older-leader-drops-new-settings.md) | fixed |
| 871 | [With `--shares`, other records lie between the pieces of a trace in Kafka](871-shares-interleave-pieces.md) | fixed |
| 872 | [On a bucket with a long tail, a surge or a slow request passes the 10 s](872-waits-on-a-long-tail.md) | open |
| 920 | [Acknowledgements that are never slow enough to be a fault throttle a Collector, and its spans come late](920-slow-acknowledgements-throttle-a-collector.md) | fixed |
| 921 | [A write that has failed but landed is neither read nor trimmed](921-failed-write-stays-in-the-log.md) | fixed |
| 960 | [A slow assembler keeps its shard, or keeps getting it back](960-slow-assembler-keeps-its-shard.md) | fixed |
| 961 | [A stream that is slow to be indexed multiplies the shards](961-slow-stream-raises-the-shards.md) | fixed |
| 980 | [With policies, a held trace is not restored after its plan is lost](980-saved-row-ignored-with-policies.md) | fixed |
| 981 | [Sampled traces cost error traces their place in the store](981-sampled-traces-cost-error-traces.md) | fixed |
| 982 | [`always_sample` delays error traces](982-always-sample-delays-errors.md) | partly fixed |
| 983 | [A rate limit overshoots in bursts, and span metrics ignore `th`](983-limits-and-counts-differ-from-the-collector.md) | fixed |
| 984 | [Span metrics count a request twice if its copy comes after five minutes](984-fresh-seeds-with-policies.md) | fixed |
| 1100 | [With policies, error traces await a span that seldom comes](1100-sampled-traces-bias-learning.md) | fixed |
| 1101 | [Beside damaged tables, a clock that is days behind marks a whole trace](1101-slow-clock-beside-damaged-tables.md) | fixed |
| 1102 | [Retention reads the same plans in every pass](1102-retention-rereads-plans.md) | fixed |
| 1103 | [Span metrics wait for good for records that were given up](1103-counting-waits-for-a-gap.md) | fixed |
| 1104 | [Two fresh seeds pass their limits on time](1104-two-delays-in-fresh-seeds.md) | partly fixed |
| 1105 | [A part that is made again has another digest](1105-part-differs-after-a-stall.md) | no fix is possible |
| 1106 | [Output stands still while damaged tables are rebuilt again and again](1106-table-is-rebuilt-again-and-again.md) | fixed |
| 1020 | [No trace opened on the page while the store was down](1020-no-trace-opens-without-the-store.md) | fixed |
| 1021 | [A trace whose part was given up stayed on the page's lists](1021-given-up-trace-stays-listed.md) | fixed |
| 1022 | [The index could pass its size beside a long search](1022-search-pins-deleted-segments.md) | fixed |
| 1000 | [`etg export release` can end while the backend is still down](1000-a-release-ends-while-the-backend-is-down.md) | fixed |
| 1001 | [`--export-limit` is not stored without policies or span metrics](1001-limit-without-policies.md) | fixed |
| 900 | [A sender that fails several times and then moves leaves partial traces](900-sender-fails-again-and-moves.md) | fixed |
| 901 | [A record of over 16 MiB in a file loses its spans](901-long-record-loses-its-spans.md) | fixed |
| 902 | [A small disk that a backend's outage has filled stays stopped](902-backlog-after-a-full-disk.md) | partly fixed |
| 1120 | [A request that lies behind others in its socket is not waited for](1120-request-lies-behind-others.md) | fixed |
| 1121 | [A backend that takes its backlog slowly lets the log fill any disk](1121-log-takes-its-room-in-sips.md) | fixed |
| 903 | [After a takeover, a whole trace is marked `lookback_shortened`](903-takeover-forgets-expired-postings.md) | fixed |
| 940 | [A cluster that is late fetches its log many times, and stays late](940-late-cluster-stays-late.md) | fixed |
| 1080 | [On a bucket, a Collector that sends many small requests falls ever further behind](1080-small-requests-throttle-a-collector.md) | fixed |
| 1081 | [The page answers 500 while its bucket is unavailable](1081-page-answers-500-without-its-bucket.md) | fixed |
| 1082 | [A page that is catching up calls a trace "still arriving" long after its output](1082-old-snapshot-while-catching-up.md) | fixed |
| 1083 | [A request that is sent again after the lookback brings back a part of a dropped trace](1083-old-copy-revives-a-dropped-trace.md) | fixed |
| 1084 | [While no assembler runs, a trace that is read from the log lacks its newer spans](1084-look-up-omits-unplanned-spans.md) | fixed |
| 1085 | [A small `--export-limit` leaves out rare failures as often as frequent ones](1085-limit-leaves-out-rare-failures.md) | fixed |
| 1086 | [After chained outages, traces wait for longer than the manual says](1086-waits-outlast-the-last-outage.md) | open |
| 1160 | [The page counted sampled traces that had expired](1160-expired-sampled-traces-are-counted.md) | fixed |
| 1161 | [Sampled traces delayed error traces on the page](1161-sampled-traces-delay-errors-on-the-page.md) | fixed |
| 1162 | [The page did not show which traces were over the limit on exports](1162-traces-over-the-limit-look-exported.md) | fixed |
| 1163 | [Without the store, the page gave wrong reasons](1163-wrong-reasons-without-the-store.md) | fixed |
| 1164 | [Alerts seldom named the version](1164-alerts-do-not-name-the-version.md) | fixed |
| 1060 | [A conflict passed for a written report, and its receiver was forgotten](1060-conflict-passes-for-a-report.md) | fixed |
| 1240 | [A record that is still being written passes for torn, and the cluster halts](1240-unfinished-record-passes-for-torn.md) | fixed |
| 1241 | [One failed receiver can make traces wait over 35 s, while the status says that all flows](1241-one-receiver-costs-over-35-seconds.md) | partly fixed |
| 1242 | [An exporter that was paused reports a loss that never happened](1242-false-loss-after-raising-shares.md) | fixed |
| 1243 | [A trace that has lost spans to the lookback can wait over 10 s](1243-trace-beyond-the-lookback-waits.md) | open |
| 1244 | [Faults of workers in quick succession make traces wait up to 22 s on a slow bucket](1244-faults-in-succession-on-a-slow-bucket.md) | open |
| 1200 | [In an incident with failing senders, waits grow without end](1200-held-traces-are-decoded-again.md) | partly fixed |
| 1201 | [After the loss of a zone in an incident, a trace had late spans](1201-late-spans-after-a-lost-zone.md) | open |
| 1180 | [The chart's page refused requests in a rolling update](1180-page-refuses-in-a-rolling-update.md) | fixed |
| 1181 | [Traces take up to 13.5 s to reach the backend while Helm changes the settings](1181-backend-waits-in-a-helm-upgrade.md) | open |
| AS1 | [On quiet streams, late spans are dropped within a lookback of the output](as1-watch-ends-early.md) | fixed |
| AS2 | [A delayed late span does not renew the watch](as2-delayed-span-does-not-renew.md) | fixed |
| AS11 | [Traces that keep gaining late spans cost more with every window](as11-renewals-pile-up.md) | partly fixed |
| CO1 | [Two exporters to one host share a checkpoint, and both tenants lose traces](co1-two-targets-one-name.md) | fixed |
| CO2 | [After a pause, spans that were set aside are never sent again](co2-set-aside-unseen.md) | fixed |
| CO3 | [One lost broker makes the Kafka exporter write every trace twice](co3-checkpoints-on-one-disk.md) | fixed |
| CO4 | [`etg cat --class all --from` skips traces, or prints them partial](co4-cat-resumes-too-late.md) | fixed |
| CO7 | [One span that is "too large" throttles the exporter for good](co7-one-large-value.md) | fixed |
| CO10 | [An undivided exporter that was paused reports a loss that never happened](co10-checkpoint-put-back.md) | fixed |
| CO16 | [A rolling update to `--interleave` loses a quarter of all later traces](co16-division-overwritten.md) | fixed |
|  | [A short cut of a sender ends the wait for its queue](cut-ends-the-wait-for-a-queue.md) | fixed |
| D4 | [With a policy, `etg repair` refuses a sound part](d4-digest-covers-saved-rows.md) | fixed |
| D7 | [A full log stays stopped when nothing can need it](d7-full-log-outlasts-the-patience.md) | fixed |
| F6 | [A gRPC backend that compresses its replies gets the same traces for ever](f6-compressed-replies.md) | fixed |
| IN1 and IN14 | [A receiver's crash loop costs acknowledged spans](in1-crash-loop-costs-spans.md) | fixed |
| IN2 | [A Collector on HTTP/1 falls behind unseen](in2-collector-falls-behind.md) | fixed |
| IN3, D2 | [A queue that a fault has caused is not waited for](in3-queue-outlasts-its-fault.md) | fixed |
| IN9, D5 | [One wrong end time hides a sender's queue](in9-wrong-end-hides-a-queue.md) | fixed |
| IN15 and AS3 | [A collector that started with a slow clock drops delayed spans](in15-slow-clock-drops-delayed-spans.md) | fixed |
| NC3 | [An idle receiver hides that all are cut off](nc3-idle-receiver-hides-a-cut.md) | fixed |
| NK4 | [A bucket that is away for a moment is taken for lost objects](nk4-absent-bucket-taken-for-a-loss.md) | fixed |
| NK5 | [Span metrics stay behind while the streams are quiet](nk5-counted-spans-are-not-saved.md) | fixed |
| NT2 | [A repair deleted a page that it could not rebuild](nt2-repair-deletes-a-page.md) | fixed |
| NT9 | [`etg accept-gap` gave up sampled traces without saying so](nt9-unsaid-loss-of-sampled-traces.md) | fixed |
| NT12 | [After a restore beside running nodes, `etg accept-gap` gave up traces that the log had](nt12-hole-vetoes-a-rewind.md) | fixed |
| O1, F2 and F12 | [An answer that is not understood counts as a delivery](o1-answer-not-understood.md) | fixed |
| O11 | [The Kafka exporter creates a missing topic](o11-topic-created-unasked.md) | fixed |
| OP1 | [`etg migrate` lost held traces whose spans a short log had dropped](op1-migration-loses-held-traces.md) | fixed |
| OP2 | [`etg migrate` judged the old lookback by today's rules](op2-migration-judges-anew.md) | fixed |
| OP3 = PO7 | [`etg reconfigure --policies FILE` removes `--keep-slower-than` and `--keep-percent`](op3-policies-remove-simple-flags.md) | fixed |
| OP4 and SH2 | [Beside a configuration file, `etg reconfigure` resets every other setting](op4-file-resets-settings.md) | fixed |
| OP5 | [`etg accept-gap` destroyed a part because it had no room to rebuild it](op5-own-failure-taken-for-a-loss.md) | fixed |
| OP6 | [A file's `no-tls` for the nodes also opens the page](op6-no-tls-opens-the-page.md) | fixed |
| OP7 | [A migrated store did not know the folder of its files](op7-migrated-store-lacks-its-folder.md) | fixed |
| OP8 | [A restart undoes a change of the declarations about senders](op8-restart-undoes-declaration.md) | fixed |
| OP9 | [With retention, `etg repair` refuses a part whose streams are whole](op9-repair-after-retention.md) | fixed |
| OP12 | [`etg migrate` dropped a change of settings that was not in force yet](op12-migration-drops-a-change.md) | fixed |
| OP13 | [`etg migrate` forgot that traces were given up](op13-migration-forgets-a-loss.md) | fixed |
| PO1, PO3 | [A limit on a rate thins the backlog after a fault](po1-backlog-is-thinned.md) | fixed |
| PO2 | [A backlog is shed](po2-backlog-is-shed.md) | fixed |
| PO4 | [`--keep-slower-than` misses slow traces of short spans](po4-slow-trace-of-short-spans.md) | fixed |
| PO15 | [One request stops the span metrics, and then the intake](po15-one-request-stops-the-counting.md) | fixed |
| QU6 | [`etg up` puts the secrets of notifications on its page's command line](qu6-secrets-on-a-command-line.md) | fixed |
| SH1 and SH7 | [The chart's Job mistakes which settings the store has got from Helm](sh1-rollback-keeps-failed-upgrade.md) | fixed |
| SH6 | [`span-metrics = false` does nothing beside a dimension](sh6-false-in-a-file.md) | fixed |
| ST1 | [Stale copies of held traces fill the disk, and other traces are deleted for them](st1-stale-copies-fill-the-disk.md) | fixed |
| ST2 | [A delayed span is dropped once a burst has pushed its trace out of the store](st2-delayed-span-after-retention.md) | fixed |
| US3 | [`etg cat --checkpoint` in a pipe skips traces after Ctrl-C](us3-checkpoint-ahead-of-a-pipe.md) | fixed |
| AS16 | [An assembler that stands in for many others exceeds its budget](as16-stand-in-exceeds-its-budget.md) | fixed |
| CO17 | [Copies of a file that lag made traces partial](co17-copies-that-lag.md) | fixed |
| CO18 | [A copy that was 1 s behind was taken for truncated](co18-copy-that-is-behind-halts.md) | fixed |
| NE1 | [`etg accept-gap` gave up parts that could be rebuilt](ne1-damaged-records-block-a-repair.md) | fixed |
| NE3 | [An exporter for another tenant took a migrated checkpoint](ne3-another-tenant-takes-a-migrated-checkpoint.md) | fixed |
| NE4 | [`etg migrate` lost late spans after a short log](ne4-migration-loses-late-spans.md) | fixed |
| NE5 | [Exporters to one topic name in two Kafka clusters displace each other](ne5-two-clusters-one-name.md) | fixed |
| NE6 | [A copy with a mistyped token ends the healthy exporter](ne6-mistyped-token.md) | fixed |
| NE7 | [After a rollback, `etg cat --class all --checkpoint` skips traces](ne7-rollback-skips-traces.md) | fixed |
| NE8 | [CO3 still shows after an upgrade, until a trace is sent](ne8-no-receipt-after-an-upgrade.md) | fixed |
| NE9 | [A checkpoint topic that is made anew by hand does not start the export over](ne9-checkpoint-topic-made-anew.md) | fixed |
| NE10 | [A token that was replaced during a rollback is refused afterwards](ne10-token-replaced-in-a-rollback.md) | fixed |
| NI2 | [The records of deleted traces fill the disk, and error traces are deleted for them](ni2-leftover-records-cost-traces.md) | fixed |
| NI5 | [The wait for a fault's queue ends after about two minutes](ni5-long-queue-after-a-fault.md) | fixed |
| O5, F9, F14 | [Patterns in policies are not Go's](o5-patterns-are-not-gos.md) | fixed |
| PO5, F1, F5, O4 | [A condition means something else than in the Collector](po5-conditions-differ-from-the-collector.md) | fixed |
| PO9, F3, F4, F10 | [Redaction leaves secrets](po9-redaction-leaves-secrets.md) | fixed |
| PO16 | [Error rules miss in silence, also by the advice of `etg`](po16-error-rules-miss.md) | fixed |
| US1 | [Lines that followed a `.done` file were skipped in silence](us1-lines-after-the-end-are-skipped.md) | fixed |
| NF1 | [Opening a stream again loses other streams' error traces](nf1-reopening-hides-errors.md) | fixed |
| NI3 | [One sender's own lag delays every trace](ni3-a-senders-own-lag-delays-all-traces.md) | partly fixed |
| NI8 | [Adding a receiver delays all traces if a sender's clock is slow](ni8-slow-clock-at-an-added-receiver.md) | fixed |
| 984 | [Span metrics count a span twice if it is sent again in another batch](984-span-in-another-batch.md) | a limit |
| AS4 | [Healthy traces teach neither consumer groups nor usual peers](as4-healthy-traces-teach-nothing.md) | fixed |
| AS5 | [Common timeouts are not awaited](as5-timeouts-are-not-awaited.md) | fixed |
| AS6 | [What was learned is dropped beyond 4,096 signatures](as6-verdicts-are-displaced.md) | fixed |
| AS7 | [An unrelated span closes an open end](as7-unrelated-span-closes-an-end.md) | fixed |
| AS8 | [A silent peer excuses the missing parents of other branches](as8-silent-peer-excuses-other-branches.md) | fixed |
| AS9 | [A large trace that is still growing is released as whole](as9-growing-giant-seems-quiet.md) | fixed |
| AS10 | [Errors whose spans lie in many old blocks take an assembler over its budget](as10-search-holds-every-block.md) | fixed |
| AS12 | [A replay of output traces exceeds a small assembler's budget](as12-replay-exceeds-the-budget.md) | fixed |
| AS13 | [With a reach in lines, copies are output twice](as13-copies-with-one-start-time.md) | fixed |
| AS14 | [Copies count towards the cap on a trace](as14-copies-count-towards-the-cap.md) | fixed |
| AS17 | [A message awaits at most 32 consumer groups](as17-at-most-32-consumer-groups.md) | fixed |
| CO5 | [Uneven retention broke a reach in lines](co5-uneven-retention-breaks-the-reach.md) | fixed |
| CO6 | [A copy that is cut off from its target keeps its shares](co6-cut-off-copy-keeps-its-shares.md) | fixed |
| CO8 and US7 | [`etg cat` calls a sound, finished store damaged](co8-start-beyond-the-end.md) | fixed |
| CO9 | [Lines that `--export-limit` has thinned get no `th`](co9-lines-get-no-threshold.md) | fixed |
| CO11 | [A restart forgets a rejection](co11-restart-forgets-a-rejection.md) | fixed |
| CO12 | [The Kafka group `etg` is ahead of an error whose trace is held](co12-group-passes-a-held-error.md) | fixed |
| CO13 | [After the topic grows, a late record is in another partition than its trace](co13-late-record-after-growth.md) | a limit |
| CO14 | [gRPC to a port with only HTTP/1.1 is retried for ever](co14-grpc-to-an-http-1-port.md) | fixed |
| CO15 | [One trace that gets no answer holds up all others](co15-one-unanswered-trace.md) | fixed |
| D3 | [The declared failover is too short for a killed receiver](d3-declared-failover-is-too-short.md) | fixed |
| F7 | [All webhook messages share one key](f7-one-group-key.md) | fixed |
| IN4 | [A Collector on HTTP/1 is cut off from a healthy receiver](in4-collector-on-http1-is-cut-off.md) | fixed |
| IN5 | [A sender still backs off after its receiver is back](in5-sender-backs-off-after-the-return.md) | partly fixed |
| IN6 | [A receiver that has never reported is not waited for](in6-receiver-that-has-never-reported.md) | fixed, unless senders start before the store is made |
| IN7 | [Another instance ends the wait for a sender that is cut off](in7-another-instance-ends-the-wait.md) | fixed |
| IN8 | [Only 2,048 senders are waited for](in8-only-2048-senders-are-awaited.md) | fixed |
| IN10 | [Spans that are dropped in gRPC's backoff leave no mark](in10-dropped-in-grpc-backoff.md) | fixed |
| IN11 | [A stuck sender whose batches have over 8 MiB is not waited for](in11-large-batches-have-no-resources.md) | fixed |
| IN12 | [Two receivers are lost at once](in12-two-receivers-lost-at-once.md) | fixed |
| IN13 | [A sender is cut off while no assembler runs](in13-cut-while-no-assembler-runs.md) | fixed |
|  | [The index counts as complete while it has expired rows](index-is-fresh-before-its-expiry.md) | fixed |
| NA1 | [Rare failures are not exported beside a storm of equally large traces](na1-rare-giants-share-a-loan.md) | fixed |
| NA2 | [Judging dropped traces again delays error traces](na2-judging-again-delays-errors.md) | fixed |
| NA3 | [A trace that a rate limit has left out gets a second chance](na3-second-chance-with-a-rate-limit.md) | fixed |
| NA4 | [A worker's plain server span is no consumer](na4-plain-worker-is-no-consumer.md) | fixed |
| NA5, NA10, NA11 | [Traces around a change of the policies](na5-around-a-change-of-policies.md) | fixed |
| NA6 | [A host's name is taken for a cancellation](na6-host-named-like-a-cancellation.md) | fixed |
| NA7 | [Traces wait for a usual peer although a gateway has answered](na7-gateway-answers-for-a-usual-peer.md) | open |
| NA9 | [A trace that is kept at a second verdict counts nearly twice](na9-second-verdict-counts-twice.md) | fixed |
| NB1 | [An exporter over HTTPS stays with a paused replica](nb1-exporter-stays-with-a-paused-replica.md) | fixed |
| NB4 | [`recent/ID` says "trace not found" until the server has opened the store](nb4-recent-before-the-store.md) | fixed |
| NB5 | [The Kafka exporter does not trust the system's authorities](nb5-system-authorities-for-kafka.md) | fixed |
| NB6 | [A large held trace is not on the page](nb6-large-held-trace-is-not-shown.md) | mostly fixed |
| NC1 | [A rolling restart outruns the balancer](nc1-rolling-restart-outruns-the-balancer.md) | fixed |
| NC2 | [After a full log, gRPC's backoff is not waited for](nc2-grpc-backoff-after-a-full-log.md) | fixed |
| NC4 | [The shipped nginx.conf does not make `--sender-retry 3s` true](nc4-nginx-tries-a-receiver-twice.md) | fixed |
| NC5 | [A receiver keeps losing the bucket, beside a healthy one](nc5-flapping-receiver.md) | fixed |
| NC6 | [A receiver that was cut off stays failed while it gets no traffic](nc6-cut-off-receiver-stays-failed.md) | fixed |
| NF2 | [A stream stayed ended until it grew, although its `.done` file was gone](nf2-removed-end-stays-in-force.md) | fixed |
| NF3 | [The lag of a file's copies was forgotten in a quiet time](nf3-lag-of-copies-forgotten.md) | fixed |
| NF6 | [Opening a stream that was ended within a record lost that record](nf6-reopened-within-a-record.md) | fixed |
| NI1 | [A Collector's queue outlives the pin of a full log](ni1-queue-outlives-the-patience.md) | fixed |
| NK1 and NK2 | [A broker that the topic could do without cut traces short](nk1-absent-broker-cuts-traces-short.md) | fixed |
| NK3 | [Behind a producer quota, the Kafka exporter commits nothing of a backlog](nk3-backlog-behind-a-quota.md) | fixed |
| NK6 | [Some indented JSON in Kafka is cut into malformed lines](nk6-indented-json-in-kafka.md) | fixed |
| NP1 | [A restart does not take a declaration back](np1-declaration-is-not-taken-back.md) | fixed |
| NP2 | [Held error traces of a small kind are not exported after a storm](np2-held-traces-after-a-storm.md) | fixed |
| NP3 | [One large trace shuts a rate limit for all others](np3-giant-shuts-a-rate-limit.md) | fixed |
| NP4 | [A flag beside a file for `etg up` removes an error rule](np4-flag-beside-a-file-for-up.md) | fixed |
| NP5 | [Sampled traces push error traces out of the export](np5-sampled-traces-push-errors-out.md) | fixed |
| NP7 | [Hosts with different clocks defeat `--export-limit` after a calm](np7-clocks-defeat-the-limit.md) | fixed |
| NP8 | [`--keep-slower-than` makes error traces fall behind](np8-slow-policy-delays-errors.md) | partly fixed |
| NQ1 | [A receiver with a slow link cuts traces short](nq1-receiver-on-a-slow-link.md) | fixed |
| NQ2 | [A receiver's expired certificate loses acknowledged spans](nq2-expired-certificate.md) | fixed |
| NQ3, NQ4 | [A receiver's link loses large packets, or very many](nq3-link-drops-large-packets.md) | NQ3 fixed, NQ4 partly |
| NQ5 | [`etg cat --checkpoint` skips traces after a loss of power](nq5-checkpoint-outlives-the-output.md) | fixed |
| NQ6 | [A loss of power halts a store whose files were not synced](nq6-unsynced-files-after-a-loss-of-power.md) | fixed |
| NR2, NR7 | [Failed handshakes count too readily, and not always](nr2-handshakes-and-expired-certificates.md) | fixed |
| NR3, NR10 | [One sender delays or marks all traces](nr3-costs-that-delay-or-mark-others.md) | partly fixed |
| NR4, NR5, NR6, NR11 | [Four regressions of the alerts](nr4-alerts-after-their-fixes.md) | fixed |
| NR8, NR9 | [A second cut, and a receiver on `[::]`](nr8-second-cut-and-dual-stack.md) | fixed |
| NS1 | [A second tear cost the whole records before it](ns1-second-tear-costs-whole-records.md) | fixed |
| NS2 | [A torn line of JSON swallowed the rest of its Kafka record](ns2-torn-line-swallows-its-record.md) | fixed |
| NS3 | [A new writer's first line was joined to a fragment](ns3-new-line-joined-to-a-fragment.md) | fixed |
| NS4 | [Uneven offsets shifted partitions whose lines were level](ns4-offsets-taken-for-positions.md) | fixed |
| NS5 | [A long Kafka record halted the earlier release after a rollback](ns5-long-record-halts-a-rollback.md) | fixed |
| NS6, NS9, NS10 | [Three regressions of the commands](ns6-three-regressions-of-commands.md) | fixed |
| NS8 | [One delay in copying a quiet file slowed all traces for good](ns8-single-delay-of-a-copy-stays.md) | fixed |
| NS11 | [A collector that starts beside a paused broker does not wait for it](ns11-restart-beside-a-paused-broker.md) | fixed |
| NS12 | [A queue is not awaited if its hosts' clocks differ widely](ns12-queue-behind-scattered-clocks.md) | fixed |
| NT4 | [`rewound/N` cannot be exported once sampled traces have expired](nt4-rewound-sampled-traces.md) | fixed |
| NT11 | [After the oldest plans are given up, `--retain-size` is off](nt11-retention-after-lost-plans.md) | fixed |
| NU1, NU5 | [A retry that is redacted differently doubles its spans](nu1-retry-is-redacted-differently.md) | partly fixed |
| NU2 | [After a rollback, nodes refuse a file that the new release has applied](nu2-rollback-refuses-the-file.md) | fixed |
| NU3, NU4 | [`etg reconfigure` gives the policies their old meaning again](nu3-old-manifest-lowers-the-dialect.md) | fixed |
| NU6 | [A repair leaves out sampled records that still count](nu6-repair-drops-sampled-records.md) | fixed |
| O2 | [Alertmanager drops an incident that is told afterwards](o2-alertmanager-drops-late-incident.md) | fixed |
| O6 | [One refused request stops all later span metrics](o6-refusal-stops-the-metrics.md) | fixed |
| O7 | [The chart's alerts name the wrong service](o7-alerts-name-the-page.md) | fixed |
| O9 | [The Collector's `kafka` receiver gets traces twice](o9-collector-reads-uncommitted.md) | partly fixed |
| OP10 | [`etg upgrade` goes ahead beside older nodes](op10-upgrade-beside-older-nodes.md) | fixed |
| OP11 | [`--retain` counts a pause as work](op11-retention-counts-a-pause.md) | fixed |
| OP14 | [`etg verify` never reads sampled traces](op14-verify-skips-sampled-traces.md) | fixed |
| OP15 | [`etg status` reports on the wrong cluster, or misses one](op15-status-of-another-cluster.md) | fixed |
|  | [Two suspected losses with Kafka](partitions-gained-and-kafka-gap-read.md) | partly fixed |
| PG1 | [The address of a search does not name its trace](pg1-address-of-a-search.md) | fixed |
| PG2 | [Quoted text with `=` in it finds nothing](pg2-quoted-text.md) | fixed |
| PG3, NB2, NB3 | [A trace from the streams is called unkept or complete too early](pg3-recent-traces.md) | fixed |
| PG4 | [A number that some trace's ID has is sought nowhere else](pg4-digits-only-in-ids.md) | fixed |
| PG5 | [A cause is not found in the words of the list](pg5-cause-not-found.md) | fixed |
| PG6 | [Paging skips and repeats traces that get late errors](pg6-late-errors-in-paging.md) | fixed |
| PG7 | [A search keeps or ignores the class at the wrong times](pg7-classes-in-searches.md) | fixed |
| PG8 | [Some spellings of a local time are read as UTC](pg8-local-times.md) | fixed |
| PG9 | [A value of 16 digits is only tried as an ID](pg9-value-like-an-id.md) | fixed |
| PG15 | [Slow blames an unchanged span](pg15-usual-from-within.md) | fixed |
| PG16 | [A paused receiver resolves the alert](pg16-paused-receiver.md) | fixed |
| PG17 | [A link opens under another incident's headline](pg17-other-headline.md) | fixed |
| PG18 | [An alert's link shows a later incident](pg18-link-without-time.md) | fixed |
| PG19 | [A tap freezes the list](pg19-tap-freezes-list.md) | fixed |
| PG20 | [A group's first incident counts as a surge of a known failure](pg20-first-bin.md) | fixed |
| PG21 | [The reasons are those of an earlier incident](pg21-reasons-of-period.md) | fixed |
| PG22 | ["Of all errors" includes an earlier incident](pg22-share-by-slots.md) | fixed |
| PG23 | [A second cause of slowness fires no alert](pg23-second-slowness.md) | fixed |
| PG24 | ["What is different" misses a flag, and names a good version](pg24-lacking-key.md) | fixed |
| PO6 | [New policies apply to traces that were acknowledged before](po6-new-policies-judge-old-traces.md) | fixed |
| PO8 | [An `and` policy misses a trace that a later span completes](po8-later-span-completes-an-and.md) | fixed |
| PO10 = F8, F11, O3 | [`th` is not the chance that such a trace is exported](po10-threshold-is-not-the-chance.md) | fixed |
| PO11 | [`--export-limit` thins a rare failure whose name is like a frequent one's](po11-versions-taken-for-ids.md) | fixed |
| PO12 | [Spans of an existing series are counted as overflow](po12-series-counted-as-overflow.md) | fixed |
| PO14 | [One leaked trace ID defeats `--export-limit`](po14-leaked-trace-defeats-the-limit.md) | fixed |
| PO17 | [A sampled job loses its first spans by failing](po17-sampled-job-fails-later.md) | fixed |
| QU1 | [An incident that goes on is resolved once retention deletes its beginning](qu1-retention-resolves.md) | fixed |
| QU2 | [A new failure does not alert beside 250 steady groups](qu2-many-groups.md) | fixed |
| QU3 | [A search for text also matches trace IDs](qu3-text-matches-ids.md) | fixed |
| QU4 | [An index that once reached `--index-size` stays cut, and loses its warning](qu4-index-stays-cut.md) | fixed |
| QU5 | [A restart of the page resolves an incident](qu5-restart-resolves.md) | fixed |
| QU7 | [The store's ID is in logs, and in a file that all can read](qu7-store-id-in-logs.md) | fixed |
| QU8 | [Two webhooks share a ledger](qu8-shared-ledger.md) | fixed |
| QU9 | [One service with many span names takes the detail from all later groups](qu9-group-limit.md) | fixed |
| QU10 | [Jaeger's `trace-summaries` is cut short in silence](qu10-summaries-cut-short.md) | fixed |
| QU11 | [The counts of a period include traces from outside it](qu11-counts-beyond-the-period.md) | fixed |
| QU12 | [`etg groups --json` passes escape sequences to the terminal](qu12-groups-json-on-a-terminal.md) | fixed |
| QU13 | [One span takes `etg query` beyond its budget](qu13-binary-strings.md) | fixed |
| QU14 | [Two downloads that nobody reads block all others](qu14-stalled-downloads.md) | fixed |
| QU15 | [A page that cannot ask the nodes never resolves an alert](qu15-page-without-tls.md) | fixed |
| QU17 | [Jaeger's API lists an operation that it cannot find](qu17-long-names.md) | fixed |
| QU18, NB7, NB8 | [Jaeger's dependencies are not those of the stored traces](qu18-dependencies.md) | fixed |
| QU20 | [Paging through two servers repeats and skips traces](qu20-paging-through-two-servers.md) | fixed |
| QU21 | [A trace stays complete when a late span shows that its parent is missing](qu21-late-open-end.md) | fixed |
| QU22 | [A first trace with a wrong clock hides the next incident](qu22-first-trace-wrong-clock.md) | fixed |
| QU23 | [A host's wrong clock keeps alerts from firing or resolving](qu23-wrong-clock.md) | fixed |
| SD1 | [After a takeover, a trace that began before the lookback can lack its mark](sd1-new-table-skips-expired-blocks.md) | fixed |
| SD2 | [Senders that cannot be told apart stay at a paused receiver, beside one that looks healthy](sd2-senders-avoid-a-healthy-receiver.md) | open |
| SH4 | [One command as root keeps the service from starting](sh4-command-as-root.md) | fixed |
| SH5 | [The chart's check passes values with which pods cannot start](sh5-check-passes-bad-values.md) | fixed |
| SH8 | [No alert fires when a sender has the wrong path](sh8-no-alert-for-a-wrong-path.md) | fixed |
| SH9 | [An image's tag of digits breaks at the next upgrade](sh9-tag-of-digits.md) | fixed |
| SH10 | [Nothing reports an exporter that was stopped and never came back](sh10-stopped-exporter-is-not-missed.md) | fixed |
| SH11 | [Four leaks by the chart and the Debian package](sh11-leaks-by-the-chart-and-the-package.md) | fixed |
| ST3 | [An assembler that falls behind by nearly the hold all but stops](st3-backlog-wakes-held-rows.md) | fixed |
| ST5 | [A whole job with over 32,768 linked messages is held and marked](st5-many-links-are-forgotten.md) | fixed |
|  | [The index briefly counts traces that it has dropped](tallies-of-dropped-segments.md) | fixed |
| US2 and US13 | [Valid lines hid an error in silence](us2-lines-that-hide-an-error.md) | a limit |
| US4 | [A second `etg up` takes the first one's monitoring with it](us4-second-run-takes-the-lists.md) | fixed |
| US5 | [An empty further file keeps `etg up` from resuming](us5-empty-further-file.md) | fixed |
| US6 | [`follow = true` in the configuration file makes `etg cat` wait for ever](us6-follow-in-the-file.md) | fixed |
| US8 | [A host that is ahead is left out of the groups](us8-clock-ahead.md) | fixed |
| US9 | [With Node's SDK, refused connections lose their peer and cause](us9-node-connections.md) | fixed |
| US10 | [`etg cat --id 0a` prints the trace `a`](us10-cat-prints-another-id.md) | fixed |
| US11 | [The tree of `etg cat` alters messages and URLs](us11-tree-alters-texts.md) | fixed |
| US12 | [At a truncated file, two commands say what is not so](us12-advice-at-a-truncated-file.md) | fixed |
| AS15 | [With many streams and a long reach, traces wait far longer](as15-merged-summaries-ripen-late.md) | fixed |
| F13 | [Loosely indented YAML is refused](f13-loosely-indented-yaml.md) | fixed |
| F15 | [Parentheses around an OTTL operand are refused](f15-operand-in-parentheses.md) | fixed |
| F16 | [A ConfigMap with quoted keys seems to have no processor](f16-configmap-with-quoted-keys.md) | fixed |
| F17 | [`values: []` is refused](f17-empty-list-of-values.md) | fixed |
| F18 | [A file of policies in UTF-16 is refused](f18-policies-in-utf-16.md) | fixed |
| NA8 | [Whole traces wait for an attempt or a consumer that does not come](na8-needless-holds.md) | fixed |
| NF4 | [A new error rule misses masked values for a moment](nf4-new-rule-misses-masked-values.md) | fixed |
| NF5 | [A key that is to be hashed is masked](nf5-hash-is-masked.md) | fixed |
| NF7 | [Advised and accepted error rules miss in silence](nf7-advised-rules-miss.md) | fixed |
| NF8 | [Redaction hides a peer from `--silent-peer`](nf8-redaction-hides-a-silent-peer.md) | fixed |
| NG1, NG7, NG8 | [A queue that is taken for its sender's own cuts traces short](ng1-queues-taken-for-a-senders-own.md) | fixed |
| NG2, NG5 | [One client's bad way stops or delays all traces](ng2-one-bad-way-holds-all-traces.md) | fixed |
| NG3, NG4 | [With an expired certificate, a new sender is not awaited and a health check is](ng3-who-turns-a-certificate-down.md) | fixed |
| NG6 | [After an outage, a lag that wanders counts as a draining queue](ng6-wandering-lag-after-an-outage.md) | fixed |
| NG9, NG10 | [A queue behind a slow link is missed, and scattered clocks pass for one](ng9-slow-link-and-scattered-clocks.md) | NG9 fixed, NG10 open |
| NH1, NH5, NH7 | [Three fixes have rarer bugs of their own](nh1-costs-of-three-fixes.md) | partly fixed |
| NH2, NH3, NH4, NH6 | [Four small regressions of fixes](nh2-valid-input-was-refused.md) | fixed |
| NI7 | [A fault's queue is not awaited if its hosts' clock is ahead](ni7-clock-ahead-hides-a-queue.md) | fixed |
| NK7 | [If the topic grows, a trace's pieces go to different partitions](nk7-pieces-in-several-partitions.md) | fixed |
| NK8 | [The export to Kafka stands still for a minute if it is killed and given more shares](nk8-more-shares-after-a-kill.md) | fixed |
| NK9 | [A wrong password for Kafka is retried for ever](nk9-wrong-password-retried.md) | fixed |
| NK10 | [Nothing reports an exporter that fails on a finished store](nk10-exporter-of-a-finished-store.md) | fixed |
| NP6 | [A file still removes settings that flags gave](np6-file-removes-what-flags-gave.md) | fixed |
| NR3 | [A Collector on a slow link of its own delays all traces](nr3-a-senders-own-slow-link.md) | the page is prompt, and the output waits |
| NR10 | [A job that has exited gets all traces marked for an hour](nr10-exited-job-marks-all-traces.md) | partly fixed |
| NT1 | [The export of a rewound folder uses its store's checkpoint in Kafka](nt1-rewound-folder-shares-a-checkpoint.md) | fixed |
| NT3 | [An error trace is exported without its sampled spans after those were given up](nt3-sampled-spans-given-up.md) | fixed |
| NT5 | [After a rewind, the page lacks new sampled traces](nt5-sampled-traces-after-a-rewind.md) | fixed |
| NT6, NT7 | [Span metrics are wrong after a rewind](nt6-span-metrics-after-a-rewind.md) | fixed |
| NT8 | [`etg verify` calls a partial trace right in a store that is in service](nt8-verify-excuses-partial-traces.md) | fixed |
| NT10 | [Two damaged old plans stop retention for good](nt10-damaged-plans-stop-retention.md) | fixed |
| NX1 | [Traces that are set aside starve while one replica of the backend hangs](nx1-set-aside-traces-starve.md) | fixed |
| NX2 | [A maintenance page ends all exporters with shares](nx2-maintenance-page-ends-shares.md) | fixed |
| NX3 | [Jaeger's dependencies count a late span's call twice](nx3-late-call-counts-twice.md) | fixed |
| NX4 | [Paging across two servers misses traces](nx4-paging-across-servers.md) | partly fixed |
| NX5 | [A restart forgets the rejection of a trace that was set aside](nx5-rejection-of-a-set-aside-trace-forgotten.md) | fixed |
| NX6 | [One large trace behind a quota stops the export to Kafka](nx6-large-trace-behind-a-quota.md) | fixed |
| NX7 | [`Retry-After` is ignored while an earlier request hangs](nx7-pause-ignored-behind-a-hang.md) | fixed |
| NX8 | [A search for digits lists healthy traces if an unrelated ID has them](nx8-digits-lift-the-class.md) | fixed |
| NX9 | [A copy that was paused takes no shares for a minute](nx9-pause-counts-as-failing.md) | fixed |
| NY1 | [The server span of an earlier attempt ends the wait for a call that timed out](ny1-earlier-attempt-ends-the-wait.md) | fixed |
| NY2 | [Late spans of traces with many consumer groups take an assembler over its budget](ny2-pasts-exceed-the-budget.md) | fixed |
| NY3 | [A schema registry that is called by POST counts as a message's consumer](ny3-registry-counts-as-consumer.md) | fixed |
| NY4 | [A usual peer is not awaited after its own 401, 403 or 429](ny4-usual-peer-refuses.md) | fixed |
| NZ2 | [A rewind into the windows of a migration never outputs their traces again](nz2-rewind-into-migrated-windows.md) | partly fixed |
| NZ3 | [After a rewind, the span metrics skip a backlog that fills their series](nz3-metrics-skip-a-backlog.md) | fixed |
| NZ4 | [With both checkpoints damaged, the span metrics fall in silence](nz4-lost-totals-are-not-reported.md) | fixed |
| NZ5 | [Without any low watermark, `etg accept-gap` reports false losses](nz5-all-low-watermarks-are-lost.md) | fixed |
| NZ6 | [After `etg migrate`, `--forward-to` sends the whole store again](nz6-forwarding-after-a-migration.md) | fixed |
| O8 | [One deletion that hangs stops the exporter](o8-deletion-hangs.md) | fixed |
| OP16 | [Idle nodes are slow to notice that a bucket was restored](op16-idle-nodes-miss-a-restore.md) | fixed |
|  | [The open points of security at 57fcce70](open-points-of-security.md) | partly fixed |
|  | [Patterns skip keys, `tracestate` and the names of scopes](patterns-skip-keys.md) | fixed |
| PG10, PG11, PG13, PG25 | [Panels of one screen disagree](pg10-panels-disagree.md) | fixed |
| PG12, PG14 | [Small faults in reading a trace](pg14-small-faults-of-a-trace.md) | fixed |
|  | [PO5, continued. A policy sees every value of a key that comes twice](po5-key-that-comes-twice.md) | fixed |
| QU19 | [`etg show` draws nothing of a failing trace that is not output yet](qu19-show-before-output.md) | fixed |
|  | [The queue of a sender that is cut off is not awaited](queue-of-a-sender-that-is-cut-off.md) | fixed |
| SD3 | [After a loss of saved tables, `etg repair` refuses sound older parts](sd3-later-loss-spoils-a-repair.md) | fixed |
| SD4 | [Partial cuts between nodes cost reads and a few seconds](sd4-partial-cuts-between-nodes.md) | open |
| SD5 | [A receiver that all senders have left pins the log for their patience](sd5-unheard-receiver-pins-the-log.md) | open |
| ST4 | [With `--redact`, one request takes a receiver over its budget](st4-redaction-exceeds-the-budget.md) | fixed |
|  | [`etg verify` checked nothing after the freed start of a protobuf file](verify-after-a-freed-start.md) | fixed |
| NJ2, NJ3, NJ4 | [Retries crowd out new traces, and a huge resource is still repeated](nj2-retries-and-huge-resources.md) | fixed |
| SD6 | [An exporter reports a loss again after a restart](sd6-loss-is-reported-again-after-a-restart.md) | fixed |
| NH5 | [After a rewind, span metrics skip the spans that stand where a file has lost its end](nh5-new-spans-at-counted-offsets.md) | fixed |
| US14 | [`etg cat --since` omits traces whose clocks are ahead](us14-since-skips-clocks-that-are-ahead.md) | fixed |
| SD7 | [A whole trace is held and marked if a timeout's only server span is short](sd7-short-server-span-leaves-a-timeout-open.md) | no fix is possible |
|  | [A client counts as heard later than it was if the kernel's ticks lag](ticks-lag-behind-the-clock.md) | probably fixed |
| NV1 | [An attempt that has panicked ends the wait for its retry](nv1-panic-passes-for-a-success.md) | fixed |
| NV2 | [An attempt on a host whose clock is ahead ends the wait for its retry](nv2-first-attempt-with-a-fast-clock.md) | fixed |
| NV3 | [An attempt with its call's ID ends the wait for its retry](nv3-attempts-share-their-calls-id.md) | fixed |
| NV4 | [A whole trace is held if a client leaves a proxy during a download](nv4-download-is-broken-off.md) | fixed |
| NV5 | [A whole trace is held if two attempts have the same missing parent](nv5-attempts-behind-a-proxy.md) | fixed |
| NW2, NW3 and NW5 | [Error rules missed in silence](nw2-advice-escapes-a-pattern.md) | fixed |
| NW1 and NW4 | [Valid JSON in Kafka was skipped](nw1-span-on-each-line.md) | fixed |
| | [Span files beside a receiver were never read, and a collector took its port](files-and-ports-beside-a-receiver.md) | fixed |
| NM2 | [A longer reach resolves alerts while the failures go on](nm2-longer-reach-resolves-alerts.md) | fixed |
| NM4 | [An alert that has fired since a backup never resolves after its restore](nm4-alert-outlives-a-restore.md) | open |
| NM3 | [After a rollback, an alert resolves under another key](nm3-rollback-changes-the-group-key.md) | open |
| NM5 | [A shorter reach soon after a restart marks whole traces](nm5-shorter-reach-marks-a-backlog.md) | fixed |
| NM1 | [A sampled trace that fails and is held is listed twice](nm1-sampled-and-held.md) | fixed |
| P1 to P10 | [The page says something false, or loses the user's place](p1-page-says-something-false.md) | fixed |
| VS1 | [Fresh seeds lose a late error beside a change of the lookback, and mark a whole trace](vs1-fresh-seeds-of-version-15.md) | open |
| VS2 | [Seeds whose log is trimmed late or never, or whose output resumes late](vs2-late-trimming-in-fresh-seeds.md) | partly fixed |
| CM1 | [A stranger can pose as a dead node, an assembler out of reach counts as stopped, and a removed receiver as dead](cm1-three-answers-of-the-commands.md) | fixed |
| UA1 | [A pod's 503 passes for a load balancer's, and its trace is partial without a mark](ua1-503-passes-for-a-load-balancer.md) | fixed |
| PX1 | [The upstream of a proxy that names none is not awaited after a reply](px1-proxy-without-an-upstream.md) | fixed |
| VS3 | [Six seeds that had failed without a known cause](vs3-untraced-seeds.md) | open |
| LK1 | [Consumer groups that only link to a message count as one](lk1-linking-groups-count-as-one.md) | fixed |
| FU2 | [A fault teaches that follow-ups come late](fu2-a-fault-teaches-lateness.md) | fixed |
| FU1 | [Late follow-ups of some traces hold and mark whole ones](fu1-late-follow-ups-hold-whole-traces.md) | fixed |
| FE1 | [With a reach in lines, rotated files whose numbers count upwards are skipped](fe1-rotations-that-count-upwards.md) | fixed |
| FE2 | [With a reach in time, the copy of a rotated file is read again](fe2-copy-of-a-rotated-file.md) | fixed |
| FE3, FE4 | [A steady sender is not awaited if its receiver restarts as it is cut off](fe3-steady-sender-does-not-reconnect.md) | fixed |
| FE5 | [After all nodes were cut off, whole traces are marked for 100 s](fe5-silence-is-dated-too-early.md) | fixed |
| FE6 | [The store's version rises while older processes are still needed](fe6-version-rises-too-soon.md) | partly fixed |
| FE7 | [With a reach in lines, a file under an unusual name brings old files back](fe7-old-rotations-are-appended.md) | fixed |
| FE8 | [A follow-up is learned from too few traces, and holds whole ones](fe8-follow-up-learned-by-chance.md) | partly fixed |
| FE14 | [Traces await follow-ups that no wait would have gained](fe14-follow-ups-that-no-wait-would-gain.md) | partly fixed |
| FE9, FE10 | [A steady sender that loses only some packets is not awaited to the end](fe9-one-way-cuts-of-a-steady-sender.md) | fixed for Collectors |
| FE11 to FE19 | [Requests to keep that are never met, skipped files, needless holds and false halts](../check-of-early-sending-and-keeping.md#findings) | see the known issues |
| | [A segment of a burst is fetched more than three times](segment-of-a-burst-is-fetched-again.md) | open |
| FE16 | [A copy that is still empty passes for a truncated file](fe16-empty-copy-passes-for-truncated.md) | fixed |
| FE15, FE18 | [A file that is away is no outage, and a restarted collector never finds its files](fe15-away-file-and-cancelled-look.md) | partly fixed |
|  | [Three scripts fail with other latencies](other-latencies.md) | fixed |
| CL1 | [What is set aside starves behind what is refused for ever](cl1-set-aside-traces-starve.md) | fixed |
| CL2 | [`--follow-links` loses the linked traces of an error trace that is held](cl2-links-are-followed-too-late.md) | fixed |
| CL3 | [`etg metrics` passes a span's escape sequences to the terminal](cl3-metrics-unescaped.md) | fixed |
| CL4 | [A Kafka exporter drops late records once its name changes](cl4-routes-stay-under-the-old-name.md) | fixed |
| CL5 | [A copy that is set aside joins two tenants](cl5-copy-joins-two-tenants.md) | fixed |
| CL6, FD9 | [One refused or hanging tenant delays all others](cl6-one-tenant-holds-up-the-others.md) | fixed |
| CL7 | [A refused tenant's copies fill the disk](cl7-copies-fill-the-disk.md) | fixed |
| CL8 | [`--export-limit` charges a sampled trace again when it fails](cl8-failing-sample-is-charged-twice.md) | fixed |
| CL9 | [A snapshot hides a stored sampled trace](cl9-snapshot-hides-the-sampled-trace.md) | fixed |
| CL10 | [`etg keep --where --since` does not keep to its time](cl10-keep-since.md) | fixed |
| CL11, CN8 | [A wrong token displaces a healthy exporter](cl11-wrong-token-displaces.md) | fixed |
| CL12 | [Marks come back as new spans](cl12-marks-come-back-as-new-spans.md) | open |
| CL13 | [Two selections to one topic fence each other](cl13-two-selections-fence-each-other.md) | fixed |
| CL14 | [Each tenant adds a burst to `--export-limit`](cl14-burst-grows-with-the-tenants.md) | fixed |
| CL15 | [An exporter's memory grows with its shares](cl15-memory-grows-with-the-shares.md) | fixed |
| CL16, FD13 | [`etg keep` refuses a real X-Ray header](cl16-x-ray-header.md) | fixed |
| CL18 | [A condition cannot be changed back](cl18-condition-cannot-change-back.md) | fixed |
| CN1, CN2, CN3 | [Redaction changes what a trace waits for](cn1-redaction-changes-the-hold.md) | partly fixed |
| CN4 | [A Kafka exporter's sessions fail while one broker is down](cn4-kafka-export-stalls-while-a-broker-is-down.md) | fixed |
| CN5 | [The OTLP exporter never tries a name's second address](cn5-second-address-is-never-tried.md) | fixed |
| CN6 | [An error rule's `.*` stops at a line break](cn6-wildcard-stops-at-a-newline.md) | fixed |
| CN7 | [A trace that outgrows a `drop` is never judged again](cn7-drop-is-never-judged-again.md) | partly fixed |
| CR1 | [A sampled trace that fails later comes again partial and unmarked](cr1-sampled-spans-are-not-taken.md) | fixed |
| CR2 and CR3 | [On a bucket, sampled traces that fail later hold up all error traces](cr2-failing-samples-stall-the-output.md) | fixed |
| CR4 | [Taking large spans puts an assembler over its budget](cr4-taken-giants-overrun-the-budget.md) | fixed |
| CR6 | [Taken spans count towards no limit](cr6-taken-spans-fill-the-disk.md) | fixed |
| CR8 | [A change of the shards is reported as a damaged store](cr8-awaited-part-is-called-missing.md) | fixed |
| EN1 | [On a bucket, a node that is restarted beside a long slot never works again](en1-restart-beside-a-long-slot.md) | fixed |
| EN2 | [A block that takes over 10 s to index is begun anew for ever](en2-block-outlasts-its-call.md) | partly fixed |
| FD2 | [A truncation goes unseen if the file begins alike again](fd2-unseen-truncation.md) | fixed |
| FD3 | [Files on two volumes are taken for one](fd3-one-inode-on-two-volumes.md) | fixed |
| FD4 | [A file that is allocated ahead of its writer is not read](fd4-preallocated-files.md) | fixed |
| FD6 | [Whole JSON records on one line were all skipped](fd6-records-that-share-a-line.md) | partly fixed |
| FD7 | [One announcement with a date in the future expelled every live node](fd7-a-date-in-the-future.md) | fixed |
| FD8, SR6 and SR9 | [Lines that were gone for good halted the cluster](fd8-lost-lines-halt-the-cluster.md) | fixed |
| FD10 | [Tempo and Mimir never accept an encoded tenant](fd10-tenant-alphabet.md) | fixed |
| FD11 | [On Google's buckets, nodes that started together joined at one a second](fd11-one-ring-a-second.md) | fixed |
| FD12 | [The chart did not work on pods with IPv6 addresses](fd12-pods-with-ipv6.md) | fixed |
| FD14 | [An empty member of Google's external account was taken for a URL](fd14-empty-members.md) | fixed |
| FD16 | [`[^d]` reads just the files that a shell leaves out](fd16-negation-in-a-pattern.md) | fixed |
| FF2, FF3, FF5, FF6, FF7 | [Faults of the new account of files](ff2-faults-of-the-new-account.md) | fixed |
| FS1 to FS6 | [Forwarders are taken for each other behind a balancer, or are missed without a fault](fs1-others-answer-for-a-forwarder.md) | fixed |
| FX1 | [A burst loses traces of a tenant that the backend accepts](fx1-burst-loses-a-healthy-tenants-traces.md) | fixed |
| FX2 | [A store whose objects have no ETag does not open](fx2-objects-without-tags.md) | fixed |
| FX3 | [The version rises beside an older copy of an exporter](fx3-version-rises-beside-an-older-copy.md) | open |
|  | [A file that is truncated before its first block, under a writer that does not append](hole-before-the-first-block.md) | fixed |
| KA1 | [A stopped log drops acknowledged spans by itself](ka1-stopped-log-drops-spans.md) | fixed |
| KA2 | [A masked value misses a new error rule while no leader runs](ka2-masked-value-misses-a-rule.md) | fixed |
| KA4 | [Two suspected losses that had each shown once](ka4-two-suspected-losses.md) | fixed |
| KA5 and KB13 | [After an upgrade, `etg repair` refused an older part, or changed it](ka5-repair-of-older-parts.md) | fixed |
| KA6 | [On a full disk, a delayed span is dropped before the patience is over](ka6-deleted-traces-are-forgotten-early.md) | fixed |
| KA7 and CL17 | [`etg keep` resends only what the lookback has](ka7-kept-trace-lacks-old-late-records.md) | fixed |
| KA7 | [A route is swept while its trace is still remembered](ka7-route-is-swept-too-soon.md) | fixed |
| KA7 | [Two ports of a host divide the shares of one name](ka7-two-ports-one-name.md) | fixed |
| KA8, KB10, KC5, KC6 | [What earlier checks had left open about files](ka8-lines-that-leave-no-sign.md) | partly fixed |
| KB1 | [A paused forwarder is not noticed](kb1-paused-forwarder.md) | fixed |
| KB2 | [A forwarder that is cut off as its receiver restarts is not awaited](kb2-forwarder-cut-off-at-a-restart.md) | partly fixed |
| KB3, RC7 | [Some queues of forwarders are not awaited](kb3-queues-are-not-awaited.md) | partly fixed |
| KB5 | [Caps ended a wait without a mark](kb5-caps-end-a-wait-without-a-mark.md) | open |
| KB6 | [A trace with an unanswered call is called complete](kb6-unanswered-call-is-called-complete.md) | partly fixed |
| KB12 | [Beside lost tables and two fast clocks, a partial trace has no mark](kb12-lost-postings-beside-fast-clocks.md) | partly fixed |
| KB14 | [A sampled trace that fails after the export limit is sent twice](kb14-sampled-trace-is-sent-twice.md) | fixed |
| KB15 | [Whole traces are marked long after a receiver's fault](kb15-marks-after-a-receivers-return.md) | fixed |
| KC8 and KB19 | [The store's version rose while an older process could still return](kc8-version-rises-too-soon.md) | fixed |
| KD1 | [A checkpoint gave the nodes' key of an upgraded store](kd1-key-from-a-checkpoint.md) | fixed |
| KD2 | [Another user took a dead collector's port, and changed stored spans](kd2-a-dead-nodes-port.md) | fixed |
| LD1 | [A changed `--where` drops what was refused, and blames retention](ld1-changed-condition-drops-refused-traces.md) | fixed |
| LD2 | [A killed `etg cat --checkpoint >> FILE` spoils a trace](ld2-torn-trace-in-an-archive.md) | fixed |
| LD3 and TL5 | [A cluster on a copy of a store used the nodes of its original](ld3-a-copy-follows-its-original.md) | fixed |
| LD4 | [`etg verify` called a migrated store wrong](ld4-verify-after-a-migration.md) | fixed |
| LD5 | [Harmless files mark whole traces](ld5-harmless-files-mark-traces.md) | fixed |
| LD6 | [Patterns of other languages are accepted, and miss](ld6-patterns-of-other-languages.md) | fixed |
| MK1 | [A peer becomes usual by chance, and stays so for a day](mk1-peer-is-usual-by-chance.md) | partly fixed |
| MK2 | [A trace waits for the whole hold, and says that it did not wait](mk2-held-trace-says-not-awaited.md) | fixed |
| MK3 | [Waits in vain are forgotten after ten minutes](mk3-vain-waits-are-forgotten.md) | fixed |
| MK4 | [A queue that is gone holds all traces for 15 s](mk4-queue-that-is-gone.md) | fixed |
| OT1 | [A store that was made on a full or small disk loses spans for good](ot1-budget-frozen-at-creation.md) | fixed |
| OT2 | [`etg`'s own small files use up the inodes, and nothing is deleted](ot2-own-files-use-up-the-inodes.md) | partly fixed |
| OT3 | [A node that died was restarted as the program that had been copied into place](ot3-replaced-program.md) | fixed |
| OT4 | [While a fault fills the log, each restart deletes half of the stored traces again](ot4-each-restart-halves-the-store.md) | fixed |
| OT5 | [A rewind forgot confirmed requests of `etg keep`](ot5-rewind-forgets-requests.md) | fixed |
| OT6 | [`etg up --forward-to` did not start on a full disk without its old run folder](ot6-forwarding-on-a-full-disk.md) | fixed |
| OT7 | [A mistyped reach keeps its correction from applying](ot7-mistyped-reach-delays-its-correction.md) | fixed |
| OT8 | [`--forget-exporters-after` can forget a running exporter after an outage of the store](ot8-running-exporter-is-forgotten.md) | fixed |
| RC1 | [Another gateway ends the wait for one that is cut off](rc1-another-gateway-ends-a-silence.md) | fixed |
| RC2, RC5 | [The shipped Collector loses its backlog, or never delivers it](rc2-backlog-is-refused.md) | partly fixed |
| RC3, RV1 | [An unrelated receiver's failure cancels the wait for a silent sender](rc3-unrelated-failure-explains-a-silence.md) | fixed |
| RC4 | [With a bucket, a Collector on HTTP/1 is never pinged](rc4-collector-on-http1-is-never-pinged.md) | fixed |
| RC2, RC5, KB4 | [A forwarder's refused or cut-off upload is not awaited or marked](rc5-failed-uploads-leave-no-trace.md) | fixed |
| RC6 | [A proxy's 404 or maintenance page halted the cluster](rc6-a-proxys-404.md) | fixed |
| RC8 | [A receiver's drain counts as a silent Collector's return](rc8-drain-ends-a-silence.md) | fixed |
| RC9 | [A gRPC channel backs off for longer than traces wait](rc9-channel-backs-off.md) | fixed |
| RC10 | [Traces wait for a silent sender beyond the patience](rc10-wait-beyond-the-patience.md) | fixed |
| RV2, KB16, UE2 | [Copies and a waking process make all traces wait](rv2-copies-look-late.md) | fixed |
| RV3 | [One late child makes whole traces wait a minute](rv3-one-late-child-holds-all-traces.md) | fixed |
| RV4 | [The holds on the log add up](rv4-holds-on-the-log-chain.md) | fixed |
|  | [Some fresh seeds with all operations on files fail](seeds-of-all-operations-on-files.md) | partly fixed |
| SR1, FD1 | [Files whose first lines end alike are never read](sr1-files-that-begin-alike.md) | fixed |
| SR3, SR10 | [A link doubles spans, and `etg positions` omits its target](sr3-links.md) | fixed |
| SR4 | [A rotation finishes the store](sr4-rotation-finishes-the-store.md) | fixed |
| SR5 | [`copytruncate` to `app.1.log` halts the cluster](sr5-copy-with-a-streams-name.md) | fixed |
| SR7, FL1 | [Deleting a file that is not needed stops all output](sr7-deleting-a-spent-file.md) | fixed |
| SR8 | [A new file is put into a stream that has ended](sr8-file-in-an-ended-stream.md) | fixed |
| SR11, FD5 | [The last record before a rotation is never read](sr11-newline-in-the-next-file.md) | fixed |
| SR12 | [Lines that are compressed unread leave no mark](sr12-compressed-unread.md) | fixed |
| SR14 | [A file that looks like a copy counts as an outage](sr14-copy-counts-as-an-outage.md) | fixed |
| SR15 | [`copytruncate` of the Collector's protobuf halts the cluster](sr15-protobuf-after-a-truncation.md) | fixed |
| SR13, SR16 | [A backup, or an uncompressed file with a hole, is read again](sr16-copies-are-read-again.md) | fixed |
| SR17, SR2 and KB11 | [A store with a reach in lines began its streams at unequal places](sr17-streams-that-begin-unlevel.md) | partly fixed |
| SR18 | [A long request that a truncation had cut was called complete](sr18-long-request-across-a-truncation.md) | fixed |
| SR19, KE3 | [A paused collector closes a file below what was read, and a slow store counts as an outage](sr19-late-revision.md) | fixed |
| TL1 | [Archiving a file beside itself and freeing its start doubles spans](tl1-archive-beside-a-freed-file.md) | fixed |
| TL2 | [A file's `class` for `etg cat` keeps traces from the backend](tl2-class-at-the-top.md) | fixed |
| TL3 | [`etg verify` called a right store wrong once a file's start was freed](tl3-verify-after-freeing.md) | fixed |
| TL4 and LD7 | [An upgrade forgot what was learned about addresses and numbered queues](tl4-upgrade-forgets-lessons.md) | fixed |
| TL6 | [`etg up` halted with the exit code 1](tl6-exit-code-of-a-halt.md) | fixed |
| TL7 | [One machine with an empty copy doubles spans and halts the cluster](tl7-empty-copy.md) | fixed |
| TL9 | [A restored backup never ran again if a file had rotated, and its start was freed since](tl9-restore-after-freeing.md) | fixed |
| TL10 | [An upgrade loses traces that are set aside](tl10-old-exporter-deletes-new-copies.md) | fixed |
| TL11 | [With expired certificates the status said "stopped", and the check "ok"](tl11-expired-certificates.md) | fixed |
| TL12 | [Nothing restores a lost `files/`](tl12-lost-map-of-files.md) | fixed |
| TL13 | [A machine that was out of reach during a restore returned, and halted the restored cluster](tl13-a-machine-returns-after-a-restore.md) | fixed |
| UE1 | [After a reload of HAProxy, a lost machine makes SDKs drop their spans](ue1-reloaded-balancer.md) | fixed |
|  | [A test restarts a node whose predecessor still holds the port](ci1-killed-node-still-holds-its-port.md) | fixed |
|  | [The search for a file's last record breaks a collector's budget](last-record-read-outside-the-budget.md) | fixed |
| KE8 | [The exporter stands still behind one slow answer or one slow save](ke8-exporter-stands-still.md) | fixed |
| SQ1 | [While writes are slow, no trace is released until the queues are gone](sq1-slow-writes-add-to-a-queue.md) | fixed |
| SQ2 | [While writes are slow, a queue counts as a late sender too](sq2-queue-counts-as-lateness.md) | fixed |
| SQ3 | [When the bucket turns slow, requests of a busy receiver time out](sq3-uploads-outlast-the-timeout.md) | fixed |
| TN1 | [Beside a busy backend, `--tenant-header` takes several times the CPU, and sends spans twice](tn1-tenants-beside-a-busy-backend.md) | partly fixed |
|  | [A test of a frozen store fails from four hours after its freezing](ci2-frozen-alert-grows-old.md) | fixed |
| KA3 | [`etg keep --where` seemed to miss traces behind Collectors](ka3-keep-by-condition-behind-collectors.md) | fixed |
| KC1 | [Collectors with full links are taken for cut off](kc1-full-links-pass-for-cuts.md) | fixed |
| KC2 | [One slow machine makes the waits grow without a bound](kc2-a-slow-machine-makes-waits-grow.md) | partly fixed |
| KE7 | [With a policy for slow traces, all output stalls for 2 s once in a reach](ke7-slow-traces-are-found-too-late.md) | fixed |
| LF1 | [A file that is truncated, rotated and compressed loses spans without a mark](lf1-truncated-and-compressed-file.md) | partly fixed |
| LF2 | [One empty or unrelated file undoes the alignment of the others](lf2-empty-file-undoes-the-alignment.md) | open |
| LF3 | [After a change of the policies, an error trace that outgrows its `drop` is never exported](lf3-drop-is-final-after-a-change-of-policies.md) | open |
| PL1 | [In a backlog, collectors do not expect the failed traces, and open each record for each shard](pl1-backlog-feeds-itself.md) | fixed |
| PL2 | [Looks at healthy traces have the log read three times more](pl2-looks-read-the-log-again.md) | fixed |
| SP1 | [A pull could skip a record that another thread had dropped](sp1-open-record-skipped.md) | fixed |
| SQ4 | [A trace with a span in a sender's queue waits for that queue twice](sq4-trace-waits-for-a-queue-twice.md) | open |
|  | [Seven fresh seeds of the first check of version 16](untraced-seeds-of-version-16.md) | fixed |
| ZL1 | [On many machines a backlog feeds itself, and nodes exceed their budgets](zl1-backlog-on-many-machines.md) | open |
| ZL2 | [The incident fails its check on a starved machine](zl2-wrong-answer-on-a-starved-machine.md) | open |
