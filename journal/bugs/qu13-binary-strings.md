# QU13. One span takes `etg query` beyond its budget

**Status:** fixed

**Found by** an independent check of the page.

**How it showed.** A list with a string of 15 MB of zero bytes took it to 412 of 256 MiB.

**Cause.** JSON spells each such byte in six or seven, and nothing accounted for that.

**Fix.** Once a trace's binary strings have more control characters than a 200th of the budget has bytes, further ones are cut before the span is decoded, and say so. Charging them to the span's weight was rejected: the span, and with it the trace, would have left the page.

**Cost.** What is cut is only in the download, and is not searched.

**Tests.** In `cargo test -p etg --test program`: `query::dense::binary_data`.

**What remains.** Strings of under 32 bytes are never cut, and nor are lines.
