# Incidents are stored facts

**Problem.** Each request found the incidents anew in whatever counts were left, and an alert was resolved once its incident was no longer found. So everything that took counts away read as calm: retention
([QU1](bugs/qu1-retention-resolves.md)), a stuck sender ([PG16](bugs/pg16-paused-receiver.md)), a restart ([QU5](bugs/qu5-restart-resolves.md)) and wrong clocks ([QU23](bugs/qu23-wrong-clock.md)).

**Decision.** A server keeps each incident's course (`diagnosis/src/course.rs`), and saves them all in `index/incidents`. Later counts can only prolong or end one. Its silence is measured in the logical time of the plans,
from when it last grew, and a fault starts it anew. A ledger's firing alerts are taken in too, so those of 57fcce70 go on.

| Option | Why not |
|---|---|
| Keep the facts in the ledgers only | The page, `/metrics` and `etg groups` would contradict the alerts |
| Use a fact only once retention has passed its start | Wide bins also swallow a short calm |
| One clock for each group | One host that is ahead would end the incident of the others |
| Measure silence on the server's own clock | It is lost at a restart, and needs the nodes |

**What failed.** The first version passed all 23 reproductions. The seeded test in `query/src/follow/incident_tests.rs` then failed in 10 of 12 seeds:

- Old traces from a clock that is behind counted as watched time, so steady groups surged. That time now counts only if the first output looks like a backlog.
- A time in which senders had dropped their spans became the only calm, once retention had deleted the rest. Each group's usual rate is now remembered. Using it only for a calm with under a tenth of that rate failed,
  as the onset moved by a few seconds. It is now a floor.
- Hosts with two clocks made two alerts of one failure.
- An incident that was over grew across the time that retention had deleted.

**Cost.** Not measured. The index has a new version, and is made again once. A server looks at all groups every 2 to 30 s even if nobody asks, for about a twentieth of its time, and writes one object every 20 s in an incident
and every 2 minutes otherwise. A failed receiver keeps all alerts open for up to ten minutes. Spans whose times run faster than real time no longer shorten the 30 s. A rate that has tripled for good stays an incident, where it used to fade after a day.

**What remains.** How faults count was [changed later](heard-stretches.md). A host that is further behind than the store is old is missed, if other hosts of its group fail too.
