# 1022. The index could pass its size beside a long search

**Status:** fixed

**Cause.** A search keeps the files of its snapshot open, also after they were merged or dropped. The limit did not count those, so a full index and one old snapshot left no room for a merge.

**Fix.** They count until they are closed, and the index drops more of its oldest traces meanwhile.

**Tests.** `the_index_keeps_to_its_size_beside_a_search_that_goes_on`, which counts deleted files too.
