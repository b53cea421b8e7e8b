"""What the scripts beside this file share: processes, a bucket, a broker, certificates, Collectors and a backend."""

import atexit
import http.server
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from harness import CACHE, ETG, SCRATCH, background, give_up, listens, option, until
from opentelemetry.proto.collector.trace.v1.trace_service_pb2 import ExportTraceServiceRequest as Request

HOME = Path(tempfile.mkdtemp(prefix=Path(sys.argv[0]).stem + "-", dir=SCRATCH))
CONTROL, started = option("control", 0), []
os.environ.update(TMPDIR=str(HOME))


@atexit.register
def clean_up():
    for process in started:
        stop(process)
    if not os.environ.get("KEEP"):
        shutil.rmtree(HOME, ignore_errors=True)


def start(*argv, log="log", env=None):
    if env is None:
        env = {}
    with open(HOME / log, "ab") as file:
        started.append(
            subprocess.Popen(
                list(map(str, argv)),
                stdout=file,
                stderr=file,
                stdin=subprocess.DEVNULL,
                start_new_session=True,
                cwd=HOME,
                env={**os.environ, **env},
            )
        )
    return started[-1]


def stop(process):
    if process.poll() is None:
        os.killpg(process.pid, signal.SIGKILL)
    process.wait()


def logged(log="log", words=("WARN", "ERROR", "error", "panic"), count=4):
    lines = (HOME / log).read_text(errors="replace").splitlines()
    return "\n".join([it[:330] for it in lines if any(word in it for word in words)][-count:])


def start_bucket():
    (HOME / "s3/traces").mkdir(parents=True, exist_ok=True)
    os.environ.update(
        AWS_ENDPOINT="http://127.0.0.1:9000",
        AWS_ALLOW_HTTP="true",
        AWS_REGION="us-east-1",
        AWS_ACCESS_KEY_ID="madeup",
        AWS_SECRET_ACCESS_KEY="madeupsecret",
    )
    process = start(
        CACHE / "versitygw",
        "--access",
        "madeup",
        "--secret",
        "madeupsecret",
        "--port",
        "127.0.0.1:9000",
        "--quiet",
        "posix",
        HOME / "s3",
        log="bucket",
    )
    until(lambda: listens(9000), 30) or give_up("no bucket")
    return process


BUCKET = start_bucket() if option("bucket", 0) else None
STORE = "s3://traces/shop" if BUCKET else str(HOME / "store")


def etg(*words):
    """Runs a command on the store, and returns its exit code, output and errors."""
    done = subprocess.run(
        [ETG, *map(str, words), "--store", STORE],
        capture_output=True,
        timeout=200,
        cwd=HOME,
        stdin=subprocess.DEVNULL,
        text=True,
        errors="replace",
    )
    return done.returncode, done.stdout, done.stderr


def up(*flags):
    """Starts a cluster. Without --streams, it receives on port 4317."""
    (HOME / "run/nodes.json").unlink(missing_ok=True)
    more = [] if "--collectors" in flags else ["--collectors", 1, "--assemblers", 1]
    more += [] if "--streams" in flags else ["--listen-otlp", "127.0.0.1:4317"]
    process = start(ETG, "up", "--store", STORE, "--run-dir", HOME / "run", *more, *flags)
    until(lambda: (HOME / "run/nodes.json").exists() or process.poll() is not None, 60)
    process.poll() is None or give_up("etg up did not start:", logged(words=[""]))
    "--streams" in flags or until(lambda: listens(4317), 60)
    return process


def nodes():
    return json.loads((HOME / "run/nodes.json").read_text())


def output(*flags):
    """Maps each trace ID to its outputs, each a list of span IDs."""
    traces = {}
    for trace in filter(None, etg("cat", "--format", "lines", *flags)[1].split("\n\n")):
        rows = [it.split("|", 3) for it in trace.split("\n")]
        traces.setdefault(rows[0][0], []).append([int(it[2], 16) for it in rows])
    return traces


def get(path, port=16686):
    """The status, the body (parsed if it is JSON) and the headers. The status is 0 without a whole reply."""
    try:
        connection = http.client.HTTPConnection("127.0.0.1", port, timeout=40)
        connection.request("GET", path)
        reply = connection.getresponse()
        body = reply.read()
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error), {}
    is_json = "json" in reply.headers.get("Content-Type", "")
    return reply.status, json.loads(body) if is_json else body.decode(), reply.headers


def spans_of(body):
    return [it for of in Request.FromString(body).resource_spans for scope in of.scope_spans for it in scope.spans]


