# CO13. After the topic grows, a late record is in another partition than its trace

**Status:** a stated limit

**Found by** an independent check of the exporters.

**How it showed.** The topic grew from 2 to 4 partitions, and half of the late records went elsewhere.

**Cause.** A key's partition depends on the present number of partitions.

**Tests.** The case CO13 is expected to fail. With `demand=warning`, it demands the warning of the next session.

**What remains.** Two fixes were weighed on paper, and none was built. Keeping the first number for ever would leave new partitions unused, and break the promise that keys are partitioned as by the Java client. Using the number at the trace's time needs the window of a late record's trace, which the exporter is not given, and a history of the numbers in its checkpoint.

**Why no fix keeps both promises.** Take a key that the Java client puts into partition 0 of 2, and into partition 2 of 4. Its trace is in partition 0 when the topic grows.
A late record in partition 2 is not behind its trace. One in partition 0 is not where a consumer computes it from the key. So the second option above breaks that promise too, and any fix only chooses the other one to break. Every keyed producer of Kafka chooses as the exporter does.
The pieces of one trace are of no use apart, so [they do stay together](nk7-pieces-in-several-partitions.md).
