# 1080. On a bucket, a Collector that sends many small requests falls ever further behind

**Status:** fixed

**How it showed.** A real Collector with its defaults sent 50 requests a second, of 2 or 50 kB, to one receiver. The bucket took 30 ms, with a long tail, and nothing failed.
After a minute, traces waited 42 to 73 s, and in two runs of three the Collector's full queue had refused requests. All that was sent was whole. At 25 requests a second, the longest wait was 8.6 s.
Before [920](920-slow-acknowledgements-throttle-a-collector.md) was fixed, and in the release c4ec0c4, about two thirds of those traces were partial and unmarked.

**Cause.** A Collector has ten requests in flight, and a receiver writes every 250 ms, which allows under 40 a second. The fix of 920 writes sooner only for large requests.

**Fix.** A receiver takes all ten requests of a blocked Collector into each write. The longest wait is then 8.5 s, over gRPC and HTTP.

**What remains.** Ten requests in flight still bound the rate: about 80 a second if a write takes 30 ms, and 45 if it takes 100 ms. Only acknowledging before the write could lift that. Beyond it, traces wait, also over HTTP/1 since
[IN2](in2-collector-falls-behind.md), and the Collector's full queue refuses spans.

**Test.** `lab/checks/scripts/run ETG throttled.py`.
