# 65. Removing the last error rule from the file did nothing, and nodes then refused the file

**Status:** fixed

**How it showed.** `etg --config FILE reconfigure` said that nothing changes.

**Cause.** A setting that is absent or empty counted as not given, and so was kept. For a node, it means the default.

**Fix.** With a file that names the streams, `etg reconfigure` starts from the settings that a node takes from that file. That also covers
silent peers, the hold, the lookback and the reach.

**Cost.** With such a file, a setting that was changed by a flag alone goes back to the file's or the default, as the command's "before" and
"after" show.

**Tests.** `cargo test -p etg --test program what_is_taken_out_of_the_file`
