# 361. A repair of the newest part can be refused if the saved tables are damaged too

**Status:** open
**Known issue:** With receivers, `etg repair` can be unable to rebuild even the newest part if the saved tables are damaged too. It says so and publishes nothing. That was seen in one simulation, after the lookback had been changed several times. Keep a backup of the store.

**How it showed.** In the [fresh seed](../fresh-seeds.md) 49095000028, which fails in the same way at 8c93ebf0. The output broke no rule.

**Cause.** Not traced. The repair says that neither the log nor the saved table has all that the part was made from. The checker allows that only for a log that has been short of room.

**Fix.** Not tried.

**Cost.** None.

**Tests.** `cargo run -p etg-sim -- --frozen repair_is_refused_beside_damaged_tables` is a known failure.
