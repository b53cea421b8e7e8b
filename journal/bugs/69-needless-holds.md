# 69. Whole traces wait 60 s and are marked behind a proxy, on a silent peer, or with shared span IDs

**Status:** fixed

**How it showed.** A tenth of the failing traces in a capture of Java and Go services waited for spans that could never come.

**Cause.** Nothing was learned from earlier traces, and a server span settled a call only as its child.

**Fix.** A peer or destination is excused after ten traces without an answer, unless it has answered within a day. A server span that begins during a call to an excused peer is behind a proxy, and awaits no parent. A server span also settles the call whose ID it shares. See [23](23-late-parent.md) for the learning.

**Cost.** The first ten failing traces of each such peer still wait, unless calls that got a reply have taught it first. At first a peer that crashed in ten of them was excused too, which was bug [85](85-excused-after-a-crash.md).

**Tests.** `cargo test -p etg-hold --lib`, and `cargo test -p etg-sim --test scripted learning::`
