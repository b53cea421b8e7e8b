# 1086. After chained outages, traces wait for longer than the manual says

**Status:** open

**How it showed.** Random faults ended with one in which no receiver accepted. The manual allows 55 s after that. The traces were whole, and the waits were alike at loads of 20 and 300, and at 1089c6f6.

| Scenario and seed | Beyond the check's limit | Also |
|---|---|---|
| `tail-chaos`, 833757502 | 1 to 2 s | |
| `sampled-chaos`, 833757502 | 6 to 10 s | In one run of three, a receiver counted as losing its replies until 18 s after the network had healed, and 72 later traces had a needless `receiver_outage` |
| `retries-chaos-bucket`, 725536852 | 47 s | c4ec0c4 released them 18 s sooner, within what [157](157-waits-add-up.md) explains |

**Cause.** All three were run again at 7b795f7b, with their plans kept. Each wait is a Collector's longest rest and a reach, or 51 s, from the last request that failed. That is later than the end of the injected fault, from which the check counts.

| Scenario | Beyond the limit | What came before the 51 s |
|---|---|---|
| `tail-chaos` | 0.3 s | The restarted receivers took 2.5 s to start and to be found, on a bucket with a long tail |
| `sampled-chaos` | 4.5 s | Requests still failed 3.3 s after the network had healed. A pause of all assemblers then stopped the logical clock for 3.3 s |
| `retries-chaos-bucket` | 17.3 s | The last fault made 30% of the bucket's requests fail, for which the check allows 35 s. A receiver refused requests until its end, and those may have been retried since earlier faults ([157](157-waits-add-up.md)) |

No trace can be released sooner without knowing how long senders rest, except by the 3.3 s of the pause. That [counts towards no wait](../../crates/senders/README.md#outages-of-files-and-kafka), as the senders may have been paused too.
The needless marks did not show again. They fit [bug 154](154-no-sender-is-left.md): only a sender that gets a reply shows that replies arrive.

**A second backoff.** In `replies-lost-long`, no reply arrives for 70 s. Traces then waited up to 40 s beyond the limit, and about 50 had a needless mark, in three runs of three. The plans showed why.
Senders had given their connections up in the cut, and were back on new ones at once. TCP found the old ones closed only at its next retransmission, 33 s later. That counted as the end of a long silence, so a full backoff began anew,
also for the new connections that [take over their IDs](in4-collector-on-http1-is-cut-off.md). With 57fcce70 the excess was 8 s, and no mark was needless. The status says `flowing` meanwhile.

It was tried to have a receiver leave the length of a silence out if that began while it was itself cut off, the connection is closed, and its resource has come since. Two runs were as bad as before.
Probably the client's own retransmission ends the silence while the connection is still open. The next thing to try is to count such a connection as silent until it has acknowledged the receiver's retransmission.

**Tests.** `lab/checks/receivers/run ETG --seed SEED SCENARIO`. The expected failures excuse an excess of 10 s, or 19 s in `retries-chaos-bucket`, and so not the second backoff.
