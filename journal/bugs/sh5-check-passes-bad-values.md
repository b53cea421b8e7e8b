# SH5. The chart's check passes values with which pods cannot start

**Status:** fixed

**Found by** an independent check of what is shipped.

**How it showed.** Helm succeeded with a bad pattern for redaction, and with an exporter's URL that lacked its scheme.

**Cause.** `etg check` compiled no pattern, and never saw the exporters.

**Fix.** It compiles them, and parses a command that follows `--`. The chart has a Job for each exporter. It also refuses `settings.forward-to`, which did nothing.

**Tests.** In `cargo test -p etg --test deploy`, `the_check_refuses_a_pattern_or_an_exporter_…` and `a_setting_that_only_etg_up_obeys_…`.
