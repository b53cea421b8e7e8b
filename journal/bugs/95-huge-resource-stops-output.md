# 95. One record with many spans under a huge resource stops all output

**Status:** open
**Known issue:** One crafted OTLP record in a file or a topic can stop all output and write gigabytes to `TMPDIR`: 3,000 failing spans under a resource of 4 MB stopped it for over 100 s. Let only trusted producers write to streams, and send others through a receiver, which refuses such a request. To go on at once, `etg accept-gap --window N` gives up that window's traces and all that are held.

**How it showed.** An independent check of the fix of [15](15-record-skipped-for-its-expansion.md) wrote that record of 4 MB to a file. All output
stopped for over 100 s, where 10 s are promised.

**Cause.** Since that fix, no record of a stream is skipped for how much it expands. Assemblers give their `Sorter` each wanted span with a copy of its
resource and scope, which is 12 GB for this record. It writes them to temporary files and again in each merge, and later windows wait for that.
With a reach in time, this happens to spans of over 512 KiB with their resource (`GIANT_BYTES_MIN`). With a reach in lines, it happens to all.

**Fix.** Not tried. Keep each distinct resource and scope once, in a temporary file if need be, and sort spans with a reference to them, both in
`table/examining.rs` and in `window_rule.rs`. Pages of parts already refer to contexts in that way, but hashing one for each span must end too. It will
not do to skip the record again, which loses traces.

**Cost.** None yet.

**Tests.** `cargo test -p etg --test program a_large_resource_is_not_written` is a known failure. It counts the bytes that an assembler writes for 120
spans under a resource of 1.2 MB, with either kind of reach, and demands every span.
