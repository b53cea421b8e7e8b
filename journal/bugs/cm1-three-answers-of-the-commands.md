# CM1. Three wrong answers of the commands

**Status:** fixed

All three were known from reading and from outside checks, and had no test.

## A stranger poses as a dead node

Without TLS a caller sent the store's ID to whoever listened at a node's port, and believed the answer.

| Option | Outcome |
|---|---|
| Certificates in the run folder | `etg status`, `etg query` and a second `etg up` know only the store, and the run folder may be lost |
| Certificates as an object in the store | It can be damaged, and cannot be made on a full disk. Either would stop a start or turn TLS off |
| A signature on each reply | It must cover the spans too, or a stranger relays to a live node and changes them. That is TLS, written by hand |
| **An Ed25519 key that follows from the manifest** | Chosen. There is nothing to write, copy or renew. A new store has a second random number for it, as the ID is also in readers' checkpoints |

The cost was measured with 436a3c48's `--tls`, three times each and alternately, on a busy machine.

| Run | Plain | TLS |
|---|---|---|
| 4M spans of OTLP in 20 s: CPU of four collectors | 3.5 to 4.0 s | 3.8 to 4.4 s |
| CPU of two assemblers | 2.9 to 3.3 s | 2.9 to 3.5 s |
| Peak memory of a collector | 102 to 103 MB | 107 to 110 MB |
| 4M lines in files, 68 nodes: user time | 0.6 s | 4.1 to 4.8 s |
| Wall time | 0.29 to 0.33 s | 0.52 to 0.63 s |

The first guess for the last two rows was the 256 handshakes. It is 55 ms in each process instead, in which AWS-LC gathers entropy from the CPU's jitter before its first random number.
A program that only asks for eight random bytes takes 31 ms with that, and 2 ms if it is built with `AWS_LC_SYS_NO_JITTER_ENTROPY=1`.

Test: `a_stranger_at_the_port_of_a_dead_collector_…`.

## An assembler out of reach counted as stopped

The lock of a folder and the heartbeat in a bucket already showed most assemblers. Three were missed: a leader that does not follow its streams, which wrote no heartbeat; a standby whose leader is dead; and one whose machine is suspended or cut off.
The heartbeat is now written by every leader in a bucket, which also removes a case. For the other two no evidence can exist. So only a refused connection counts as a stop, and for silence the operator must give `--assume-stopped`.

Test: `nor_while_the_machine_of_an_assembler_gives_no_answer`.

## A removed receiver was called dead

A receiver that senders still use at the end of its drain writes no last report, on purpose, so that traces wait as for a lost one. The status took that silence for a death, although the newest report says that it was draining.
It now lists that receiver as stopped, and warns only while traces wait for it. Traces wait as before. `resize-folder` shows the case only by chance, and two runs of it on f24d91ed did not.

Test: `a_receiver_that_stops_while_senders_still_come_is_not_called_dead`.
