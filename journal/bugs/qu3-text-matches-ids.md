# QU3. A search for text also matches trace IDs

**Status:** fixed

**Found by** an independent check of the page.

**How it showed.** Of 2,000 traces without that text, `db` found about 200, and `-db` hid as many.

**Cause.** The test for text looked at the ID too, whatever the word.

**Fix.** Only a word of six or more hex digits is sought in IDs.

**Cost.** None.

**Tests.** In `cargo test -p etg --test program`: `query::searches::short_text`.
