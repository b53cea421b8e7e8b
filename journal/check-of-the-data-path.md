# A check of the new data path

An independent check of R73 to R81 in [the list of promises](../lab/checks/PROMISES-receivers.md#added-after-8895fbfb), and of the older ones on which the same changes bear.
It used development builds on 32 cores whose load was between 60 and 250, so waits that are a second or two too long are unconfirmed. Receivers took up to about 60,000 spans a second, and mostly 3,000.

## Runs

| Build | Scenarios | Seeds |
|---|---|---|
| Receivers' calls, before they reached main | 26 on buckets | 211472599, 533463002 |
| 60fa3e09 | 35 of span metrics, the page and senders, and 5 of streams | 719712215, 253599682, 690869 |
| Shared exporters, before they reached main | 17, with upgrades from c4ec0c4, and 2 of streams | 60548991, 253599682, 383628 |
| The sampled class, likewise | 4 | 501778900 |
| One key for each trace, likewise | 11 | 290252345 |
| Shards that follow the load, likewise | 17 | 157597555 |
| f06f837b | 46, with upgrades from 8895fbfb, and 26 of `load/` | 296307789 |
| c5662ae2 | 24, with upgrades from both, 2 of streams, and 39 reproductions of earlier findings, which all passed | 263032863, 548235710, 961284520, 809526 |

## What held

No output trace was lost, healthy, doubled, changed or unsorted, and none lacked a span that the lookback owes it, but for the stopped logs below.

- **Span metrics** were exact in every series and bucket, and never fell, through kills, a sleeping leader, and a fifth of the requests sent again.
- **Receivers** that could not be called, failed while they could not, slept across a trim or were supplanted lost no request. The span metrics show that for healthy ones too.
- **Shards** whose number changed during takeovers, and nodes with an old or an empty disk.
- **Shared exporters** delivered every span through kills, pauses, raised shares and a backend that was away for longer than `--retain`. The longest delay was 7.4 s.
- **The page** gave, listed, counted and found the output, with its own index, an old one or none.
- **Sampled traces** were exact, whole and once. Exporters do not send them.

## What broke

| Case | What showed | Since |
|---|---|---|
| `exporters-shared` | Other records between a trace's fragments in Kafka | Fixed since: [871](bugs/871-shares-interleave-pieces.md) |
| `upgrade-*` from 8895fbfb, node by node | All old nodes exit, or halt and advise giving data up. Assemblers of c4ec0c4 halt too | Open: [870](bugs/870-upgrade-from-11-stops-all-nodes.md) |
| `shards-follow-load`, `overlapping-writes` | Waits of up to 13.6 s | Open: [872](bugs/872-waits-on-a-long-tail.md) |
| `declared-failover-pause` | A receiver that woke with a write in flight made traces wait 26 s, and 52 s at f06f837b | Changed by 76cbce4b, and held at c5662ae2 with another seed. [702](bugs/702-wake-on-a-slow-bucket.md) is left |
| `receiver-replies-lost` | 44 s, where 35 s are promised | Changed before d3fd24e8, and held likewise |
| `workers-lose-bucket` | One window a second added a second to every wait, so a takeover took 10.4 s | Changed by caacbf65, and held likewise |
| `full-log-unattended`, `backend-fills-disk` | The log stops, with acknowledged errors in it | Bug 105, as before |
| `copy-beyond-small-log`, `backend-fills-disk-late` | **39 of 9,307 traces were partial and unmarked** at c5662ae2, beyond the lookback | Bug 620. A build with its fix, which was not on main, marked them all |
| Overlapping faults of receivers | Whole traces waited up to 209 s, and the status said so for over 45 s (R28) | Bug 157. 8895fbfb does the same in `close-calls-cut`. R28 is not an expected failure |

Unconfirmed, and not expected failures: 11.1 s in `huge-job`, 11.5 s in `copy-beyond-small-log`, 2.4 s too long in `repair-bucket`, one acknowledgement of 2.1 s in `tail-calm`, and one `flowing` before a wait of 12 s in `timeout-burst`.

## Where the check was wrong

The producers of streams write truncated records, and nothing can know whose spans those had. So `near_gap` is right. [The review](../lab/checks/REVIEW.md#changes-for-the-new-data-path) lists each replaced rule.

## Not run

- Any commit after c5662ae2, and so one key for each trace together with the other changes. The three reproductions with outages of 400 s or more.
- `lab/checks/run` as a whole, and most of the streams' scenarios, with Kafka's faults. Real Collectors and SDKs, `losses/`, `ports/`, TLS and a loss of power.
- Notifications (R82), redaction (R83), `etg upgrade`, `etg migrate`, dimensions and limits of span metrics, and policies other than latency and an attribute.
- More than about 60,000 spans a second. Nothing shows that writes really overlapped, or that a new page started from the store's copy of the index.
