# Some fresh seeds with all operations on files fail

**Status:** open, and not traced to the end.

**Found by** `each_byte_is_accounted_for_whatever_is_done_to_its_file` in `crates/sim/tests/rotation`. Of 2,100 fresh seeds, 9 fail. Run one with `ROTATION_SEEDS_FROM=10145 ROTATION_SEEDS=1`. The test goes by the file system's clock, so a seed may not always repeat.

| Seeds | What happens | What the run shows |
|---|---|---|
| 10145, 15133 | Records are read twice | The start of a copy is freed soon after its original was truncated. The hole probably covers every anchor, so that the copy passes for a new file |
| 10317 | A record is not read | Its newline was the only byte of the next file, which was rotated and deleted before a cut. The line then waits for a minute and a later file |
| 12119 | A loss has no mark | Not examined |
| 10065, 11319, 13029, 13280, 14013 | A mark has no cause | Not examined |

**To avoid the first,** delete or compress a copy whole, and free the start only of the file that is being written.
