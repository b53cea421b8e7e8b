# SH4. One command as root keeps the service from starting

**Status:** fixed

**Found by** an independent check of what is shipped.

**How it showed.** After root had run `etg reconfigure` or `etg export`, the service could not read or write what those had left in its store.

**Cause.** Files belong to whoever makes them.

**Fix.** Root makes files as the owner of the store's folder (`ownership.rs`). It keeps its own rights: becoming that user would not work, as systemd closes the folder above to all but root.

**Cost.** Other files of that command, such as a new folder for `--index`, belong to that user too.

**Tests.** `cargo test -p etg --test program what_root_writes`, which needs root.
