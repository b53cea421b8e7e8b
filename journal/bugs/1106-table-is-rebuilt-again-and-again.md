# 1106 and D1. Lost tables and a dead collector stop all output

**Status:** fixed

**How it showed.** In the simulator's seed 188078000086, the work got no further after the last fault. A review of the engine traced it, and showed it on the real program: with one collector of two dead and the tables lost, no trace came out.

**Cause.** A rebuild tries to read blocks that the plans have released, and goes on without them if they are gone. But "gone" took a majority of the collectors, as that answer otherwise halts a cluster. One of two is none, so the call failed, and the table was dropped and rebuilt for ever.

**Fix.** Each call says how many witnesses a loss takes (`Witnesses` in `rpc`). For released blocks, one is enough. The healthy collectors are still all asked first, in case one has the block.

**Cost.** If a collector wrongly finds such a block gone, some traces get a needless mark.

**Tests.** The frozen `damaged_table_is_rebuilt_again_and_again`.
