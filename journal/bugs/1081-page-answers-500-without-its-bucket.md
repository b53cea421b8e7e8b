# 1081. The page answers 500 while its bucket is unavailable

**Status:** fixed

**How it showed.** While the bucket answered every request with 503, Jaeger's API gave 500 for 17 traces. That included a server which had just started, for which the manual promises 503 with `Retry-After`.
A client takes a 500 for a defect, and does not retry.

**Fix.** An unavailable store gives 503 with `Retry-After`.

**Test.** `lab/checks/receivers/run ETG page-bucket-away`.
