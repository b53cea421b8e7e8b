# 16. A store can be ended beside a live receiver

**Status:** fixed

**How it showed.** `etg up --request-log --stop-at-end` finished a store while a receiver that was started by hand went on acknowledging. 34 of 148
acknowledged failing traces were in no output.

**Cause.** The check before such a run looked only for collectors, and a receiver learnt of the end only once all work was done.

**Fix.** A collector seals the log before it looks for the final ends, and a receiver acknowledges only if the log is unsealed after its write. The
seal lies among the floors, which it lists then anyway. That also covers `--stop-file` and paused receivers. The seal stays, and any collector that
finds it ends the log too. Removing it when a run was given up lost spans in an independent check, as the leader already had the final ends. Besides,
`--stop-at-end` is refused while any receiver's report advances, also on another machine. Four tests of the receiver now kill it before they finish
its store.

**Cost.** An ending cannot be taken back. A collector that ends a log needs the right to write to it. `--stop-at-end` takes 2.5 s longer after a
receiver was killed.

**Tests.** `cargo test -p etg --test program replaced::`: `all_that_is_acknowledged_while…` and `a_store_is_not_ended_beside…`.
