# IN12. Two receivers are lost at once

**Status:** fixed

**How it showed.** In an independent check of the intake, two of six receivers lost power. A sender tried both, and delivered after 27 to 33 s. Its trace was out by 26 s, partial and marked.

**Cause.** A second failure added a wait only for requests that were being retried before it began. Counting equal starts too would not have been enough: that rule lets the second try fail within 10 s of the second failure's start, and gives 24 s.

**Fix.** With nothing declared, a failure allows for one timeout and one rest at each receiver that is lost at its start, up to four.

**Cost.** Two receivers that are lost together delay traces by 39 s in place of 20, three by 66 s, and more by 101 s.

**Not covered.** A sender that first meets several lost receivers after that time still gets one try and one rest. Its traces are marked.

**Tests.** `cargo test -p etg-planner each_of_two_lost`, `cargo test -p etg-senders --test schedules`, and the case IN12.
