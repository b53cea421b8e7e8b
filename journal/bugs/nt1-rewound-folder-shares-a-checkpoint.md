# NT1. The export of a rewound folder uses its store's checkpoint in Kafka

**Status:** fixed

**Found by** an independent check of the operator's tools.

**How it showed.** 348 of the folder's 924 traces never arrived, and the store's own exporter then exited.

**Cause.** The folder had the store's ID, and so its transactional ID and its checkpoint's key. And any stand-in for a plan passed for any history.

**Fix.** The folder's manifest has a `rewound_id`, which takes the ID's place in Kafka. The ID itself must stay, as the keys of traces are derived from it. A stand-in that knows the lost plan's checksum passes only for that.

**Cost.** The folder is sent whole, also the traces that the store's exporter had sent before the rewind.

**Tests.** `export::kafka_topics::a_rewound_folder_and_its_store_have_a_checkpoint_each`, and the case NT1.

**What remains.** A folder that an earlier release has made has no such ID, and still needs a `--checkpoints-topic` of its own.
