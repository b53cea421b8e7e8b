# PG20. A group's first incident counts as a surge of a known failure

**Status:** fixed

**Found by** an independent check of the page in a browser.

**How it showed.** After three minutes the page said "usually 1.9 a minute", and counted 234 of 237 traces.

**Cause.** The first, partly filled bin counted as calm.

**Fix.** Wide bins around a bound are replaced by seconds before the incident is judged, and bins just before it that are too full for the usual rate belong to it. A stray failure up to 10 s earlier can so become its start.

**Tests.** `a_first_incident_is_still_new_once_its_start_lies_in_a_wide_bin`, and the case PG20.
