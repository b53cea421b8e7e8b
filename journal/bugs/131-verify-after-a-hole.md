# 131. `etg verify` called a sound store wrong once the start of a file was freed

**Status:** fixed

**How it showed.** An independent check punched a hole into each file up to the offset that `etg positions` gave, as the documents advise.

**Cause.** The hole reads as zeros, so the traces from there seemed to have no spans in the streams.

**Fix.** A file that begins with zeros counts as trimmed, as a topic can be, and the command exits with code 4. In protobuf that takes 4 KiB of zeros, since
fewer may be empty records. A smaller hole would free no space.

**Cost.** None.

**Tests.** `cargo test -p etg --test program verify::a_store_is_not_called_wrong`.
