# 261. The status said `flowing` 6 s after a receiver had begun to stutter

**Status:** fixed

**How it showed.** Once, in `lab/checks/receivers/run ETG --seed 197762819 slow-nodes`, where a receiver runs for 30 ms every 2 s. A trace that was sent then waited 27 s. In a second run with that seed the status named the receiver after 3.7 s.

**Cause.** The record of the first run is not kept, so this is the likely cause, from reading the code. A receiver counts as silent 2.5 s after its newest report was found. One that it had made just before the first pause is written
only in its next moment, 2 s later, and looks fresh. With a cut every 0.4 s, the silence then begins up to 5.3 s after the fault, and later on a machine as busy as that one was.

**Fix.** The uptimes in two reports show when the second was made. The status says `receiver_failing` once that is 2.5 s ago. When the failover begins is unchanged.

**Cost.** None.

**Tests.** `cargo test -p etg-core a_report_that_comes_late`, and `cargo test -p etg-status whose_report_has_come_late`.
