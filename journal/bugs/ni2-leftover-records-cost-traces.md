# NI2. The records of deleted traces fill the disk, and error traces are deleted for them

**Status:** fixed

**How it showed.** In an independent check of [ST2's fix](st2-delayed-span-after-retention.md), 15,000 sampled traces a second went through a disk of 300 MiB. Within three minutes, retention had deleted 160 of 200 error traces, far below their limit. No release had this bug.

**Cause.** Those records were cut only once the disk was short, which is also when traces are deleted early. Their copies in the saved tables were not allowed for.

**Fix.** They give way before that. Once under a quarter of the disk is spare, their pages may take a quarter of what is. The disk now levels off at 119 MiB, as it does with 57fcce70.

**Cost.** On a disk with no spare room, a delayed span of a deleted trace is not output.

**Tests.** The check NI2, which takes three minutes and is not part of CI.
