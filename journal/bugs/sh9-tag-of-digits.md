# SH9. An image's tag of digits breaks at the next upgrade

**Status:** fixed

**Found by** an independent check of what is shipped.

**How it showed.** `20260109` became `2.0260109e+07`. So would a variable of that many digits.

**Cause.** Helm reads numbers back as floats.

**Fix.** One template prints all such values, by way of JSON.

**Tests.** In `cargo test -p etg --test deploy`, `a_number_stays_whole_…`.
