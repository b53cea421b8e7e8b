# CL13. Two selections to one topic fence each other

**Status:** fixed

**Found by** an independent check of the exporters.

**How it showed.** Two exporters with their own checkpoint topics fenced each other every few seconds. A third of the traces took over 10 s.

**Cause.** The transactional ID had only the topic, the store and the share.

**Fix.** From version 16 on, it ends in a hash of the checkpoint topic unless that is the default. A checkpoint says which ID has committed it, and the first session with the new ID also fences the old one.

**Tests.** `export::identity::two_selections_to_one_topic_do_not_fence_each_other`.
