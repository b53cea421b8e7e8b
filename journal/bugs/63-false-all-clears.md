# 63. The status and `etg check` gave false all-clears, and blamed healthy nodes

**Status:** fixed

**How it showed.** The status had a tick while the exporter of `--forward-to` died at every start. It said that every error trace is output
after all were given up. With all collectors dead it spoke of a backlog, and of stuck assemblers. `etg check` passed a file with which no
receiver starts. The Kafka exporter blamed another exporter for any failure. The status counted empty lines as spans.

**Cause.** Each verdict was drawn from less than it claimed.

**Fix.** `etg up` checks its exporter's variables before it starts. `etg accept-gap` records that it has given traces up, and the status and
`etg show` both ask `Store::has_given_up`. When output is delayed and no collector answers, the status says just that. `etg check` loads the
receiver's flags and files. Blocks count their empty lines.

**Cost.** One more count for each block.
One more object in a store in which a part was given up. With all collectors dead, the assemblers still take turns at leading,
which does no harm.

**Tests.** `cargo test -p etg --test program -- a_run_does_not_start_with_variables the_status_of_a_finished_store a_check_fails_a_file empty_lines_are_not` and
`cargo test -p etg-status with_all_collectors_dead`
Two tests that expected the padding among the spans now expect the exact number without it.
