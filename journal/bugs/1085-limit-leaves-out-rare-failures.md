# 1085. A small `--export-limit` leaves out rare failures as often as frequent ones

**Status:** open

**How it showed.** The limit was 250 spans a second, and dozens of kinds of failure asked for somewhat more. One further kind failed once every 5 s. Of its traces, 8 of 27 and 3 of 22 were left out, also far from any fault.
Of the frequent kinds, 28% and 20% were. Meanwhile 13% and 16% of the sampled traces passed, which should get only what errors leave.

The limit also puts a probability into the `tracestate` of some traces, error traces too. Counts by those are too low: 972 for 1,170 error traces, and 154 for 952 sampled ones.

**Test.** `lab/checks/receivers/run ETG limit-workers limit-resharded`.
