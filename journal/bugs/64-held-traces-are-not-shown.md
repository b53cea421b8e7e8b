# 64. Held traces are missing from the page

**Status:** fixed

**How it showed.** At 300 timeouts a second, 4 in 10 held traces never reached the page.

**Cause.** A part took 1 MiB of snapshots, with each span's resource counted again, and no later window tried the rest.

**Fix.** A resource no longer counts, and the traces whose first snapshot a part has no room for are shown by the next windows, oldest first.

**Cost.** More snapshots are stored during an outage. Above about a thousand held traces a second for each assembler, the page shows them late. A trace of over 4 MiB gets no snapshot.

**Tests.** `cargo test -p etg-sim --test scripted held_traces_are_all_shown`

**`etg show`** said that a held trace without a snapshot was waiting for the reach to pass, which it could not know. It now says that the store does not tell.
`cargo test -p etg --test program show_gives_no_false_reason` tests it.
