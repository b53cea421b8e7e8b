# PG2. Quoted text with `=` in it finds nothing

**Status:** fixed

**Found by** an independent check of the page in a browser.

**How it showed.** `"(status=503)"` found no trace, though the page advises the quotes.

**Cause.** It was read only as a tag, because the page's links once quoted a whole `key=value`.

**Fix.** Quoted words are text, also if a service has that name. One with `=` still finds that tag too. A backslash in quotes was dropped, and now stays unless a quote or a backslash follows.

**Cost.** `"key=value"` reads each trace. `key="value"` still uses the index.

**Tests.** In `cargo test -p etg --test program`: `query::searches::quoted_text`, `query::search_box::what_is_typed`.
