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
- **With a limit by size, retention deletes early**, but never more than half of what it has held. Without that bound, another program
  that fills the disk would wipe the store.
- **The cluster info is written over in place** if it cannot be replaced. A ballast file was the alternative. It works once, and the
  program that filled the disk takes the freed space first.

## A wrong guess

The page's index first paused at half the reserve, on the view that retention would shrink it. SQLite does not give space back. In the
test on a disk of 24 MB, retention reached its bound and receivers refused for good. The index now pauses before receivers refuse, and
counts its write-ahead log twice and its free pages as room. It does not know the size of the log, so it can still take space that was left for
the output of a backlog. Windows then wait, and nothing is lost.
