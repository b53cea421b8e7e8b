# 58. `receiver_outage` marks traces that began long after the fault

**Status:** fixed

**How it showed.** Traces that began up to 62 s after a receiver's pause were marked. A later pause of the assembler brought the mark back on 36 of 80 traces.
**Cause.** The time of possible loss ran on for 20 s plus the fault's length. And a span's age by the wall clock was taken off the logical time, which stands still in a backlog.
**Fix.** A loss covers the time from the first refused or hung request to the last, and 10 s for their retries. It also records its end on the receiver's wall clock. A trace that began before that is marked however late its error comes. One that began over 10 s after it is not, if the clocks of its hosts, the receivers and the collectors are plausible. A start up to 5 s ahead of the collector's clock is plausible. A trace without usable times is marked if an outage may have held its error up.
**Cost.** A mark can be missed if all hosts of a trace have clocks that are over 10 s ahead, and its error is also held up for longer than that.
**Tests.** `cargo test -p etg-sim --test scripted begin_after_a_fault`.
