# NV4. A whole trace is held if a client leaves a proxy during a download

**Status:** fixed in version 15

**Found by** an independent check of the core.

**How it showed.** Envoy's span had 200 and the flag `DC`, and its only upstream span had succeeded in 5 ms. The trace waited 62 s, and was marked.

**Cause.** `hold/src/served.rs` lets no quick success end a proxy's wait, as that may be a call for authorization. By reading, this came with 20415443.

**Fix.** A quick success ends a proxy's wait too if the proxy has a status of success, as it has then begun to pass a reply on. See [which spans to await](../which-spans-to-await.md).

**Tests.** The case NV4, and the hold's `a_proxy_whose_client_leaves_during_a_download_awaits_no_further_attempt`.
