# PG24. "What is different" misses a flag, and names a good version

**Status:** fixed

**Found by** an independent check of the page in a browser.

**How it showed.** A key that only failing requests had was not named. Beside a failing new version, a dead peer's group pointed at the old one.

**Cause.** Values were compared only among traces that have their key. And the other incident took its requests away before they could fail here.

**Fix.** A second round counts the traces at the same site that lack the key. Its results come last, since a key that is set only on failure now shows too. Beside another incident, a value that was as common before that is left out, even if it is the true cause.

**Tests.** `a_flag_that_other_traces_lack_is_named_and_a_good_version_is_not`, and the case PG24.
