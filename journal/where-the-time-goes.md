# Where the time goes at 12M spans a second

## The question

One machine carries 2M spans/s. [The last runs at 12M](twelve-million.md) waited 73 s when calm, and several of their causes have been changed since. Only many machines can say which stage takes the time now,
whether the machines compute or wait, and how long each window waits for its last shard.
