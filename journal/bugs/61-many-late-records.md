# 61. Beyond 1,000 late records, the page and its download lacked spans in silence

**Status:** fixed

**How it showed.** A job of seven minutes had 3,621 of its 3,800 spans, with none said to be left out.

**Cause.** One limit bounded the records that were loaded, counted and downloaded.

**Fix.** Up to 10,000 records are loaded. All are counted, and the download pages through all of them.

**Cost.** None.

**Tests.** `cargo test -p etg --test program the_spans_of_any_number_of_late_records`
