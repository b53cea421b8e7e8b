# 155. An idle leader that cannot write does not hand over, so the log is not trimmed

**Status:** open
**Known issue:** If only the leading assembler cannot write to the store while no spans arrive, old segments stay in the log of requests. Nothing is lost. That assembler logs "cannot delete old segments of the log"; stop it, or give it its access back.

**How it showed.** In the [fresh seed](../fresh-seeds.md) 26052000001. One of three assemblers found the store full for good. It became the leader after the traffic had ended, and the log kept its segments until the run's end.

**Cause.** A leader counts as stuck when it fails to store a plan. With nothing to plan, only its trimming fails.

**Fix.** Not tried. A failure to trim could count too.

**Cost.** None yet.

**Tests.** `cargo run -p etg-sim -- --frozen idle_leader_cannot_trim_the_log` is a known failure.
