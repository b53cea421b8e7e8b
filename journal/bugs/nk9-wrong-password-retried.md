# NK9. A wrong password for Kafka is retried for ever

**Status:** fixed

**Found by** an independent check of the exporters.

**How it showed.** The exporter still ran after 120 s, and did not exit with code 1.

**Cause.** librdkafka fails a request in the same way for a refused login as for a broker that is down.

**Fix.** After such a failure, the exporter logs in with a client whose events it can read (`kafka/login.rs`). It exits if a broker has refused the credentials or the mechanism, and none has answered.

**Cost.** It exits only after `--timeout`. While the brokers are down, each attempt takes 3 s longer.

**Tests.** `export::kafka::a_wrong_password_ends_the_exporter`, and the case NK9.
