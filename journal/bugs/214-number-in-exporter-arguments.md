# 214. The chart renders a number among an exporter's arguments as a number

**Status:** fixed

**How it showed.** An independent check gave the chart `exporters: {k: [kafka, --record-size, 2000000]}`. Kubernetes accepts only strings in `args`.

**Cause.** The list went into the manifest as it was.

**Fix.** Each argument that is no string becomes one (`deploy/chart/templates/readers.yaml`).

**Cost.** None.

**Tests.** `cargo test -p etg --test deploy a_number_among`.
