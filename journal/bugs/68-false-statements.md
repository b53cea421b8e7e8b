# 68. A dozen statements, examples and figures in the documents are false

**Status:** fixed

**How it showed.** An independent reading held the documents against the program. They said that traces are lost in only two ways, that a tick in the status
guarantees a prompt trace, that requests of 100,000 spans do no harm, and that each span is stored with its resource. The README offered `etg up --error-rule`, which
is refused after any earlier run, and `etg repair`, which with receivers rebuilds only the newest parts. Its figures were of an earlier engine, and two links were dead.

**Cause.** The engine changed, and nothing ties a sentence or a figure to the code.

**Fix.** Some statements became true by the fixes of bugs 4, 31, 32 and 64. The others were corrected. The figures of earlier engines moved to
[the journal](../earlier-performance.md), and [docs/performance.md](../../docs/sizing.md) has only those that were measured again.

**Cost.** The documents have no figures for Kafka or for many machines until those are measured again.

**Tests.** `cargo test -p xtask --test links` finds dead links. No test guards the sentences, and not every example in docs/ has been run again.
