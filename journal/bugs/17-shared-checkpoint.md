# 17. A second exporter to the same host took the first one's checkpoint

**Status:** fixed

**How it showed.** With another path or API key, it sent none of 112 traces and exited with 0.

**Cause.** The default name of a checkpoint is the URL's host and port.

**Fix.** The checkpoint has a salted hash of the path and the headers. Without `--name`, an exporter refuses a checkpoint with another hash,
and says how to go on from it or to begin its own. The exporter of `etg up --forward-to` has a name of its own, `forward-HOST-PORT`.

**Cost.** After a change of token, an exporter without a name must be given one.

**Tests.** `cargo test -p etg --test program an_export_with_another_token`
