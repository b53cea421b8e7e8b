# TL2. A file's `class` for `etg cat` keeps traces from the backend

**Status:** fixed

**Found by** an independent check of the operator's tools.

**How it showed.** After an upgrade from 436a3c48, `class = "sampled"` at the top of the file made the exporter pass all error traces for good.

**Cause.** The exporters got a flag with the name of one of `etg cat`, as in [OP6](op6-no-tls-opens-the-page.md). `since` had reached `etg keep` in the same way, which then refused every ID.

**Fix.** Both commands take those keys only from their own sections. Each release's keys and commands are listed in `crates/etg/tests/top-level-keys/`, and a test fails if such a key reaches a further command.

**Cost.** Whoever has chosen an exporter's class by a top-level key must move it under `[export]`. Until then that exporter sends both classes.

**Tests.** `no_key_at_the_top_of_an_earlier_releases_file_reaches_a_further_command` in `etg`.
