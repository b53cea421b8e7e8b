# OT8. `--forget-exporters-after` can forget a running exporter after an outage of the store

**Status:** fixed

**Found by** an independent check of the operator's tools.

**How it showed.** The backend was down, and the store's disk was read-only for twice the flag's time. As it came back, the leader forgot the exporter, and retention deleted about 2,100 of 3,512 traces that it had not sent.

**Cause.** An unchanged report counted as absence, although no report can be written in such an outage.

**Fix.** Once that time is over, the leader makes a write of its own. It forgets the exporter only if the report stays the same for two more intervals.

**Cost.** An absent exporter is forgotten 4 s later, or 10 s in a bucket.

**Tests.** `an_exporter_gets_time_to_report_once_the_store_takes_writes_again`.
