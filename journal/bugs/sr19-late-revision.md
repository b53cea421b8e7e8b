# SR19, KE3. A paused collector closes a file below what was read, and a slow store counts as an outage

**Status:** fixed.

**Found by** an independent check of files and Kafka as input.

**How it showed.** A collector was paused for 6 s while it stored a revision that closed an idle file. The file grew meanwhile, and the cluster halted for good. On a bucket of 100 ms, storing a revision made traces wait 25 to 57 s.

**Cause.** Collectors stored the map, within the query for the ends.

**Fix.** They only propose it. The leader stores it before it uses the ends, and drops an answer that comes late. See [the account of the bytes of files](../accounting-for-files.md).

**Cost.** One more revision for each change of leader.

**Test.** `a_collector_proposes_a_revision_without_a_request_to_the_store` in `crates/source/tests/rotated_files`, and the lost answers in `crates/sim/tests/rotation`.
