# What is open

In the order of harm. The [list of bugs](bugs/README.md) has each bug's cause and test.

1. **Wrong answers.** Span metrics counted a span twice in 42 of 4,101 fresh seeds, and two seeds gave a needless mark ([984](bugs/984-fresh-seeds-with-policies.md), [fresh seeds](fresh-seeds.md)). None is traced or among the known failures.
   A small limit on exports can still leave out rare failures in a backlog (1085). A single span or a Kafka record of over 16 MiB is skipped, with marks. With a reach in lines, `drop` may not apply to error traces.
   An independent reading suspects that prefetched replies can take an assembler with eight shards past its budget. `etg repair` may fail on a part whose sampled traces have expired (981).
   Another suspects that `receive/src/run_queue.rs` undercounts the wait of a request behind HTTP/2's larger window, which could release traces early. By arithmetic, it also found that after a storm of errors, a small limit on exports
   lets no sampled trace pass for up to five minutes. Both follow from the latest changes, and neither was run.
2. **A long incident falls ever further behind**, even at 2M spans/s, and a takeover within it took 73 s ([many machines](twelve-million.md)). Neither run lasted until its traces were out.
3. **The target is not met.** At 2M on one machine the sale waits 9.3 to 9.6 s, the burst 11 to 12 s, timeouts 35 s and late errors over 47 s. The sale's figure includes a change that was undone since (872).
   At 12M, waits were 73 s when calm and over 100 s in the incident. The sale takes 5.8 floors against an aim of 2.8. Idle and small clusters cost $39 and $309, against $20 and $150.
   CPU has regressed since c4ec0c4. In three alternating runs of 12 s on an idle machine, at cb998ee3, `real-sale` took 2,057, 1,998 and 2,015 ns a span against 2,970, 1,573 and 1,690, and `real-burst` 3,442, 3,379 and 3,482 against 3,576, 2,862 and 2,933.
   That is 17 to 19% more at the median, with no cause traced. The burst's longest wait fell from 10.0, 8.4 and 8.7 s to 8.1, 8.2 and 8.1 s, and the sale's stayed at 7.3 s.
   Bugs 35, 36, 70, 76 and 181 remain. Not measured on today's code: the loss of a node, the ramp, a soak, Kafka, lines, the exporters at 2M, and the CPU beside the Collector's. A profile-guided build is untried.
4. **Stops and long waits.** A full disk that cannot hold the senders' queues stops until an operator acts (902, 105). Bugs 702 and 1086 are open. The model of the senders has 2,497 lines, against 1,802 before it, and waiting rows pin the plans.
5. **Policies.** `always_sample` delays error traces (982). No test shows that `--shed` recovers to the assured load. Each share of an export to Kafka reads all output.
6. **The page.** The 20 cases of diagnosis that are not held out have no valid run with policies. While the store is down, only the newest traces open. Divided indexing lagged by seconds.
7. **Checks.** 20,000 seeds on one commit, the planted bugs, and `lab/checks/run` as a whole have not been run. The last will not exit with 0 (1085, 1086, 870, 872). `promises horizon-lines` cannot start.
   `ports/frames.py` once lacked five traces 12 s after its end, and none in a second run that waited 75 s. `etg-lab versus` names silent peers, so it does not compare the defaults.
8. **Upgrades and documents.** No run has had two releases from version 12 on, and no store of version 12 is among the tests. `etg migrate` has not met Kafka or a bucket. `docs/performance.md` and the README have an earlier engine's figures.
   No stranger has tried ARCHITECTURE.md, or the tutorial from a fresh clone.
