# Grouping failures, and telling a surge

**Problem.** A burst is 20,000 error traces a second. Someone who was just paged needs it as a few rows, with a start.

## The key: service and operation of the deepest error span

Errors travel upwards, so the deepest one is the best guess at the cause. Among equally deep ones the first to end wins,
as its siblings were often cancelled because of it. Words that look like IDs become `*`.

| Also in the key | Why not |
|---|---|
| The entry point, or the path to it | One database failing hit 146 entry points in the demonstration: that many rows |
| The message | Messages hold IDs and addresses, and one outage has several |

Both are shown beside the group instead. In the demonstration, the first row holds 94% of the burst's error traces, and
two or three more are marked, whose entry points really fail more.

It is wrong where a deep error was retried with success and a shallow one failed the request. The spans do not say so.

Names come from strangers, so groups are bounded: from 10,000 on, new operations are pooled by service, and from 20,000
on all that is new shares one group. Counts stay exact. A group's ID is a hash of its key, so links survive a rebuild.

## Surges

Comparing the last minute with the hour before needs two constants that suit no one, and gives no start. Instead
`surge.rs` tries every stretch of the plot, and takes the one that best explains the counts as two Poisson rates. That
gives the start, the end, the rate and the usual rate at once, at any zoom. It must be three times the rest, and
e²⁵ times as likely as one rate. In a test, 5,000 random steady groups give no surge. In the demonstration the headline
had changed by the burst's 52nd trace, of some 950 a second.

An incident that is older than the period is no surge within it. It is then first by its count, and a longer period
shows its start.

**New** means first seen within the period, in a store that goes back at least as far again, or first seen in its surge.
Without the first condition, every group of a young store is new.

## Whose time

The spans'. The time of output would be closer to a wall clock, but after a replay it would put an hour's incident into
one second. "Now" is the newest trace, leaving out those that are ahead both of our clock and of most recent traces: one
host in the year 2500 would otherwise empty the page.

**A wrong guess:** that the last 200 traces of the output include the newest. A part is sorted by ID, so after a backlog
they are a sample of a whole window. They now only say which clocks to believe.
