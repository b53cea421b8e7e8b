# 652. A webhook is sometimes not told that an incident has ended

**Status:** fixed

**How it showed.** `query::told::each_incident_fires_and_resolves_once_…` failed in one full run of the tests, and passed in the two before. The page was restarted without its index while its destinations were down, after an incident had come and gone.
Alertmanager was then told of its start and its end, and the webhook only of its start.

**Cause.** An incident ends by silence. A page that had got no trace since its start measured that silence as its own clock less the newest span's time. With a clock that is ahead, by a day in the test,
that was zero for as long. The test mostly passed through a second fault: a destination's first look did not wait for the nodes' answer, took the cluster for stopped, and judged by other groups' traces. That could also resolve an incident that was going on.

**Fix.** Silence is at least the time that the page has itself watched since it caught up. A destination waits for the nodes' answer before its first look.

In the same run, `resume::nor_does_it_beside_nodes_that_were_started_by_hand` failed because a node's port was in use when it was started again. That was not traced either.

**Test.** `query::told::silence_ends_an_incident_from_before_the_pages_start_…` fails every time without the fix. The test that showed the bug is unchanged.
