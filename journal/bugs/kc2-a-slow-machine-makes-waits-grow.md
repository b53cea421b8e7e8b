# KC2. One slow machine makes the waits grow without a bound

**Status:** fixed for collectors and assemblers that lack processor time

**Found by** the benchmark `target-slow-machine`, and on shared machines.

**How it showed.** With one collector and one assembler at a fifth of their speed, the wait grew by 0.65 s each second.

**Cause.** Both still answered probes, so they kept their work, and every window waited for them.

**Fix.** Nodes measure their own starvation, and the leader excludes the worst. See [a slow machine](../slow-collectors.md).

**Cost.** A new call, and new fields in three messages. An excluded node is idle for 30 s to ten minutes.

**Tests.** `starvation::` among the scripted ones, and the unit tests of `exclusion`, `standing` and `starvation`.
