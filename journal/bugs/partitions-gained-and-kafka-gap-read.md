# Two suspected losses with Kafka

**Status:** no loss was found

**Found by** [the check of everything](../check-of-everything.md), once each.

## `partitions-gained`

One of 22 traces was "missing, partial or doubled". On a busy machine the scenario held. With the broker, the producer and the cluster all on one core, 1 of 8 traces was partial.
Its other span was a late record, so nothing was lost. The round of writes that had both spans took 25.5 s to be acknowledged, and the reach is 6 s.

So the likely cause is a producer that broke its reach. That is not proven, since the script times a round and not each span.

## `kafka-gap-read`

Three parts that the check had damaged could not be rebuilt. The check means to spare the parts whose records it has deleted. It lists them once one node has halted, and then runs `etg accept-gap`.

Three runs held, one of them with the first seed, 40851. Two more held that waited only 1 s for the halt, and listed the parts again after `etg accept-gap`.
In one of those, the parts of a further window had appeared in between. The race in the check is therefore real: other assemblers go on after one has halted.
Such a part cannot be rebuilt if it has used cached spans that Kafka no longer has. The failure itself did not recur, so this remains the probable cause.
