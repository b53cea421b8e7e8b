# D3. The declared failover is too short for a killed receiver

**Status:** fixed

**How it showed.** In an independent reading of the engine. With `--failover 10s`, a request failed at 0, 3.5 and 9.4 s, and was stored at 26 s. Its span became a late record.

**Cause.** The model took every try to hang, and allowed 23.5 s. Tries that fail at once fit three failures into the failover, and the third rest lasts up to 16.9 s.

**Fix.** The last rest follows from how many failures fit into the time in which the receiver was away and in use.

**Cost.** With `--failover 10s` the longest wait grows from about 30.5 to 34 s, which leaves a second of the promised 35. With 30 s it grows by 12.5 s.

**Tests.** `cargo test -p etg-planner tries_that_fail_at_once`, `cargo test -p etg-senders --test schedules`, and the case D3.
