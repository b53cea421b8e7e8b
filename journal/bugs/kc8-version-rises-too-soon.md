# KC8 and KB19. The store's version rose while an older process could still return

**Status:** fixed

**Found by** a reading of the code, and then shown on the real programs.

**How it showed.** An old receiver was killed as a new assembler started. It could never start again, so no request was taken. A new `etg accept-gap` raised the version under a running old cluster. A paused web UI of version 14, or one with `--no-report`, answered 404 for every later trace.

**Cause.** Only processes that went on reporting were awaited, and three commands could raise the version.

**Fix.** See [When the version rises](../when-the-version-rises.md).

**Cost.** An older process that was killed and is not replaced stops the output for up to ten minutes, or until `etg upgrade --force`. From version 14 the output waits for `etg upgrade`.

**Test.** `upgrades::an_older_process_that_has_just_died_holds_the_version_until_it_has_been_unheard_for_ten_minutes`, `from_version_14_only_the_command_raises_the_version_and_not_beside_an_older_page` and `nothing_is_given_up_before_the_version_has_risen`.
