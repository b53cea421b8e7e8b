# The lab

Benchmarks, fault runs and outside checkers are one program, `etg-lab`, built on one harness. Older entries call its
commands `etg bench`, `etg-versus`, `etg-fleet` and `independent-check`. They are now `etg-lab bench`, `versus`, `fleet`
and `promises`, with the same scenarios and limits.

## The problem

A code review found the benchmark inside the product. The `etg` that runs in production held code that calls Maven, builds
an S3 server with Go, and runs `unshare` and `nsenter`. That was only 0.2 MB, but it all had to be audited.

The outside tools had also grown apart. Between them and the tests there were four types for a child process, four parsers
of `nodes.json`, two Kafka launchers, two S3 launchers, two TCP relays and two followers of the output. The independent
checker was outside the workspace, so CI did not even compile it. And the only way to test a change was `./test`, which
fetches 6 GB.

## Decisions

**The independent checker shares the harness, but not its judgement.** It is useful because it is a second opinion on what
the right answer is. Starting a broker is no part of that opinion. So it keeps its own traffic, reference answer and
choice of faults, and takes processes, relays and servers from the harness. The harness shortens Kafka's session timeout from
9 s to 4 s for the sake of tests, which could make a broker's outage milder. The checker sets Kafka's defaults again.

**The small fault tests stay with `etg`, and call the lab as a library.** They need both programs to be fresh, and Cargo
builds only a package's own program for its tests. Moving them to the lab would have let `cargo test -p etg-lab` pass on
a stale `etg`. Running Cargo from within a test would have built the dependencies a second time, with other features. Neither was
tried. The cluster under test still consists of real processes.

**`etg demo` starts its own cluster.** It used to be a scenario of the benchmark. It now runs `etg up`, `etg query` and
`etg cat` itself, and checks the answer with the same reference as `etg verify`. It reports the wait, but no longer fails on
a long wait or on a node's memory: those are for the benchmark to judge.

**The fast check runs its test programs side by side.** These are single runs of `cargo xtask check` on 32 cores, at a load
of 30 to 40 from other work:

| How the 137 tests ran | Time, without the build |
|---|---|
| `cargo test`, one program after another | 106 s, of which one test took about 51 s |
| All programs at once, and that test's 300 seeds spread over 6 threads | 33 s, with the formatter and Clippy |

We did not run fewer seeds, since the fast check would then pass changes that CI fails. `cargo nextest` also runs programs
side by side, but it is one more tool to install. The tests take about 4 CPU-minutes, so on fewer than 8 cores the check will
take about a minute or more.

**Import cycles are found by a test that parses the source** (`xtask/tests/import_cycles`). It follows re-exports to the
module that defines an item, because nearly every crate here re-exports its items at the top, which would otherwise hide
all cycles or invent them. Its first run found three in the lab. The largest, of ten modules, came from a benchmark's
settings holding its script, while the script needs the running cluster, which needs the settings. The script now belongs to
the scenario.
