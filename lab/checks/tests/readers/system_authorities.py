"""The Kafka exporter does not trust the system's authorities, although the cluster reads that broker by them.

The broker's authority is made the system's in a mount namespace of each process. The only setting is
`security.protocol=ssl`. The control also names the authority in `ssl.ca.location`.
"""

import os
import shutil
import subprocess
import time

from common import CONTROL, HOME, STORE, Kafka, certificates, logged, output, start
from confluent_kafka import Consumer, TopicPartition
from harness import ETG, give_up, new_trace, request, say, span, until, verdict

certificates()
(HOME / "broker.pem").write_text((HOME / "tls.key").read_text() + (HOME / "tls.pem").read_text())
(HOME / "certs").mkdir()
shutil.copy(HOME / "ca.pem", HOME / "certs/ca-certificates.crt")
subprocess.run(["openssl", "rehash", HOME / "certs"], check=True)
kafka = Kafka(
    "listeners=PLAINTEXT://127.0.0.1:9092,CONTROLLER://127.0.0.1:9093,SSL://127.0.0.1:9094 "
    "listener.security.protocol.map=PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,SSL:SSL "
    f"ssl.keystore.type=PEM ssl.keystore.location={HOME}/broker.pem"
)
source, target = (kafka.topic(it).replace("9092", "9094") for it in ("spans", "traces"))
for name in ("SSL_CERT_FILE", "SSL_CERT_DIR"):
    os.environ.pop(name, None)
os.environ["ETG_KAFKA_SECURITY_PROTOCOL"] = "ssl"
if CONTROL:
    os.environ["ETG_KAFKA_SSL_CA_LOCATION"] = str(HOME / "ca.pem")
trusting = ["unshare", "--mount", "sh", "-c", 'mount --bind certs /etc/ssl/certs && exec "$@"', "sh", ETG]
start(*trusting, "up", "--store", STORE, "--run-dir", "run", "--streams", source, "--reach-time", "1s")
producer = kafka.producer()
producer.produce("spans", request([span(new_trace(), error=True) for _ in range(5)]))
producer.flush()
until(lambda: time.sleep(1) or len(output()) == 5, 60) or give_up("the cluster has no output:", logged())
exporter = start(*trusting, "export", "kafka", "--store", STORE, "--to", target, log="exporter")
consumer = Consumer({**kafka.CONFIG, "group.id": "checker"})
consumer.assign([TopicPartition("traces", 0, 0)])
count = len(consumer.consume(5, 60))
say(logged("exporter", count=3))
verdict(count < 5, f"the cluster has read 5 traces over TLS, and the exporter has written {count}")
