# NH1, NH5, NH7. Three fixes have rarer bugs of their own

**Status:** NH1 is open, [NH5](nh5-new-spans-at-counted-offsets.md) is fixed, and NH7 is fixed for lists of patterns

**Found by** an independent check of the fixes of policies, redaction and rules.

**How it showed.** A redacted retry across `etg upgrade` doubled its spans (NH1). After a rewind beside a file that had lost its end, 594 of 1,788 new spans were counted (NH5). Twelve quick changes of a policy with 900 patterns delayed error traces to 20 s, and took an assembler of 64MiB to 90 MB (NH7).

**Cause.** Receivers stamp what they add only from version 14 on. Records below the old offset count as counted, whatever stands there now. Every set of policies of the last minute searches each block, while only four stay compiled.

**Why the fixes stay.** NU5 came with every new error rule, and NH1 comes once. NT7 took lost plans, and NH5 takes a cut file too. NA11 lost traces, and NH7 delays them.

**Left to try.** For NH5, comparing the checksum of the old cursor. For NH7, making a change wait while too many overlap.

**Tried.** Drafts passed the cases NH5 and NH7, but were not checked further and are not part of the program. That of NH5 counted a cut file's rewound spans twice if they were over an hour old. That of NH7 gave waits of 7 s, but still took 67 MB.

**The fix of NH7.** All sets of a plan stay compiled, and the patterns of one `string_attribute` are joined into one. In one run of the case, traces waited 7.4 s at most and the assembler took 56 MB. Patterns in separate conditions are not joined, and were not measured.

**Tests.** The cases NH1, NH5 and NH7.
