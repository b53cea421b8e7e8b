# QU17. Jaeger's API lists an operation that it cannot find

**Status:** fixed

**Found by** an independent check of the page.

**How it showed.** A name of 367 bytes was listed with 256, and the search for that found nothing. A service with such a name had no operations.

**Cause.** Lists cut names, and searches compared whole ones.

**Fix.** Names are listed whole up to 4 KiB. A longer one ends in a hash, and a search takes that too. Matching by prefix was rejected, since two long statements often differ only at the end.

**Cost.** Long names take more room in the index.

**Tests.** In `cargo test -p etg --test program`: `query::caps::jaegers_api`.

**Replies that are cut.** A list of names ends after 20,000, or after 8 MiB, and says so. In version 3, an empty reply and summaries said nothing of an index that had reached its size. They now have the header `Etg-Incomplete`,
since a client that decodes strictly would refuse a further field. The test is `the_index_keeps_to_its_size_and_has_the_newest_traces`.
