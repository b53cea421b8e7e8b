#!/usr/bin/env python3
"""Kafka is read with TLS and SASL, in sessions of 5 s, while the broker and the nodes are killed. Every trace must be whole. A wrong password or authority must be refused, and no password be logged."""
from common import *
from brokers import Kafka

PASSWORD = "s3cr3t" * 3
for name in ("own", "other"):
    subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", f"/CN={name}", "-out", f"{name}.crt", "-keyout", f"{name}.key"], cwd=HOME, check=True, capture_output=True)
subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=localhost", "-out", "tls.crt", "-keyout", "tls.key", "-CA", "own.crt", "-CAkey", "own.key",
                "-addext", "subjectAltName=DNS:localhost", "-addext", "basicConstraints=CA:FALSE"], cwd=HOME, check=True, capture_output=True)
(HOME / "tls.pem").write_text((HOME / "tls.key").read_text() + (HOME / "tls.crt").read_text())
kafka = Kafka(secured=f"ssl.keystore.type=PEM\nssl.keystore.location={HOME}/tls.pem\nsasl.enabled.mechanisms=PLAIN\nconnections.max.reauth.ms=5000\n"
                      f'listener.name.sasl_ssl.plain.sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required user_etg="{PASSWORD}";\n')
kafka.topic("spans")
os.environ.update(ETG_KAFKA_SECURITY_PROTOCOL="sasl_ssl", ETG_KAFKA_SASL_MECHANISM="PLAIN", ETG_KAFKA_SASL_USERNAME="etg", ETG_KAFKA_SASL_PASSWORD=PASSWORD, ETG_KAFKA_SSL_CA_LOCATION=f"{HOME}/own.crt")
topic, ids = f"kafka://{kafka.secured}/spans", [new_trace().hex() for _ in range(400)]
for wrong in ({"ETG_KAFKA_SASL_PASSWORD": PASSWORD + "x"}, {"ETG_KAFKA_SSL_CA_LOCATION": f"{HOME}/other.crt"}):
    start(ETG, "init", "--streams", topic, "--input", "lines", "--store", HOME / "refused", env={**os.environ, **wrong}).wait(120) or finish(1, f"{list(wrong)} was wrong, and was not refused")
up("--input", "lines", "--collectors", 2, "--assemblers", 2, streams=topic)
time.sleep(4)
for n in range(len(ids) + 5):
    kafka.produce("spans", b"".join([line(ids[n], "first", True)] if n < len(ids) else []) + b"".join([line(ids[n - 5], "second", start=2)] if n >= 5 else []))
    if n == 200:
        stop(kafka.processes[0]), kafka.start(1)
        until(lambda: listens(kafka.ports[0]), 120)
    n % 100 == 50 and os.kill(nodes()[n // 100]["pid"], signal.SIGKILL)
    time.sleep(0.1)
until(lambda: time.sleep(1) or len(output()[0]) == len(ids), 90)
traces, is_logged = output()[0], PASSWORD in (HOME / "log").read_text(errors="replace") + (HOME / "run/nodes.json").read_text()
whole = sum(traces.get(it) == [["first", "second"]] for it in ids)
finish(whole < len(ids) or is_logged, f"{whole} of {len(ids)} traces are whole, and the password is {'' if is_logged else 'not '}logged")
