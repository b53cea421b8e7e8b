# A security review

By someone who had written none of the code: reading it, then attacking the real program on loopback with hand-made spans,
a scripted broker, and a second user. What is a limit of the design went into [docs/security.md](../SECURITY.md).

## Found and fixed

"Run" means that the attack, or its test, was seen to work on the program before the fix.

| | Finding | Shown by | Test |
|---|---|---|---|
| High | Any service could take `etg query` past its budget, and again at each restart. 18 MB of lines with empty tags took 630 MB of 512, and one span of 8 MB took 465 MB. Now 107 and 38 MB: a span weighs by its elements too | Run | `query::dense` |
| High | `ssl.ca.location` added to the system's authorities instead of replacing them, so any of those could vouch for a broker | Run | `secrets` |
| High | A new store was readable by all users. Its manifest holds the ID that nodes on loopback ask for, so another user could call them. The ID came from a generator seeded by the clock. `etg up` had no `--tls` | Run; the seed was read | `shared_machine` |
| Medium | The Kafka exporter printed a password whose name was misspelt | Run | `secrets` |
| Medium | Credentials in `AWS_ENDPOINT_URL_S3` were printed, and those in the OTLP URL appeared in `--help` | Run | `secrets` |
| Medium | A stream named `../x` in the manifest made collectors read outside their folder, into the store | Run | `streams`: `no_name_leads_out_of_the_folder` |
| Medium | 512 connections with no token kept everyone out of `etg query` | Run | `query::access` |
| Medium | `ssl.` and `sasl.` settings without `security.protocol` silently meant plain text | Read | `secrets` |
| Low | Other sites could make a browser send searches to `etg query`, and time them | Run, with a browser's headers | `query::access` |
| Low | A broker chose SCRAM's rounds, from 1 to four billion | Read | `kafka`: `security` |
| Low | Seven bytes of snappy reserved 4 GB of address space | Run | `kafka`: `batch` |
| Low | Drafts of the bookmark and of `nodes.json` were written through links | Run, for the bookmark | `shared_machine` |
| Low | The chart gave exporters the nodes' key. The guide's `tls` folder could reach git or the image's build stage | Read | `deploy`, for the chart |

## Found and left

- A zstd batch of 33 kB that unpacks to 1 GiB took a collector to 27 MB with a window of 2 MiB, and to 156 MB, of 64 MiB, with one
  of 128 MiB. Refusing large windows would let one lawful batch stop a stream for good, which is worse. (Since then such a batch
  waits for a collector with enough memory: see [bugs.md](bugs.md#known-defects-closed-later).)
- A fetch reply of 96 MB of empty topics took a collector to 1.6 GB. It takes the broker itself, which can stop the work anyway.
- A 500 kB resource over 2,000 tiny error spans made 481 MB of parts. To drop such spans would break the first promise.
- Another user could listen on a dead collector's port, and was called. `SO_REUSEADDR` is what lets a node be started by hand.
- The metrics port answers to any `Host`, as scrapers use names that it cannot know.

## What held

- **Run:** protobuf nested 400,000 deep and groups 500,000 deep, through `up`, `cat` and `query`. JSON nested two million deep.
  Licences and sources, with `cargo-deny`: all permissive. No locked version is affected by an advisory in RustSec's
  database as of August 2026, by a script's comparison; newer advisories were not at hand.
- **Read, with the tests that exist:** mutual TLS, and the bounds on strangers and messages. The token's comparison, the check of
  `Host`, the CSP. The page makes only text nodes, and its files are compiled in, so there is no path to traverse. SQL takes
  parameters, and search terms are hashes. Logs and terminals get defused text. Stored objects unpack to 256 MiB at most. Spill
  files have no name, the index has mode 700, keys 600. The types that hold Kafka's and OTLP's secrets have no `Debug`. The OTLP
  exporter follows no redirect. Pods run without root or capabilities, on a read-only root.
- **A wrong guess:** that a list's length in a broker's reply could abort a collector with a few bytes. The library checks it.

## Not done

No new fuzzing, and no look inside librdkafka or OpenSSL. The image was not built,
and its base images are named by tag, not by digest.

## A second review

By another reader, of what had changed since, with attacks on the real program and a real Kafka. Each finding was seen before
its fix, and the same attack was run again after it.

| | Gave way | Now | Test |
|---|---|---|---|
| High | Without TLS, and without the store's ID, two connections a second with calls that never end held all of a collector's places. No trace came out in 25 s | The ID and the protocol, now 3, are headers, and are checked before a message is read | `a_stranger_is_refused_before_*` |
| High | Likewise, one request of 1 MB of empty blocks took a 64MiB collector to 109 MB | The same: 20 MB | `a_message_that_is_a_hundred_times_*` |
| High | Any producer could stop all output. Nine zstd batches of 1 MB, each with 30 GB of keys, made every scan outlast its connection and start anew. Nothing came out in 76 s | A scan answers after 64 MiB of keys and headers: all out in 41 s | `a_scan_answers_after_a_bounded_*` |
| Low | Any reader of a store's folder could lock it, and `etg up --follow` then hung without a word, even at SIGTERM | It goes on without the lock | `a_reader_who_keeps_the_store_locked_*` |

Four older tests in `hostile` would no longer have reached the limits on messages. Each now runs as before, and again with the ID.

**Left, and in [docs/security.md](../SECURITY.md).** A listener on a stopped cluster's port made `etg up` without `--follow`
refuse, and was sent the store's ID. A batch of 4 kB with a zstd window of 128 MiB holds up a small collector, as designed.
By reading: one batch that takes over 7 s to unpack could still stall a stream, and a caller with the ID can still exhaust memory.

**Held, when run.** 720 calls, 12 at a time, with extreme streams, cursors and `until`: no panic, 18 MB, and all traces came out. Escape
sequences in a stream's name, through the log and `halt` to `etg status`. 30 GB of values in one batch: 24 s and 37 MB. The broker
itself refused a window of 256 MiB. **By reading:** a call that gives way holds no lock and has taken no block; `etg query`'s guard,
the metrics port and Kafka's settings are as the guide says.

**Not done.** No fuzzing, and the fuzz targets do not vary `until` or `Measure`. The OTLP parsers, the page, the exporters, the chart
and the dependencies were not looked at again.
