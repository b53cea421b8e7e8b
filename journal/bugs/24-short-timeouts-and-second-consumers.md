# 24. The callee of a timeout under 100 ms, and a second consumer group, are left out, unmarked

**Status:** fixed

**How it showed.** A call timed out after 80 ms and said so in `error.type`. A message had two consumer groups, of which one was slow. Both traces were output without the late span, and were called complete.

**Cause.** Only the exact value `timeout` was read, and one consumer settled a message.

**Fix.** An `error.type` that contains "timeout", "deadline" or "cancel" makes a call abandoned, however short it was. A message awaits as many groups as its destination has had within a day ([23](23-late-parent.md) has the learning). A call that got its reply awaits its server span if its peer usually sends one. All consumers that only link to a message from other traces count as one group, as a link's entry does not say who made it.

**Cost.** After a consumer group is retired, its destination's failing traces wait for the hold and are marked, for a day or until it is named with `--silent-peer`.

**Tests.** `cargo test -p etg-hold --lib`, and `cargo test -p etg-sim --test scripted -- second_consumer_group awaits_a_peer_whose`
