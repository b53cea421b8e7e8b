# QU14. Two downloads that nobody reads block all others

**Status:** fixed

**Found by** an independent check of the page.

**How it showed.** The download of one span had no body after 90 s.

**Cause.** Each download held one of two turns while it waited for its client, without a limit.

**Fix.** A small trace needs no turn. While another download waits, one breaks off if its client has taken nothing for 5 s, or has kept it waiting for 30 s in all.

**Cost.** A slow client of a large download may have to try again if there are three at once.

**Tests.** In `cargo test -p etg --test program`: `query::dense::downloads_that_nobody_reads`.
