# 113. A quiet sender is not waited for at a receiver that fails and goes on reporting

**Status:** fixed

**How it showed.** One of two receivers could write its reports, but no segment. A sender that first came after the failover was refused or hung, and its span missed its trace. If its request hung, the trace had no mark either.
**Cause.** Only a silent receiver counted as absent. And after the failover only a refusal showed that it still had senders.
**Fix.** A receiver is absent for as long as it has failed, silent or not. A request that waits in it marks the traces of that time, as a refusal does.
**Cost.** Traces wait 24 s for as long as a receiver runs and fails, where they did for 20 s.
**Tests.** `cargo test -p etg-sim --test scripted that_has_long_been_failing`.
