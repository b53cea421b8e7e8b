# QU12. `etg groups --json` passes escape sequences to the terminal

**Status:** fixed

**Found by** an independent check of the query server.

**How it showed.** The C1 forms of "clear the screen" and "set the title" arrived unchanged.

**Cause.** JSON escapes only the C0 controls, and the command printed it as trusted text.

**Fix.** It goes through the same escaping as all other raw output.

**Tests.** `cargo test -p etg --test program nor_is_one_in_the_json`.
