# PG22. "Of all errors" includes an earlier incident

**Status:** fixed

**Found by** an independent check of the page in a browser.

**How it showed.** It said 45% for a true 93%.

**Cause.** The page summed whole slots of 10 s.

**Fix.** The server counts the incident's own seconds, for the first and the chosen group.

**Tests.** `the_headline_and_its_share_are_those_of_the_incident_that_a_link_names`, and the case PG22.
