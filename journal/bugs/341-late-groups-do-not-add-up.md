# 341. Consumer groups in different late records do not add up

**Status:** fixed

**How it showed.** In an independent check, one group consumed a message at once, a second after 5 s and a third after 9 s. Later traces awaited two groups, and were partial and had no mark.

**Cause.** Each late record was compared with the groups that the trace was released with ([251](251-late-consumer-group.md)), so each counted as the second.

**Fix.** A late record or link that answers anything makes a further record, which has the trace's lacks with their answers so far.

**Cost.** That record, of up to 32 lacks. It raises the store's version to 10.

**Tests.** `cargo test -p etg-sim --test scripted in_different_late_records_add_up`
