# NQ5. `etg cat --checkpoint` skips traces after a loss of power

**Status:** fixed

**Found by** an independent check of losses of power.

**How it showed.** The output was appended to a file. After a loss of power and another run, it lacked 100 of 200 traces.

**Cause.** The checkpoint was synced, and the output was only flushed.

**Fix.** A standard output that is a file is synced before each checkpoint.

**Cost.** One more sync for each checkpoint.

**Tests.** `program`: `cat_resume::no_checkpoint_is_saved_before_the_printed_file_is_durable`.

**What remains.** A program that reads from a pipe must sync its own output.
