# 1000. `etg export release` can end while the backend is still down

**Status:** fixed

**How it showed.** Once, on a machine with ten runnable threads for each core, a test gave up waiting for retention to pass a released exporter.

**Cause**, from reading the code. A release ends when the exporter has caught up, which meant that it had read all output and its backlog was empty. Retention empties the backlog too.

**Fix.** An exporter has not caught up while its backend fails.

**Test.** `export::retention::retention_passes_an_exporter_only_when_told_to_and_the_loss_is_counted_exactly`, which meets it only by chance.
