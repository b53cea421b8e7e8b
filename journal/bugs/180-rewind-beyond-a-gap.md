# 180. Windows that were planned anew from before an earlier gap halted the cluster, or skipped intact spans

**Status:** fixed

**How it showed.** An independent check lost random plans of one store twice, and ran `etg accept-gap` after each loss. The cluster then halted with "was replaced or rewritten", although
the files were intact. With a log of requests it went on, which was worse: 3 of 8 traces that had been output did not come again, although the log had their spans.

**Cause.** The first loss made a gap of the stretch that the lost plans had listed. The second set those windows aside, but the gap outlived them. So the leader skipped the stretch when it planned them
anew (`coordinator/gaps.rs`). The cursor after a gap has no checksum, and a file refuses such a cursor.

**Fix.** A gap for lost plans records the last of their windows. Once the store has nothing from that window on, `etg accept-gap` withdraws the gap, by a further entry in the log of gaps.
That log still only grows, so a part is still made again under the gaps that it was first made under. If the streams have lost that stretch meanwhile, the same run finds that, and proposes a gap of the usual kind.
The consent to unpin a full log is withdrawn in the same way, as the logical clock will pass its time again.
Such gaps also no longer keep the command from dealing anew with the stand-ins that a rewind makes needed ([44](44-lost-plan.md)).

Letting files accept a cursor without a checksum would have ended the halt, but lost the traces as the log did.

**Cost.** Two more fields in a gap. The withdrawal follows the rewind, so a command that is interrupted between them must be run again before the cluster is started.

**Tests.** `cargo test -p etg --test program -- gaps::files_can_be_planned_anew such_a_gap`. None uses Kafka.
