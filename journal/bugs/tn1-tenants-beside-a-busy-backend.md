# TN1. Beside a busy backend, `--tenant-header` takes several times the CPU, and sends spans twice

**Status:** fixed for a busy backend. After an outage, or if every answer takes over a second, it still takes two to three times the CPU

**Found by** the measurements of [tenants as destinations](../tenants-as-destinations.md). It was a regression from version 15.

**How it showed.** 1.2 million spans of 311 tenants went to a mock that takes 170,000 a second. If it answered one request in 300 a second or two late, the exporter took 34 s of CPU where the release takes 8, and 161 spans came twice. After 12 s of 503 it took 53 s.

**Causes.** A saturated backend keeps the pool of requests short, and three rules then blamed single tenants.

1. A tenant with one late request lost its turn, and its traces were read from the store again.
2. Its request was ended if any other had been accepted meanwhile, even an older one, and however little room that made.
3. Each reading decoded its part from the start, for one batch of hundreds. After an outage, each tenant also came back at its own time, and had readings of its own.

**Fix.** A tenant is blamed for a short pool only if late requests take a quarter of it. A request is ended only if the backend has accepted one that began a second later, or another tenant has no room at all.
Readers are parked between batches (`export/src/reading/rereader.rs`). When the first tenant is accepted after an outage, all are tried again.

**Cost.** If hundreds of tenants that were well hang at once and fill the pool, the others wait 3 s in place of 1 s. Two parked readers keep their parts for 3 s. [The figures](../releasing-a-wave.md#tenants).

**Tests.** `cargo test -p etg-export --lib`: `tenants::lane::tests` and `many_ranges_of_one_part_are_read_in_one_pass`.
