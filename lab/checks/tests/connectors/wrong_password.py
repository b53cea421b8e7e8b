"""The broker refuses the Kafka exporter's password. It should exit with 1. The control has the right one, and exits with 0."""

from common import CONTROL, HOME, STORE, STREAMS, Kafka, etg, files, line, logged, start, up
from harness import ETG, now, say, until, verdict


class Guarded(Kafka):
    def start(self, id):
        file = HOME / f"{id}.properties"
        file.write_text(
            file.read_text()
            .replace("\nlisteners=", "\nlisteners=SASL://127.0.0.1:9099,")
            .replace("protocol.map=", "protocol.map=SASL:SASL_PLAINTEXT,")
        )
        super().start(id)


files(1)[0].write(line("a1", error=True))
up("--streams", STREAMS).wait(60)
kafka = Guarded(
    1,
    "sasl.enabled.mechanisms=PLAIN\n"
    "listener.name.sasl.plain.sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required "
    'user_etg="madeup";\n',
)
kafka.topic("out")
(HOME / "client").write_text(
    f"security.protocol=sasl_plaintext\nsasl.mechanism=PLAIN\nsasl.username=etg\nsasl.password={'madeup' if CONTROL else 'mistyped'}\n"
)
exporter = start(
    ETG, "export", "kafka", "--store", STORE, "--to", "kafka://127.0.0.1:9099/out", "--kafka-config", HOME / "client", log="exporter"
)
until(lambda: exporter.poll() is not None, 120)
say(logged("exporter"), etg("status")[1])
verdict(exporter.poll() != (0 if CONTROL else 1), f"after {now():.0f} s the exporter's exit code is {exporter.poll()}")
