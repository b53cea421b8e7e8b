# PG17. A link opens under another incident's headline

**Status:** fixed

**Found by** an independent check of the page in a browser.

**How it showed.** The second notification's link showed the first incident above the second one's differences.

**Cause.** The headline always took the first group.

**Fix.** It takes the chosen group if that has an incident, and a named group is always listed.

**Tests.** `the_headline_and_its_share_are_those_of_the_incident_that_a_link_names`, and the case PG17.
