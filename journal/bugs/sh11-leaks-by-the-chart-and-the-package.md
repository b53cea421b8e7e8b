# SH11. Four leaks by the chart and the Debian package

**Status:** fixed

**Found by** an independent check of what is shipped, by reading.

**How it showed.** Rendering the chart confirmed three: all exporters got one backend's headers, `receivers.settings.redact` replaced `settings.redact`, and the documented Ingress had no TLS. The package gave `/etc/default/etg`, where keys go, the mode 644.

**Cause.** There was one secret of variables for all pods. A list in a section or on the command line replaced the file's. TLS came only with a certificate of one's own.

**Fix.** Each exporter can have its own secret, and the chart refuses shared headers that would go to several backends. The lists for redaction add up, in any configuration file. A page with a token gets TLS at its Ingress. The file has the mode 600.

**What remains.** A tool that renders the chart without a cluster cannot look into the shared secret. The receivers' Ingress has TLS only with a `tlsSecret`, since senders follow no redirect.

**Tests.** In `cargo test -p etg --test deploy`, `one_backends_headers_…` and `the_pages_token_crosses_…`. Also `config::tests` of the program, and `deploy/release/check`.
