# CO8 and US7. `etg cat` calls a sound, finished store damaged

**Status:** fixed

**Found by** an independent check of the commands.

**How it showed.** With `--since` or `--from` beyond the end, it advised a restore or `etg accept-gap`, and the status became `reader_failing`.

**Cause.** The reader took any absent plan of a finished store for lost.

**Fix.** The store's end names its last window. A reader beyond that has simply ended, also with `--follow`.

**Tests.** `program`: `cat_resume::a_start_beyond_the_end_of_a_finished_store_prints_nothing_and_is_no_damage`.
