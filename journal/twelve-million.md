# 12M spans a second on many machines

## The questions

One machine of 32 cores carries 2M spans/s together with its senders and its bucket, and no more. It cannot answer these:

1. At 12M spans/s in three zones on the long-tailed bucket, with 15% of traces failing, is each at the backend and on the page within 10 s? If not, what gives first?
2. Does that hold for ten minutes, so with a full lookback, and when a zone is lost?
3. What does calm traffic cost at that rate?
4. Does a folder store keep all that it has acknowledged through a real loss of power, and does a real partition between zones cut a trace short? A few small machines are enough for that.
