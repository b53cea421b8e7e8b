# FE7. With a reach in lines, a file under an unusual name brings old files back

**Status:** fixed

**Found by** [an independent check](../check-of-the-new-features.md), at 1c7037c8.

**How it shows.** The manual lets a file that was seen get any name. After both of these runs, the status said that every error trace is output.

| What happens | Failing traces | Result |
|---|---|---|
| `app.log` is renamed to `app.log.old1`, beside an `app.log.1` from before the store was made. There is no fault | 759 | The old file was read in mid-stream. 81 traces were partial without a mark, and 17 were output twice |
| logrotate's `renamecopy`, which goes by `app.log.tmp`, with random kills and pauses | 1,690 | 22 were never output, 274 twice, and 358 partial without a mark. Without faults, all of 707 were right |

**Cause**, by reading. In `follow_in_lines`, such a name has no rank, and every unknown rotation of the stream ranks above none. With a reach in lines, older rotations and the copies of closed files are never recorded, so they are unknown.
The losses fit a generation that is first seen after its successor, which is then skipped as in [FE1](fe1-rotations-that-count-upwards.md).

**Fix.** That of FE1 records the older files. Besides, `NAME.tmp` counts as a generation if its times fit, and a rotated file that only repeats a generation without a rotated name is its copy.

**Tests.** `lab/checks/scripts/run ETG FE7`, and the last two in `source/tests/rotated_files.rs`.
