# 39. Idle connections use up the file descriptors

**Status:** fixed

**How it showed.** With a hard limit of 4,096 descriptors, a stranger that only opened connections made half of all requests fail, as the log could
not be written.

**Cause.** The limit on connections followed from `--memory` alone, so the closing of idle connections never began in time.

**Fix.** That limit is also at most the limit on descriptors, less 256 for everything else, or less half of it if that is smaller.

**Cost.** Fewer connections where descriptors are few.

**Tests.** `cargo test -p etg --test program idle_connections_leave_file_descriptors`.
