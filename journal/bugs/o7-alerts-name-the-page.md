# O7. The chart's alerts name the wrong service

**Status:** fixed

**Found by** an independent check of what is assumed of other systems.

**How it showed.** `checkout` failed, and the alert had `service="errors-query"`.

**Cause.** The Prometheus Operator gives each target a label `service`, which wins by default.

**Fix.** The page's ServiceMonitor has `honorLabels`.

**Tests.** In `cargo test -p etg --test deploy`, `the_failing_service_keeps_its_label_…`.
