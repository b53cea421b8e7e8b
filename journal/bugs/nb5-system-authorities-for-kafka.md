# NB5. The Kafka exporter does not trust the system's authorities

**Status:** fixed

**Found by** an independent check of the exporters.

**How it showed.** With only `security.protocol=ssl`, the cluster read a broker to which the exporter could not connect.

**Cause.** The vendored OpenSSL does not know the system's file, and only the reading client looked for it.

**Fix.** The settings for librdkafka name that file unless the user gives authorities. That covers `etg verify` and `etg generate` too.

**Tests.** `etg-kafka`: `librdkafka_trusts_the_systems_authorities_unless_others_are_given`.
