# 250. A span that has come only as a late record is taken never to come

**Status:** fixed

**How it showed.** An independent check sent three failing traces whose consumer came after the hold, 15 in which it never came, and then ten in which it was 5 s late. All ten were partial and had no mark, although the guarantees say that
even a late record counts as an answer. It was the same with callees and with parents: `lab/checks/streams/run target/release/etg late-consumer late-callee late-parent`.
Nor was a peer ever awaited for calls that got their reply, if all its spans had been late records (`late-reply`).

**Cause.** The record of a release named only the open ends that were excused, so a late span from before the excuse answered nothing. It also named only one end for each signature and four in all, and a late record of over 4 MiB was not looked at.

**Fix.** The record names the ends of every signature that has no answer, up to 32, with one of each signature first. Late records of any size are compared with those, and a late callee counts towards the share of calls that have one.
A late span teaches nothing if its end is not among those 32, or if its trace had over 32,768 spans.

**Cost.** 18 bytes in the record for each such end, which raises the store's version to 9. A large late record is read once more if its trace lacked a span.

**Tests.** `cargo test -p etg-sim --test scripted -- learning::a_late_record as_a_late_record have_all_been_late`
