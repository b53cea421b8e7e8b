# The highest rate at which the target holds

## The questions

One machine carries 2M spans/s, and [12M waited for over a minute](where-the-time-goes.md). Nothing is known of the rates between them, which need more machines.

1. Up to which rate do the sale, the ramp and ten minutes of the incident stay within 10 s, and what gives first above it?
2. What does the loss of a zone cost at that rate?
3. Receivers now have several writes in flight. Does all that they have acknowledged still survive a real loss of power? Two small machines answer that.
