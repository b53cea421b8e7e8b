# NP7. Hosts with different clocks defeat `--export-limit` after a calm

**Status:** fixed. No release had it.

**Found by** an independent check of the fix for [PO1](po1-backlog-is-thinned.md).

**How it showed.** After a minute of calm, eight hosts whose clocks were 0 to 56 s behind sent four times the limit for 30 s. All of it was exported. The policies' rate limits had the same mistake.

**Cause.** An old trace may spend the time of its own end. Each host left a short spent interval in every second, a budget remembers 16, and the next host spent the same time again.

| Option | Judgement |
|---|---|
| Remember all intervals of 15 minutes | On paper. Up to 30 kB in every part, or 3 kB with one for every 5 s |
| Join neighbouring intervals | On paper. That takes unspent time from held traces, which are then thinned below the limit |
| **Bound the total by a leaky bucket, as deep as the oldest of those traces** | Chosen. It takes 16 bytes |

**Test.** `export_limit::mixes::hosts_with_different_clocks_get_the_calm_before_a_storm_only_once`.

**What remains.** A storm from a host that is a minute behind still gets up to a minute of the limit on top, once. It cannot be told from a backlog.
