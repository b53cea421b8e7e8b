# SH6. `span-metrics = false` does nothing beside a dimension

**Status:** fixed

**Found by** an independent check of the chart.

**How it showed.** After an upgrade with `settings.span-metrics=false`, the store still counted.

**Cause.** A key that is `false` was dropped, and the dimension turned counting on. `balanced = false` was dropped too.

**Fix.** For a flag that takes `=false`, the key becomes that.

**Cost.** None.

**Tests.** In `cargo test -p etg --test program named_settings::`, `false_in_a_file_turns_span_metrics_off_beside_a_dimension_and_true_brings_that_back`.
