# NU2. After a rollback, nodes refuse a file that the new release has applied

**Status:** open

**Found by** an independent check of the operator's tools.

**How it showed.** A flag had added a silent peer, and an edited file was then merged with it. Nodes of version 13 did not start with that file.

**Cause.** They demand that the store has had exactly the file's values. The new release records the file beside the merged ones.

**Not chosen.** A revision with just the file's values would put those in force for a moment, without the rules that flags have set.

**Tests.** The case NU2 is an expected failure.
