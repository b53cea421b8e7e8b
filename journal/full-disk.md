# A full disk

## The problem

An independent check let the log fill a disk of 300 MB. Seven minutes later nothing had been trimmed or output: trimming needs a new
plan, and a plan needs space. Retention has the same flaw, as it records a low watermark before it deletes. After a restart on a full
disk, `etg status` said `stopped` while the nodes ran, because they could not publish their new ports.

## What was chosen

Writers give way in turn as space runs out. `crates/store/src/disk.rs` has the table.

- **Receivers leave a fixed reserve and the size of the log.** A fixed reserve alone lets plans be written, but not the output of a
  backlog in which most traces fail. A receiver does not know how much of the log is still to be output, so it assumes all of it. The price is
  that a log gets half of the free space. On the disk of 300 MB, requests were refused at 149 MB of log.
- **A refusal counts as a full log only if trimming can cure it.** Otherwise it is an outage, in which the clock stands still, so that
  the lookback is not used up for nothing.
- **With a limit by size, retention deletes early**, but never more than half of what it has held. Without that bound, a log that
  grows for a while would wipe the store.
- **The cluster info is written over in place** if it cannot be replaced. A ballast file was the alternative. It works once, and the
  program that filled the disk takes the freed space first.

## A wrong guess

The page's index first paused at half the reserve, on the view that retention would shrink it. SQLite does not give space back. In the
test on a disk of 24 MB, retention reached its bound and receivers refused for good. The index now pauses before receivers refuse, and
counts its write-ahead log twice and its free pages as room. It does not know the size of the log, so it can still take space that was left for
the output of a backlog. Windows then wait, and nothing is lost.

## Who has filled the disk

The bound of one half was meant to protect the store from another program. A second check showed what it really does: another program filled
the disk, and 7,412 of 20,092 traces were deleted before a reader saw them, with no word in the status. Our own test had filled the disk to the
last byte at once, so that the deletion could not even be recorded. With 2 MB left, the same program kept 5 traces of 13.

| Option | Against |
|---|---|
| Never delete early | A disk that is smaller than `--retain-size` would stay full |
| Delete only if `etg` alone is too large for the disk | It would stay full wherever the disk has anything else on it |
| Keep the store at the size that it had when space ran short | New traces would still push out old ones for another program's sake, and a restart forgets the size |
| **Record the most room that there has been, and make up only for `etg`'s own growth** | All of its files must be visited: every 5 minutes, and at each pass during a shortage |

Only the last was built (`store/src/room.rs`). Sizes from the plans would be cheaper, but leave out the log and the page's index, which can be
several times the traces. A first version counted the whole folder of the store, and so took a stranger's file in there for its own.

The price is that space which others take for good is never made up for. Receivers then refuse until someone lowers the limit or frees space,
and the status says so. An early deletion is noted in its low watermark, so the warning outlives the process.

## The lookback, given up for nothing

Once the lookback had become a cache, a check on separate machines let another program fill the disk for 45 s. The receivers reported a limit of one
byte, the planner gave up the whole lookback at once, and 257 traces came out partial and marked. It gained nothing, as no log would have fitted.

Now a receiver keeps its last limit while no trimming could make room, and reports a smaller one only after 10 s, so that it does not follow a disk
that is being filled. We did not try to tell who takes the space, as the leader does for traces: a receiver does not know the store's size, and
a wrong guess would stop the clock for good on a disk that `etg` has filled itself. So a program that fills the disk slowly still shortens the lookback.
