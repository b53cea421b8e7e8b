# Changing only the settings that are named

**The problem.** Independent checks found seven ways in which one change lost or withheld another ([OP3](bugs/op3-policies-remove-simple-flags.md), [OP4 and SH2](bugs/op4-file-resets-settings.md), [OP8](bugs/op8-restart-undoes-declaration.md),
[SH1 and SH7](bugs/sh1-rollback-keeps-failed-upgrade.md), [580](bugs/580-helm-upgrade-removes-rules.md)). They had two causes. Settings were compared and replaced in the engine's groups, not as operators name them. And the store did not know which values came from a file.

**The decision.** Commands work on a map of 17 settings (`flags/values.rs`). The manifest and each revision record their origin: flags, or a file with its keys. A file is merged three ways, and lists item by item (`settings/change.rs`).
The options below were compared on paper, against the reported cases. Only the last was built.

| Option | Verdict |
|---|---|
| A file's keys always act as flags | Brings [bug 65](bugs/65-last-rule-not-removed.md) back: a rule that is taken out of the file stays |
| Keep stopping an upgrade that would undo a change | Nobody can add a value to a rollback, so that would stay refused |
| Compare only with the file that the store has recorded | Misses what a Job of an earlier release has stored since. So an edit against the tool's previous file counts too |
| Taking a key out always brings back what was set by hand | A rule that was first tried by hand could then never be removed from `settings`. A rollback needs just that, and its files look the same, so it has a Job of its own with `--rollback` |
| **Merge, and record the file** | Chosen. Merging was [rejected before](chart.md#settings-that-were-changed-by-hand), as nodes refuse a list of rules that the store never had. They now also accept the list of a recorded file |

**The format.** The origin is an optional key that no node reads and earlier releases ignore, so it needs no new version. A revision without one is taken for a file's by a plain `etg reconfigure --config`, as it was before.

**The cost.** The first upgrade of an older store, and a file that names a value which the store has already, add a revision that changes nothing. A file no longer resets what was set by hand.

**Tests.** `cargo test -p etg --test program named_settings::` changes each setting beside all others in four ways, and makes random walks of changes, restarts, upgrades and rollbacks. `ETG_TEST_SEEDS` gives it more seeds.
The walks found a mistake in the first version: if the tool's file had been applied by hand, the next upgrade made its edits again, over later changes.
