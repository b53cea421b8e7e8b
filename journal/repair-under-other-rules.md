# Repairing what other rules have made

**The problem.** A build has one set of rules, and a part's digest covers what they decide: which traces the window releases, their marks, their notes and their records. So each release [took the repair of earlier parts away](bugs/ka5-repair-of-older-parts.md). Of 46 frozen stores of versions 10 to 14, 18 had parts that were refused.

| Option | Why not |
|---|---|
| Keep the rules of each version | Those of the hold alone differ by 4,600 lines between versions 14 and 15 |
| Search for marks that give the digest | It also covers notes, snapshots and the lacks in records, whose signatures have changed |
| List the marks in every new part | That does nothing for the parts that users have |
| Salvage the intact frames of a damaged part | It does nothing for a part that is gone |
| Read the listed spans from the streams with new code | That would repeat the sorting, the late records, the notes for exporters and the handling of giants |

**The choice.** The assembler runs as usual, and the part's writer leaves out what the part's records do not list (`store/src/part_listing.rs`). If today's rules would hold a listed trace for longer, the run is repeated with a hold of zero (`recovery/src/older_rules.rs`). The records have a hash of each span, so they confirm the traces without the digest. They are taken over unchanged, and so is the digest.

Nothing lists the marks, but a later plan has their numbers. Today's marks count if their number is right. Otherwise the number must leave no choice: none, all, or all traces that lacked a span. If it does not, the part is refused as before.

**What is left.** Two traces of one part could swap a mark without changing its number. No number covers the marks of sampled traces and late records, so those are today's. A part with early pieces is refused. Such a repair takes up to four runs of the window in place of one.
