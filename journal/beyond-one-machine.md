# What gives first beyond one machine, in version 16

## The questions

One machine of 32 cores carries 2M spans/s with its senders and its bucket. There, a file for opened records, cheaper looks and the exclusion of starved nodes end the growing waits. It cannot answer these:

1. With those changes, what gives first in the sale and the incident at 6M spans/s, when each shard calls 36 collectors over a real network? That takes about 200 cores.
2. With the finished changes, what is the highest rate up to 12M that keeps 10 s, and what does a lost zone cost? That takes up to twice as many.
