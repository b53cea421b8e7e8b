# ST5. A whole job with over 32,768 linked messages is held and marked

**Status:** fixed in version 14

**Found by** an independent check under stress.

**How it showed.** A job published 34,000 messages, and consumers linked to each at once. It was output after 61 s as `hold_expired`.

**Cause.** Beyond 32,768 links a row forgot them all, so every message seemed unconsumed.

**Fix.** A row keeps 250,000 links. With their messages, more than that are over the cap on a trace of 500,000 entries.

**Options not taken.** A chain of links in the arena would need no memory, but saved rows and compaction would have to carry it too, for traces that the cap ends anyway.

**Cost.** Such a row takes up to 4.5 MB, which counts towards the table's memory.

**Tests.** The simulator's `giants::a_job_whose_many_messages_are_all_linked_to_is_not_marked`.
