# 135. The index left out a large span with deeply nested maps

**Status:** fixed

**How it showed.** In the check of promise X46, a span of 16 MiB whose one attribute was 25 maps deep made its trace a 404.

**Cause.** The estimate of its decoded size stopped at a depth that the decoder passes, and took all below for empty attributes.

**Fix.** The estimate goes as deep as the decoder.

**Cost.** None.

**Tests.** `cargo test -p etg --test program deeply_nested_maps`.
