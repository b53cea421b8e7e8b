# No leader election, and no replication of our own

**Problem.** Someone has to decide where windows are cut, and each part must be written once, while nodes die, pause
and come back.

## Options

1. **Raft among the assemblers.** A log, a disk on each node that matters, a majority that must be alive, and membership
   changes. All of it to agree on a few numbers five times a second.
2. **A lease in etcd or Kubernetes.** Less code, one more system. And a lease alone is not safe: a holder that was paused
   past its expiry still writes, so the store would have to fence it anyway.
3. **Fixed windows, so that nothing needs deciding.** But then windows cannot be short when live and long when catching
   up, nor have more shards in a burst, and someone must still record byte offsets for a restart.
4. **Let the store decide.** Plan N is one object, created if absent. Whoever creates it has decided window N, and anyone
   else reads it and goes on from there. A part depends only on its plan and the streams, so it does not matter who
   writes it. **Chosen.**

The fencing that option 2 needs is the whole of option 4. What remains of leadership is thrift: the first assembler
that answers a probe and is not stuck does the planning. When two think so, blocks are scanned twice until they hear
from each other. One assembler out of any number is enough to go on.

## Who carries what

| Need | On many machines | On one |
|---|---|---|
| Spans are kept, and can be read again | Kafka's replicated log | The files |
| Output is durable; of two writers one wins | An S3 bucket and its conditional write | A folder: `link` fails if the name exists, and `fsync` |
| Dead nodes are restarted | Kubernetes or systemd | `etg up` |

A folder needs two things that a bucket does not. A file is visible before its name is durable, so whoever shows an
object or builds on it syncs its folder first, rather than trusting that the writer lived to do so. And a folder that
was unmounted looks like an empty store, so a write checks that the manifest is there, before and after.
