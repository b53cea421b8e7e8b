# AS17. A message awaits at most 32 consumer groups

**Status:** fixed in version 14

**Found by** an independent check of the assembly.

**How it showed.** With 40 groups, a trace left with 41 of its 42 spans and no mark.

**Cause.** The count stopped at 32, both where it was learned and where it was awaited.

**Fix.** Up to 1,024 groups are counted. A destination that has had more is never satisfied, so its traces wait for the hold and are marked. Counts have 16 bits, which encodes all earlier values as before.

**Cost.** The record of a release has five bytes for each group of a message.

**Tests.** The hold's `hundreds_of_consumer_groups_are_counted_and_more_than_can_be_are_awaited_for_the_hold`.
