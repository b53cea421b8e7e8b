# The open points of security at 57fcce70

**Status:** none is a broken promise. What had never been tried was tried, and showed no bug

**Found by** going through the manual's limits and [the open work](../open-work.md).

## Limits

Each is stated in [the manual](../../SECURITY.md), with what to do about it.

| Point | Why it stays |
|---|---|
| Without TLS, a user who can read the manifest can ask for any span | A new store has mode 750, and whoever can read it has its traces, and usually its log, anyway. The ways in which the ID reached other users, by logs and a checkpoint, were bugs and are fixed |
| Without TLS, any user can take the port of a node that is down, and forge spans | It is a real exposure on a shared machine. A caller would have to authenticate the node, which is what `--tls` does. Reserving ports with `SO_REUSEPORT` would keep other users out only while `etg up` runs, and would let two nodes listen on one port in silence. That was judged on paper |
| The page and the OTLP port are open on loopback | An SDK with default settings sends no token, and `etg up` without flags must take its spans. Both ports take a token file. Web sites are kept out |
| Metrics are open everywhere | Probes and scrapers come without credentials. They have no span, and `no_credential_of_a_running_cluster_…` finds no secret in them |
| The chart has no NetworkPolicy | It cannot know which pods send, scrape or read. An option for one would be a feature |
| Tokens have no rate limit | A random token cannot be guessed at any rate. Behind a load balancer all clients have one address, so a limit would let a stranger lock the senders out |
| In a pipe, `etg cat` and `etg show` do not escape control characters | Lines are promised byte for byte, and a pipe to `less` cannot be told from one to a program. At a terminal they are escaped |
| Spans from Kafka or files are not redacted | They are stored before `etg` sees them. `etg up` refuses the flags there, so nobody is misled (`a_redaction_that_would_not_happen_is_refused`) |
| `cargo deny` ignores three advisories | Two only say that a crate is unmaintained. The third takes an SQLite database that someone else has written, and `etg` opens only its own temporary ones. The advisories themselves were not at hand, so this rests on the reasons in `deny.toml` |

## What had not been tried

Each ran once, on the real program at b15f2f04.

| What | How | Result |
|---|---|---|
| The readers of `etg migrate` | 1,000 of the checked-in stores of versions 1, 2 and 5, each with one object cut short or changed at random. In most, the content was changed and compressed again, so that the frame was valid | 768 were refused with a message, and 232 migrated. None crashed or hung. What those 232 held was not compared |
| Saved tables and the page's index | 40 starts of a cluster, each with up to three objects of the tables and the one file of the index changed in those ways | No panic. Each time the page had a new trace, and the 40 old ones that were asked for |
| Unsigned bodies on a bucket with TLS | A cluster that receives OTLP on versitygw with a private authority, through a kill | All 40 traces |
| `etg migrate` with Kafka | By the independent check of the operator's tools, on an earlier commit | Versions 1, 2 and 5 migrated |

These changes were blind, and no fuzzer that follows coverage has run on those readers. Other programs' JSON is still not fuzzed, and no cloud's own bucket was within reach.
