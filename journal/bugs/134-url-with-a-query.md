# 134. The exporter put its path after the query of a URL

**Status:** fixed

**How it showed.** An independent check gave `--protocol http --to http://h/v1/traces?tenant=a`, and the backend got the tenant `a/v1/traces`.

**Cause.** `/v1/traces` was appended to the text of the URL.

**Fix.** It is appended to the path.

**Cost.** None.

**Tests.** `cargo test -p etg-export the_path_for_traces`.
