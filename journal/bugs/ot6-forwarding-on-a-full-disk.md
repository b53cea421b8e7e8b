# OT6. `etg up --forward-to` did not start on a full disk without its old run folder

**Status:** fixed

**Found by** an independent check of the operator's tools.

**How it showed.** It exited with "No space left on device".

**Cause.** The exporter's flags are in a file, and the first start did not tolerate a failure to write that.

**Fix.** That one process is started later, as after a crash.

**Test.** `full_disk::an_exporter_whose_flags_cannot_be_written_starts_once_there_is_room`.
