# 1086. After chained outages, traces wait for longer than the manual says

**Status:** open

**How it showed.** Random faults ended with one in which no receiver accepted. The manual allows 55 s after that. The traces were whole, and the waits were alike at loads of 20 and 300, and at 1089c6f6.

| Scenario and seed | Beyond the check's limit | Also |
|---|---|---|
| `tail-chaos`, 833757502 | 1 to 2 s | |
| `sampled-chaos`, 833757502 | 6 to 10 s | In one run of three, a receiver counted as losing its replies until 18 s after the network had healed, and 72 later traces had a needless `receiver_outage` |
| `retries-chaos-bucket`, 725536852 | 47 s | c4ec0c4 released them 18 s sooner, within what [157](157-waits-add-up.md) explains |

**Cause.** Not traced.

**Test.** `lab/checks/receivers/run ETG --seed SEED SCENARIO`. These are not expected failures.
