# NE6. A copy with a mistyped token ends the healthy exporter

**Status:** fixed

**Found by** an independent check of the fixes of the exporters and `etg cat`.

**How it showed.** Both had one `--name`. The healthy one was displaced, the new one got 401, and 42 of 50 traces waited for a restart.

**Cause.** [CO1's fix](co1-two-targets-one-name.md) took the name before any request.

**Fix.** Before it replaces a target, an exporter sends a request without spans (`export/src/otlp/probe.rs`). It waits while the receiver cannot be reached, and exits if the token or the address is refused.
Taking the name at the first accepted trace would leave two targets at work on the same shares until then.

**Cost.** One request when a target changes.

**Not covered.** A receiver that checks the token only if there are spans, that answers with an internal error, or that asks for a retry over ten times.

**Test.** `export::copies::a_copy_whose_token_is_refused_displaces_nobody`.
