# OP6. A file's `no-tls` for the nodes also opens the page

**Status:** fixed

**Found by** an independent check of the operator's tools.

**How it showed.** With a file from c4ec0c4, a page on loopback answered a foreign `Host` with data, and one with a certificate no longer started.

**Cause.** The page got a flag with the name of the nodes' flag, and a top-level key applies to every command that has it.

**Fix.** `etg query` takes `no-tls` only from its own section or the command line. Renaming the flag would have broken released command lines and charts. A comparison of both releases' help found no other old key that now lifts a guard.

**Cost.** Whoever put a page behind a proxy by a top-level key must repeat it under `[query]`. Until then the page refuses to start, or answers 403.

**Tests.** `cargo test -p etg --test program only_the_pages_own_section`
