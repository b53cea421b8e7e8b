# One queue for all tests

**Problem.** CI took 35 minutes on 32 cores, and tests failed when the machine was busy. The aim was 15 minutes from a cold target folder, with every test as it was.

## Where the time went

Nothing timed the stages, so the first step was a runner that prints each stage's and each test's time. A sampler of `/proc` added the CPU time of orphaned processes, which is 8 to 10% of the total.
These figures are from 436a3c48, on 12 cores of a machine whose load was 60 to 260. So the wall times are too long.

| Work | CPU seconds | Wall seconds, added up | Longest piece |
|---|---|---|---|
| Cold build of the tests, on all 32 cores | 3,700 for the workspace alone | 183 in all | `etg`, 72 s |
| Jaeger, the Collector, the S3 server, Helm | about 1,200, once for each machine | | Jaeger, 164 s on 4 cores |
| 1,932 tests with a real clock | 5,900 | 16,300 | 210 s |
| 754 tests of the simulation | 4,500 | | 133 CPU-seconds on one thread |

The first guess was that the build mattered, and it takes three minutes. The tests are 10,400 CPU-seconds, which is five and a half minutes of 32 cores.
`cargo test` spent the rest waiting: it runs one program at a time and waits for that program's slowest test, and a test with real processes uses a third of the core that it occupies.

## What was chosen

- **A process for each test, the longest first.** No test shared a costly fixture with another. The one lock among tests, `ONE_FLEET`, guards a process's file descriptors, and is now never contended.
- **Declared cores**, by prefixes of names, at about twice the measured use. A test that no line covers gets a whole core.
- **The simulation runs under `SCHED_IDLE`.** It has no real clock, so it can use the half of the CPU time that the reservations leave free. A nice value would still let it finish a time slice while a node waits.
- **A network namespace for each test with a clock**, where the user is root. A user namespace would allow that for everyone, but gives the tests root's rights over their files, and some of them test permissions.
- **Linters and third-party builds run beside the build.** Clippy, the examples in documentation and the check of `etg` alone need Cargo's lock, so they run beside the tests.
  A target folder of their own would start them sooner, but would build OpenSSL, SQLite and librdkafka twice.

## Options that lost

| Option | Figures | Why not |
|---|---|---|
| nextest | Not tried | It has no fractions of a core and no second queue for idle time. The known failures and the namespaces would need wrappers, and a fresh machine would have to build it |
| One broker shared among tests | About 50 starts of 3.5 CPU-seconds, or 5 s of the run | Tests would have to share a network, and name their topics apart |
| Java's class data sharing | A broker starts in 1.9 CPU-seconds | It needs an archive for each JVM version, and gains about 8 s of the run |
| A lower `opt-level` for some crates | Not tried | The build is a fifth of the limit, and the tests would pay for slower code |
| Fewer test programs, no examples in documentation, no check of `etg` alone | The last two took 67 s and 156 s on a busy machine | They are hidden beside the tests, and each can find a real fault |

Brokers in tests do run with Java's first compiler only and the serial collector. A start then takes 3.5 CPU-seconds in place of 6.9, and the two groups of tests of Kafka fell from 2,120 to 1,430.

## Result

In two runs on 12 busy cores, load made no test with a clock fail. Replaying the second run's times through the queue gives 420 s on 32 cores for the tests with a clock, which are the longest stage.
With 20 s to build the runner and 190 s for the build, that is under 11 minutes. This is a calculation, and a run on a quiet machine has yet to confirm it.
On two cores the same replay gives two hours.
