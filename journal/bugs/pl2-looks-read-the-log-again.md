# PL2. Looks at healthy traces have the log read three times more

**Status:** fixed

**Found by** counting why collectors fetch, in `target-incident`.

**How it showed.** The log was fetched 4.4 times, of which 3.5 for looks. Snapshots and searches did the same in a backlog.

**Cause.** Every pull got large pages, reading ahead and, from 12 shards on, the opening of its whole block. Looks also came seconds after their records had been open.

**Fix.** A pull says what it is for, and a look's spans are gathered as they are owned. See [the journal](../pulls-by-purpose.md).

**Cost.** Under heavy traffic a look waits for up to a reach more, and a checkpoint has up to 21 kB of strata.

**Tests.** `only_a_pull_of_owned_blocks_reads_ahead`, `a_pull_that_no_other_shard_makes_fetches_only_its_own_request_of_a_recent_segment`, and the simulator's `pulls::`. `etg-lab bench target-incident` fails above 1.5 times.
