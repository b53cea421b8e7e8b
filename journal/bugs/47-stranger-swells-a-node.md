# 47. A stranger takes a small collector or assembler past its budget

**Status:** fixed

**How it showed.** At 64MiB, 8,000 connections a second took a node to 122 MiB despite mutual TLS. Without TLS, 42 connections with 130 calls of 440
tiny headers each took an assembler to 427 MiB.

**Cause.** Every connection left a task that slept for 10 s. And HTTP/2 decoded the headers of all calls that it could read at once, before any was
refused.

**Fix.** That task ends with its connection's entry. Headers are limited to 2 kB, and a connection is read in steps of 512 bytes, 1 ms apart, until
the headers of one of its calls have passed the check. A mere yield between the steps still let a node reach 101 MB.

**Cost.** A new connection between nodes takes a few milliseconds longer, and about 10 with TLS.

**Tests.** `cargo test -p etg-cluster a_flood_of_connections` and `cargo test -p etg --test program many_calls_at_once_with_many_tiny_headers`.