class Backend:
    """Accepts every POST, and keeps its body."""

    def __init__(self):
        self.bodies = bodies = []

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_POST(self):
                body = self.rfile.read(int(self.headers["Content-Length"]))
                if len(body) == int(self.headers["Content-Length"]):
                    bodies.append(body)
                    self.send_response_only(200)
                    self.send_header("Content-Length", "0")
                    self.end_headers()

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        server.handle_error = lambda *_: None
        self.port = server.server_port
        self.url = f"http://127.0.0.1:{self.port}"
        background(server.serve_forever)

    def spans(self):
        return [it for body in list(self.bodies) for it in spans_of(body)]

    def ids(self):
        return {it.trace_id.hex() for it in self.spans()}


def certificates():
    """Makes ca.pem, and tls.pem with tls.key, which serve for localhost, 127.0.0.1 and ::1, and for a client."""

    def openssl(words):
        subprocess.run(["openssl", *words.split()], cwd=HOME, check=True, capture_output=True)

    openssl("req -x509 -newkey rsa:2048 -nodes -keyout ca.key -out ca.pem -subj /CN=ca")
    openssl(
        "req -x509 -newkey rsa:2048 -nodes -keyout tls.key -out tls.pem -subj /CN=localhost -CA ca.pem "
        "-CAkey ca.key -addext basicConstraints=CA:FALSE -addext subjectAltName=DNS:localhost,IP:127.0.0.1,IP:::1"
    )
    return openssl


def collector(protocols, exporters, processors=None):
    """A real Collector that receives OTLP by these `protocols`."""
    if processors is None:
        processors = {}
    pipeline = {"receivers": ["otlp"], "processors": list(processors), "exporters": list(exporters)}
    config = {
        "receivers": {"otlp": {"protocols": protocols}},
        "processors": processors,
        "exporters": exporters,
        "service": {"telemetry": {"metrics": {"level": "none"}}, "pipelines": {"traces": pipeline}},
    }
    name = f"collector-{len(started)}"
    (HOME / f"{name}.yaml").write_text(json.dumps(config))
    process = start(CACHE / "sampling-otelcol", "--config", f"file:{HOME}/{name}.yaml", log=name)
    until(lambda: logged(name, ["Everything is ready"]) or process.poll() is not None, 60)
    process.poll() is None or give_up("the Collector did not start:", logged(name, [""]))
    process.log = name
    return process


class Kafka:
    """One real broker, on port 9092."""

    JAVA = [
        "java",
        "-Xmx400m",
        "-XX:TieredStopAtLevel=1",
        "-Dorg.slf4j.simpleLogger.defaultLogLevel=error",
        "-cp",
        f"{CACHE}/kafka-4.4.0/*",
    ]
    CONFIG = {"bootstrap.servers": "127.0.0.1:9092", "log_level": 0}

    def __init__(self, more=""):
        from confluent_kafka.admin import AdminClient

        settings = f"""process.roles=broker,controller node.id=1 controller.quorum.voters=1@127.0.0.1:9093
            controller.listener.names=CONTROLLER listeners=PLAINTEXT://127.0.0.1:9092,CONTROLLER://127.0.0.1:9093
            log.dirs={HOME}/broker offsets.topic.num.partitions=1 offsets.topic.replication.factor=1
            transaction.state.log.replication.factor=1 transaction.state.log.min.isr=1
            transaction.state.log.num.partitions=1 log.cleaner.dedupe.buffer.size=8000000 {more}"""
        (HOME / "kafka.properties").write_text("\n".join(settings.split()))
        subprocess.run(
            [*self.JAVA, "kafka.tools.StorageTool", "format", "-t", "q1Sh-9_ISia_zwGINzRvyQ", "-c", HOME / "kafka.properties"],
            check=True,
            capture_output=True,
        )
        self.start()
        self.admin = AdminClient(self.CONFIG)

    def start(self):
        self.process = start(*self.JAVA, "kafka.Kafka", HOME / "kafka.properties", log="kafka")
        until(lambda: listens(9092), 120) or give_up("Kafka did not start")

    def topic(self, name, partitions=1):
        from confluent_kafka.admin import NewTopic

        self.admin.create_topics([NewTopic(name, partitions, 1)])[name].result(60)
        time.sleep(1)
        return f"kafka://127.0.0.1:9092/{name}"

    def producer(self, **more):
        from confluent_kafka import Producer

        return Producer({**self.CONFIG, "enable.idempotence": True, "sticky.partitioning.linger.ms": 0, **more})
