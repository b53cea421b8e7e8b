# 155. An idle leader that cannot write does not hand over, so the log is not trimmed

**Status:** fixed

**How it showed.** In the [fresh seed](../fresh-seeds.md) 26052000001. One of three assemblers found the store full for good. It became the leader after the traffic had ended, and the log kept its segments until the run's end.

**Cause.** A leader counts as stuck when it fails to store a plan. With nothing to plan, only its trimming fails.

**Fix.** A leader whose trimming has failed stores a plan even if it has nothing to plan. If it cannot, it is stuck as usual, and another takes over. The failure to trim does not count by itself: a log that lets no assembler delete would then change the leader for ever.

**Cost.** While the log cannot be trimmed, an idle store gets a plan a minute.

**Tests.** `cargo test -p etg-sim --test frozen idle_leader_cannot_trim_the_log`.
