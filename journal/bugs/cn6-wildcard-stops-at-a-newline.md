# CN6. An error rule's `.*` stops at a line break

**Status:** fixed

**Found by** an independent check of the clients and connectors.

**How it showed.** With `error.message=~^Timeout.*`, which `etg` itself had advised, 10 of 10 traces whose message had a second line were never output. A value that a limit had cut within a character was missed even with `(?s)`.

**Cause.** A pattern must match a whole value, and was compiled with the library's defaults, in which `.` matches neither a line break nor a byte that is no UTF-8.

**Fix.** In an error rule, `.` also matches a line break, and bytes that are no UTF-8 count as U+FFFD, as in Go. A first form rewrote only `.*` and `.+`, and an independent check of the fix found that `[\s\S]*` still missed (FA7). The advice no longer needs `(?s)`.

**Cost.** A rule with `=~` matches more values of several lines than it did, and one with `!~` fewer. `etg verify` may so disagree with what an earlier release has output.

**Tests.** `a_wildcard_stands_for_line_breaks_and_for_a_character_that_a_limit_has_cut`.
