# FX3. The version rises beside an older copy of an exporter

**Status:** open

**Found by** an independent check of the fix of [KC8](kc8-version-rises-too-soon.md).

**How it showed.** Of two copies with `--shares 4`, one was replaced and the other was restarted or paused. The version rose as soon as `etg up` was replaced, in 3 runs of 3. The old copy exited, and no rollback was possible. No trace was lost.

**Cause.** All copies share one report, which only one of them writes. The assembler sees only that one's version.

**What is left to try.** Have the reporting copy give the lowest version of its team, by the members' heartbeats. There was no attempt.

**Test.** `upgrades::an_older_copy_of_an_exporter_holds_the_version_although_a_newer_one_reports`, which is expected to fail.
