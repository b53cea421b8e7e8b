# Bugs, and what found them

## Found by the simulation and by fuzzing

- **A copy of a stream that stopped growing held up all traces.** Its collector kept answering that nothing was new. After
  four silent rounds the planner now asks another. Simulation, 8 of 3,000 seeds.
- **A planner cut off from most collectors did not hand over**, and a trace waited 3.6 s. Progress on any stream counted as
  a pulse; now the oldest step counts. Simulation, seed 24,421.
- **A collector ten times slower kept its share**, and a trace waited 3.1 s. No call was ever late, as its own answers
  raised the patience. Each node's latency is now compared with the others'. Simulation, seed 59,792.
- **A reply with an impossible position crashed the assembler.** Scans and pages of a pull are now checked. Fuzzing of
  replies, with random inputs.
- **A plan with a right checksum and impossible content crashed the planner**, for example one without blocks. It now
  halts and names the plan. Fuzzing of objects, with random inputs.
- **A forged turn in a plan overflowed**, which the check above had missed. Fuzzing of objects, with coverage.
