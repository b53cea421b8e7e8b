# 45. A segment that gives EIO stops all output, and cannot be given up

**Status:** open
**Known issue:** A segment of the log on a bad sector stops all output, and `etg accept-gap` fails without naming it. Find the file by reading all under `log/segments`, delete it, and run `etg accept-gap`.

**How it showed.** With a link that gives EIO in place of one segment, no later trace came out, and `etg accept-gap` said that the store was unavailable.

**Cause.** The error loses the file's name, and every I/O error is taken for a passing one.

**Fix.** Not tried. Name the file, and have `etg accept-gap` count it as damaged if it gives EIO again and again while its neighbours can be read.

**Cost.** None yet.

**Tests.** `cargo test -p etg --test program a_segment_that_cannot_be_read` is a known failure.
