# US12. At a truncated file, two commands say what is not so

**Status:** fixed

**Found by** an independent check of plain use by the manual.

**How it showed.** `etg check` blamed a healthy collector, and `etg accept-gap` said that nothing was lost.

**Cause.** The first called the nodes without the store's ID once any check of the store had failed. The second never compared the files of the store's own folder with the plan.

**Fix.** The ID is read by itself. `etg accept-gap` names the file, and fails.

**Tests.** `cargo test -p etg --test program at_a_truncated_file`.
