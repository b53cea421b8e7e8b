# CN4. A Kafka exporter's sessions fail while one broker is down

**Status:** fixed

**Found by** an independent check of the connectors.

**How it showed.** With one of three brokers down, a restarted exporter stood still for over a minute.

**Cause.** librdkafka reports a refused connection to one address as an error of the consumer, and goes on with the next. Any such error ended the session.

**Fix.** Those errors are passed over, and the timeout decides.

**Tests.** `export::kafka_topics::addresses_of_brokers_that_are_down_end_no_session`.
