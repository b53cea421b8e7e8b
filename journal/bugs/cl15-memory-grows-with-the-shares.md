# CL15. An exporter's memory grows with its shares

**Status:** fixed

**Found by** an independent check of the exporters.

**How it showed.** One process with `--memory 96MiB` took 170 MiB for 32 shares, and 209 MiB for 64.

**Cause.** Each share held a part, a page and a batch beyond the budget. And the stacks of its two threads took 1.2 MB, as the store's large futures were copied onto them many times.

**Fix.** Shares take turns at reading, and give a turn up only with nothing in hand. The store's futures are boxed, all shares use one HTTP client, and the budget allows for each share. Sharing zstd's contexts among threads was a wrong guess, and gained under 10 MiB.

**Cost.** With a small budget and many shares, only two read at once.

**Tests.** `export::shares::one_process_with_many_shares_keeps_to_its_memory`.
