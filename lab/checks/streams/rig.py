"""One scenario's processes, faults and readers. It runs in network and PID namespaces of its own, so ports are fixed and nothing outlives it."""
import glob, http.client, http.server, itertools, json, multiprocessing, os, pickle, random, shutil, signal, socket, struct, subprocess, threading, time, traceback, types
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
import otlp, traffic

os.environ["GRPC_ENABLE_FORK_SUPPORT"] = "0"  # or the backend's threads start again in each child, and may abort it before it has become etg
now = time.monotonic
BUCKET, SLOW_BUCKET, SINK, QUERY, BROKERS, COLLECTORS, ASSEMBLERS, METRICS = 23000, 23001, 23002, 23003, 23010, 23100, 23200, 400
BUDGETS = {"64MiB": 64 << 20, "128MiB": 128 << 20, "256MiB": 256 << 20, "512MB": 512_000_000}


class CannotRun(Exception):
    pass


def until(condition, seconds, step=0.1):
    deadline = now() + seconds
    while not (result := condition()) and now() < deadline:
        time.sleep(step)
    return result


def get(port, path, timeout=10):
    try:
        connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
        connection.request("GET", path)
        reply = connection.getresponse()
        return reply.status, reply.read(), reply.headers
    except (OSError, http.client.HTTPException):
        return 0, b"", {}


def listens(port):
    with socket.socket() as it:
        it.settimeout(1)
        return it.connect_ex(("127.0.0.1", port)) == 0


def send(pid, number):
    try:
        os.kill(pid, number)
    except ProcessLookupError:
        pass


def split(data, is_framed):
    """The whole traces at the start of `cat`'s output, each a list of lines or records, and how many bytes they take."""
    if not is_framed:
        end = data.rfind(b"\n\n")
        return ([it.split(b"\n") for it in data[:end].split(b"\n\n")], end + 2) if end >= 0 else ([], 0)
    traces, trace, at, end = [], [], 0, 0
    while at + 4 <= len(data) and (after := at + 4 + struct.unpack_from(">I", data, at)[0]) <= len(data):
        if after == at + 4:
            traces, trace, end = traces.append(trace) or traces, [], after
        else:
            trace.append(data[at + 4:after])
        at = after
    return traces, end


def scan(data, at, is_framed):
    """Whether a trace ends after `at`, and where to go on. So a large trace is not parsed again for each piece of it."""
    if not is_framed:
        return len(data) - 1, data.find(b"\n\n", at) >= 0
    has_end = False
    while at + 4 <= len(data) and (after := at + 4 + struct.unpack_from(">I", data, at)[0]) <= len(data):
        at, has_end = after, has_end or after == at + 4
    return at, has_end


def id_of(item, input):
    return item[:item.find(b"|")].decode(errors="replace") if input == "lines" else (otlp.json_spans_of if input == "otlp-json" else otlp.spans_of)(item)[0][0]


class Node:
    """A process that is restarted when it dies. Its group ID lets the firewall cut it off."""
    groups = itertools.count(5000)

    def __init__(self, rig, name, role, argv, port=None, budget=None, reader=None):
        self.rig, self.name, self.role, self.argv, self.port, self.budget, self.reader = rig, name, role, argv, port, budget, reader
        self.group, self.lock, self.held, self.process, self.is_gone = next(self.groups), threading.RLock(), 0, None, False
        self.start()
        rig.nodes.append(self)

    def start(self):
        with open(f"{self.rig.c.folder}/{self.name}.log", "ab") as log:
            log.write(b"--- started at %.1f\n" % self.rig.clock())
            log.flush()
            self.process = subprocess.Popen(self.argv, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE if self.reader else log, stderr=log,
                                            group=self.group, start_new_session=True, cwd=self.rig.c.folder)
        self.pid, self.since = self.process.pid, now()
        if self.reader:
            self.thread = self.rig.background(self.reader, self.process.stdout)

    def kill(self):
        with self.lock:
            self.rig.weigh(self)
            if self.process:
                try:
                    os.killpg(self.pid, signal.SIGKILL)
                except ProcessLookupError:
                    pass
                self.process.wait()
            self.process = None

    def remove(self):
        with self.lock:
            self.is_gone = True
            self.kill()

    def watch(self):
        with self.lock:
            if self.process and self.process.poll() is not None:
                code, self.process = self.process.returncode, None
                self.rig.record["exits"].append((self.name, self.role, code, now(), self.rig.tail(self.name)))
                self.is_gone |= code == 3 or code == 0 and self.rig.is_ending
                code and self.rig.say(self.name, "exited with", code, self.rig.tail(self.name))
            if not self.process and not self.held and not self.is_gone and now() > self.since + 1:
                self.start()


class Rig:
    def __init__(self, c):
        self.c, self.rng, self.began, self.nodes, self.is_ending, self.is_calm = c, random.Random(c.seed + 2), now(), [], False, threading.Event()
        self.record = {"exits": [], "faults": [], "peaks": {}, "follows": {"output": [], "late": [], "checkpoint": []}, "printed": {}, "snapshots": [], "probes": [],
                       "received": [], "notes": [], "settings": [], "sizes": [], "stalls": [], "verify": [], "began": self.began,
                       "config": {key: it for key, it in vars(c).items() if not callable(it)}}
        self.cuts, self.cut_lock, self.damage_lock, self.restart_lock, self.failure = [], threading.Lock(), threading.Lock(), threading.Lock(), None
        self.is_framed, self.seen, self.is_flaky, self.is_failing, self.ends = c.input == "otlp-proto", [], False, False, []

    def clock(self):
        return now() - self.began

    def say(self, *words):
        print(f"[{self.clock():6.1f}]", *words, flush=True)

    def broken(self, promise, text):
        self.say("BROKEN", promise, text)
        self.record["notes"].append((promise, text))

    def tail(self, name):
        return " / ".join(Path(f"{self.c.folder}/{name}.log").read_text(errors="replace").strip().split("\n")[-2:])[-400:]

    def background(self, work, *args):
        def guarded():
            try:
                work(*args)
            except Exception:
                self.failure = traceback.format_exc()
                self.say(self.failure)
        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        return thread

    def etg(self, *words, streams=False, timeout=240):
        try:
            done = subprocess.run([self.c.etg, *words, "--store", self.store] + ["--streams", self.c.streams_at] * streams,
                                  capture_output=True, stdin=subprocess.DEVNULL, timeout=timeout)
            return done.returncode, done.stdout, done.stderr.decode(errors="replace")
        except subprocess.TimeoutExpired:
            return None, b"", f"no answer in {timeout} s"

    def of(self, *roles):
        return [it for it in self.nodes if it.role in roles and not it.is_gone]

    # What the cluster stands on

    def start_services(self):
        c = self.c
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        self.firewall(True)
        os.makedirs(f"{c.folder}/tmp")
        for it in ["tmp", "store"] * c.small_disk:
            os.makedirs(f"{c.folder}/{it}", exist_ok=True)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", f"{c.folder}/{it}"], check=True)
        os.environ.update(TMPDIR=f"{c.folder}/tmp", AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="testsecret", AWS_REGION="us-east-1", AWS_ALLOW_HTTP="true",
                          AWS_ENDPOINT=f"http://127.0.0.1:{SLOW_BUCKET if c.latency or c.flaky else BUCKET}", NO_PROXY="*", no_proxy="*")
        self.store = self.objects = f"{c.folder}/store" + "/store" * c.small_disk
        self.background(self.supervise)
        if c.bucket:
            self.store, self.objects = "s3://bkt/store", f"{c.bucket_root}/bkt/store"
            os.makedirs(f"{c.bucket_root}/bkt")
            Node(self, "bucket", "bucket", [c.versitygw, "--access", "test", "--secret", "testsecret", "--port", f"127.0.0.1:{BUCKET}", "--quiet", "posix", c.bucket_root], BUCKET)
            (c.latency or c.flaky) and self.background(self.delay_bucket)
            if not until(lambda: listens(BUCKET), 30):
                raise CannotRun("the bucket did not start")
        c.streams_at = f"{c.folder}/streams"
        if c.brokers:
            self.start_kafka()
        if not c.kafka:
            for folder in [c.streams_at] + [c.streams_at + "-copy"] * c.copies:
                os.makedirs(folder)
                [Path(f"{folder}/s{n:03}.log").touch() for n in range(c.streams)]

    def delay_bucket(self):
        """A proxy that delays each request. A flaky one also fails some, holds some for long, and loses the replies to some."""
        def relay(source, target, doomed, is_request):
            try:
                while (data := source.recv(1 << 20)) and (is_request or not doomed):
                    if is_request and data[:4] in (b"GET ", b"PUT ", b"HEAD", b"DELE", b"POST"):
                        is_hit = self.is_flaky and not self.is_calm.is_set() and random.random() < self.c.flaky * (3 if data[:3] == b"PUT" else 1)
                        mishap = random.choice(["fail", "fail", "lose", "lose", "hold"]) if is_hit else None
                        if mishap == "fail":
                            source.sendall(b"HTTP/1.1 503 Slow Down\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
                            break
                        doomed += [True] * (mishap == "lose")
                        time.sleep(random.uniform(1, 8) if mishap == "hold" else self.c.latency)
                    target.sendall(data)
            except OSError:
                pass
            for it in (source, target):
                try:
                    it.shutdown(socket.SHUT_RDWR)
                except OSError:
                    pass

        def serve(client):
            with client, socket.socket() as server:
                if server.connect_ex(("127.0.0.1", BUCKET)) == 0:
                    [it.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1) for it in (client, server)]
                    self.background(relay, server, client, doomed := [], False)
                    relay(client, server, doomed, True)
        with socket.create_server(("127.0.0.1", SLOW_BUCKET), backlog=512) as listener:
            while True:
                self.background(serve, listener.accept()[0])

    def start_kafka(self):
        from confluent_kafka.admin import AdminClient, NewTopic
        c, controller = self.c, f"127.0.0.1:{BROKERS}"
        java = self.java = ["java", "-Xms128m", "-Xmx768m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn", "-cp", f"{c.kafka_libs}/*"]

        def start(id):
            roles = "controller" if id == 100 else "broker" if c.brokers > 1 else "broker,controller"
            listeners = [f"PLAINTEXT://127.0.0.1:{BROKERS + id}"] * ("broker" in roles) + [f"CONTROLLER://{controller}"] * ("controller" in roles)
            settings = {"process.roles": roles, "node.id": id, "controller.quorum.voters": f"{100 if c.brokers > 1 else 1}@{controller}", "listeners": ",".join(listeners),
                        "controller.listener.names": "CONTROLLER", "log.dirs": f"{c.folder}/kafka-{id}", "auto.create.topics.enable": "false", "offsets.topic.num.partitions": 1,
                        "offsets.topic.replication.factor": c.brokers, "transaction.state.log.replication.factor": c.brokers, "transaction.state.log.min.isr": min(2, c.brokers),
                        "min.insync.replicas": min(2, c.brokers), "default.replication.factor": c.brokers, "transaction.state.log.num.partitions": 1, "message.max.bytes": 10_000_000,
                        "log.cleaner.dedupe.buffer.size": 8_000_000, "log.index.size.max.bytes": 1_000_000, "replica.lag.time.max.ms": 8000, "group.initial.rebalance.delay.ms": 0}
            Path(f"{c.folder}/kafka-{id}.properties").write_text("".join(f"{key}={it}\n" for key, it in settings.items()))
            subprocess.run(java + ["kafka.tools.StorageTool", "format", "-t", "q1Sh-9_ISia_zwGINzRvyQ", "-c", f"{c.folder}/kafka-{id}.properties"], check=True, capture_output=True)
            Node(self, f"kafka-{id}", "broker" if id < 100 else "controller", java + ["kafka.Kafka", f"kafka-{id}.properties"], BROKERS + id % 100)
        with ThreadPoolExecutor() as pool:
            list(pool.map(start, [100] * (c.brokers > 1) + list(range(1, c.brokers + 1))))
        c.bootstrap = ",".join(f"127.0.0.1:{BROKERS + n}" for n in range(1, c.brokers + 1))
        if not until(lambda: all(listens(it.port) for it in self.of("broker")), 180):
            raise CannotRun("Kafka did not start")
        self.admin = AdminClient({"bootstrap.servers": c.bootstrap, "log_level": 0})
        until(lambda: len(self.admin.list_topics(timeout=60).brokers) == c.brokers, 60)
        topics = [NewTopic("spans", c.streams, c.replicas or c.brokers, config=c.topic), NewTopic("errors", 3, c.brokers, config={"max.message.bytes": "600000"})]
        [it.result() for it in self.admin.create_topics(topics, operation_timeout=60).values()]
        time.sleep(1)
        if c.kafka:
            c.streams_at = f"kafka://{c.bootstrap}/spans"

    def firewall(self, is_first=False):
        """Each connection is marked with the group of the process that opened it."""
        rules = ["add table inet cuts", "add chain inet cuts leaving { type filter hook output priority 0; }", "add chain inet cuts coming { type filter hook input priority 0; }",
                 "add rule inet cuts leaving ct state new ct mark set meta skgid map { %s }" % ", ".join(f"{n} : {n}" for n in range(5000, 6000))] * is_first
        rules += ["flush chain inet cuts coming"] + [f"add rule inet cuts coming {it} drop" for cut in self.cuts for it in cut]
        subprocess.run(["nft", "-f", "-"], check=True, input="\n".join(rules + [""]).encode())

    # The cluster

    def settings(self):
        c = self.c
        out = ["--reach-time", f"{c.reach_time}s", "--lookback", f"{c.lookback}s"] if c.reach_time else ["--reach", str(c.reach)]
        return ["--input", c.input] + out + ["--hold", f"{c.hold}s"] * bool(c.reach_time and c.input != "lines")

    def start_cluster(self, collectors=None, assemblers=None, memory=None):
        c = self.c
        collectors, assemblers, self.memory = collectors or c.collectors, assemblers or c.assemblers, memory or c.memory
        common = ["--streams", c.streams_at, "--store", self.store] + c.log
        follow = ["--stop-file", f"{c.folder}/stop"] if c.kafka else ["--follow"]
        self.record["sizes"].append((now(), {"collector": collectors, "assembler": assemblers}))
        self.say("starting", collectors, "collectors and", assemblers, "assemblers with", self.memory)
        if c.up:
            shutil.rmtree(f"{c.folder}/run", ignore_errors=True)
            self.up_argv = [c.etg, "up", *common, *follow, *self.settings(), *c.retain, "--collectors", str(collectors), "--assemblers", str(assemblers),
                            "--memory", self.memory, "--assembler-memory", self.memory, *["--forward-to", f"http://127.0.0.1:{SINK}"] * c.forward, "--run-dir"]
            return Node(self, "up", "up", self.up_argv + [f"{c.folder}/run"])
        address = lambda port: ["--listen", f"127.0.0.1:{port}", "--metrics", f"127.0.0.1:{port + METRICS}", "--memory", self.memory]
        everyone = lambda port, count: ",".join(f"127.0.0.1:{port + n}" for n in range(count))
        for n in range(collectors):
            streams = ["--streams", c.streams_at + "-copy" * (c.copies and self.rng.random() < 0.5)]
            Node(self, f"collector-{n}", "collector", [c.etg, "collector", *streams, *common[2:], *follow, *address(COLLECTORS + n)], COLLECTORS + n, BUDGETS[self.memory])
        for n in range(assemblers):
            Node(self, f"assembler-{n}", "assembler", [c.etg, "assembler", *common, *c.retain, *address(ASSEMBLERS + n), "--id", str(n), "--collectors",
                 everyone(COLLECTORS, collectors), "--assemblers", everyone(ASSEMBLERS, assemblers)], ASSEMBLERS + n, BUDGETS[self.memory])

    def stop_cluster(self):
        nodes, children = self.of("collector", "assembler", "up"), self.children()
        [self.weigh(it) for it in children]
        for it in nodes:
            it.held += 1
            send(it.pid, signal.SIGSTOP)
        [it.remove() for it in nodes]
        [send(it.pid, signal.SIGKILL) for it in children]

    def children(self):
        """The nodes of `etg up`."""
        try:
            return [types.SimpleNamespace(name=f"{it['role']}-{it['id']}", role=it["role"], pid=it["pid"], port=int(it["addr"].split(":")[1]), group=None, process=True,
                                          metrics=int(it["metrics"].split(":")[1]), budget=BUDGETS[self.memory])
                    for it in json.loads(Path(f"{self.c.folder}/run/nodes.json").read_text()) if it["role"] in ("collector", "assembler")] if self.c.up and self.of("up") else []
        except OSError:
            return []

    def pick(self, role):
        """A node of that role, where "leader" is the assembler that plans. It is never one that the scenario spares."""
        node = self.any_of(role)
        return None if node and node.name in self.c.spare else node

    def any_of(self, role):
        if role == "leader":
            for it in self.of("assembler") + [it for it in self.children() if it.role == "assembler"]:
                if b"\netg_planning 1" in get(getattr(it, "metrics", it.port + METRICS), "/metrics", 0.3)[1]:
                    return it
            role = "assembler"
        return self.rng.choice(self.of(role) + [it for it in self.children() if it.role == role] or [None])

    def weigh(self, node):
        try:
            if node.budget and node.process:
                peak = int(Path(f"/proc/{node.pid}/status").read_text().split("VmHWM:")[1].split()[0]) * 1024
                if os.readlink(f"/proc/{node.pid}/exe") == self.c.etg:
                    self.record["peaks"][node.name, node.budget] = max(peak, self.record["peaks"].get((node.name, node.budget), 0))
        except (OSError, IndexError):
            pass

    def supervise(self):
        while True:
            for it in list(self.nodes):
                self.weigh(it)
                it.watch()
            [self.weigh(it) for it in self.children()]
            time.sleep(0.2)

    # The readers

    def follower(self, name):
        def read(pipe):
            chunks, rest, at = [], bytearray(), 0  # no trace ends before `at`
            self.record["follows"][name].append(chunks)
            while data := pipe.read1(1 << 22):
                moment = now()
                chunks.append(data)
                if name == "output":
                    rest += data
                    at, has_end = scan(rest, at, self.is_framed)
                    traces, used = split(bytes(rest), self.is_framed) if has_end else ([], 0)
                    del rest[:used]
                    at = max(0, at - used)
                    for id in (id_of(it[0], self.c.input) for it in traces):
                        if self.record["printed"].setdefault(id, moment) == moment:
                            self.seen.append((moment, id))
        return read

    def start_readers(self):
        c = self.c
        cat = [c.etg, "cat", "--store", self.store, "--follow", "--format", "lines" if c.input == "lines" else "items"]
        Node(self, "cat", "cat", cat, reader=self.follower("output"))
        if c.retain:
            Node(self, "cat-late", "cat", cat + ["--late"], reader=self.follower("late"))
        if "checkpoint" in c.readers:
            Node(self, "cat-checkpoint", "resumer", cat + ["--checkpoint", f"{c.folder}/checkpoint"], reader=self.follower("checkpoint"))
        for n in range(2 * ("kafka" in c.readers)):
            Node(self, f"export-kafka-{n}", "exporter", [c.etg, "export", "kafka", "--store", self.store, "--to", f"kafka://{c.bootstrap}/errors", "--format", c.input,
                                                         "--record-size", c.record_size, "--takeover", "3s", "--timeout", "10s", *c.shares])
        if "http" in c.readers or "grpc" in c.readers:
            self.serve_otlp()
            for n in range(c.otlp_exporters):
                Node(self, f"export-otlp-{n}", "exporter", [c.etg, "export", "otlp", "--store", self.store, "--to", f"http://127.0.0.1:{SINK}", "--timeout", "5s",
                                                            "--protocol", "http" if "http" in c.readers else "grpc", *c.shares])
        if "query" in c.readers:
            Node(self, "query", "query", [c.etg, "query", "--store", self.store, "--listen", f"127.0.0.1:{QUERY}", "--index", f"{c.folder}/index", "--memory", "256MiB"], QUERY, 256 << 20)
            self.background(self.probe)
        self.snapshots = self.background(self.snapshot)

    def serve_otlp(self):
        """A backend that sometimes asks for a retry, finds a request too large, or loses its reply."""
        rng, rig, self.refused = random.Random(self.c.seed + 3), self, []

        def answer(body):
            time.sleep(self.c.backend_delay)
            status = 500 if self.is_failing else 413 if len(body) > 3_000_000 else 200 if self.is_calm.is_set() else rng.choices([200, 503, 429, 0], [90, 4, 2, 4])[0]
            if not self.is_calm.is_set() and (rng.random() < self.c.backend_fails or any(bytes.fromhex(it.zfill(32)) in body for it in self.refused)):
                status = rng.choice([400, 403, 409, 422, 500, 507])
            if status == 200 or status == 0 and rng.random() < 0.5:
                rig.record["received"].append(body)
            return status
        if "grpc" in self.c.readers:
            import grpc
            codes = {400: grpc.StatusCode.INVALID_ARGUMENT, 409: grpc.StatusCode.UNKNOWN, 507: grpc.StatusCode.INTERNAL}

            def export(body, context):
                status = answer(body) if len(body) <= 3_000_000 else time.sleep(self.c.backend_delay) or self.record["received"].append(body) or 200
                return b"" if status == 200 else context.abort(codes.get(status, grpc.StatusCode.UNAVAILABLE), "later")
            self.sink = grpc.server(ThreadPoolExecutor(2), options=[("grpc.max_receive_message_length", 8 << 20)])
            self.sink.add_generic_rpc_handlers([grpc.method_handlers_generic_handler("opentelemetry.proto.collector.trace.v1.TraceService", {"Export": grpc.unary_unary_rpc_method_handler(export)})])
            self.sink.add_insecure_port(f"127.0.0.1:{SINK}")
            return self.sink.start()

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version, log_message, wbufsize = "HTTP/1.1", lambda *_: None, -1

            def do_POST(self):
                body = self.rfile.read(size := int(self.headers["Content-Length"]))
                if len(body) < size or not (status := answer(body)):
                    self.close_connection = True
                    return
                self.send_response(status), self.send_header("Content-Length", "0"), self.send_header("Content-Type", "application/x-protobuf"), self.end_headers()
        server = http.server.ThreadingHTTPServer(("127.0.0.1", SINK), Handler)
        server.handle_error = lambda *_: None
        self.background(server.serve_forever)

    def ask(self, id):
        """(ID, when asked, the server's start, status, span IDs, warnings)"""
        asked, node = now(), self.of("query")[0]
        status, body, headers = get(QUERY, f"/api/traces/{id}")
        return self.answer(id, asked, node.since if node.since < asked else 0, status, json.loads(body)["data"][0] if status == 200 else {"spans": []}, headers)

    def answer(self, id, asked, started, status, trace, headers={}):
        return (id, asked, started, status, [it["spanID"].zfill(16) for it in trace["spans"]], " ".join((trace.get("warnings") or []) + ["Etg-Incomplete"] * ("Etg-Incomplete" in headers)))

    def probe(self):
        rng = random.Random(self.c.seed + 4)
        while not self.is_ending:
            if self.seen:
                self.record["probes"].append(self.ask(rng.choice(self.seen[-rng.choice([20, 1_000_000]):])[1]))
            if self.c.input != "lines" and rng.random() < 0.1:  # the newest traces, many of which are still arriving
                asked, (status, body, _) = now(), get(QUERY, f"/api/traces?service={rng.choice(traffic.SERVICES)}&limit=40")
                self.record["probes"] += [self.answer(it["traceID"].zfill(32), asked, 0, 200, it) for it in (json.loads(body)["data"] if status == 200 else [])]
            time.sleep(0.05)

    def cat(self, *more):
        return self.etg("cat", "--format", "lines" if self.c.input == "lines" else "items", *more)

    def snapshot(self):
        import hashlib
        for turn in itertools.count(1):
            if self.is_calm.wait(12):
                return
            with self.damage_lock:
                code, out, _ = self.cat()
                if code == 0 and not self.c.retain:
                    self.record["snapshots"].append((len(out), hashlib.sha256(out).hexdigest()))
                if turn == 2 and self.c.verify and not self.c.bucket and not {"broker", "kafka", "file"} & {it.split()[-1] for it in self.c.faults}:
                    self.record["verify"].append(("meanwhile", *self.etg("verify", streams=True)))

    # Faults

    def during(self, name, seconds, undo=lambda: None):
        self.say(name, f"for {seconds:.1f} s")
        entry = [name, now(), None]
        self.record["faults"].append(entry)
        time.sleep(seconds)
        undo()
        entry[2] = now()

    def kill(self, node, seconds):
        if not isinstance(node, Node):  # `etg up` restarts it
            self.weigh(node), send(node.pid, signal.SIGKILL)
            return self.during(f"kill {node.name}", 1)
        node.held += 1
        node.kill()

        def back():
            node.held -= 1
            node.role == "broker" and until(lambda: listens(node.port), 90) and time.sleep(4)
        self.during(f"kill {node.name}", seconds, back)

    def drain(self, node, seconds):
        until(lambda: now() > node.since + 0.3, 1)  # no program can catch a signal before it has been loaded
        send(node.pid, signal.SIGTERM)
        back = lambda: node.role == "broker" and until(lambda: node.since > asked and listens(node.port), 90) and time.sleep(4)
        asked = now()
        self.during(f"drain {node.name}", seconds, back)

    def pause(self, node, seconds):
        send(pid := node.pid, signal.SIGSTOP)
        self.during(f"pause {node.name}", seconds, lambda: send(pid, signal.SIGCONT))

    def cut(self, node, seconds, rules=None, name=None):
        """From everything, or only from the calls to it, or only from what it calls."""
        inward, outward = [f"tcp dport {node.port}", f"tcp sport {node.port}"] * bool(node.port), [f"ct mark {node.group}"] * bool(node.group)
        side = self.rng.choice(["", "", " (calls to it)", " (calls from it)"]) if inward and outward and not rules else ""
        rules = rules or (inward if "to" in side else outward if "from" in side else inward + outward)

        def change(how):
            with self.cut_lock:
                how(rules)
                self.firewall()
        change(self.cuts.append)
        self.during(name or f"cut {node.name}{side}", seconds, lambda: change(self.cuts.remove))

    def unstore(self, node, seconds):
        node.group and self.cut(node, seconds, [f"ct mark {node.group} tcp {side} {{ {BUCKET}, {SLOW_BUCKET} }}" for side in ("dport", "sport")], f"cut {node.name} from the bucket")

    def unkafka(self, node, seconds):
        port = self.pick("broker").port
        node.group and self.cut(node, seconds, [f"ct mark {node.group} tcp {side} {port}" for side in ("dport", "sport")], f"cut {node.name} from port {port}")

    def isolate(self, nodes, others, seconds, name):
        """Cuts two sets of nodes off from each other, and from nothing else."""
        pairs = [(a, b) for a in nodes for b in others if a is not b and not {a.name, b.name} <= set(self.c.spare)]
        rules = [f"ct mark {a.group} tcp {side} {b.port}" for a, b in pairs + [it[::-1] for it in pairs] for side in ("dport", "sport")]
        rules and self.cut(nodes[0], seconds, rules, name)

    def everything(self, how, seconds, sizes=None):
        with self.restart_lock:
            if how == "pause":
                pids = [it.pid for it in self.of("collector", "assembler", "up") + self.children()]
                [send(it, signal.SIGSTOP) for it in pids]
                return self.during("pause everything", seconds, lambda: [send(it, signal.SIGCONT) for it in pids])
            self.stop_cluster()
            if how == "untable":
                with self.damage_lock:
                    shutil.rmtree(f"{self.objects}/tables", ignore_errors=True)
            if how == "maim":  # the newest parts are damaged, and a takeover needs them
                with self.damage_lock:
                    [self.spoil(it) for it in self.parts()[-12:] if self.rng.random() < 0.4]

                    def repair():
                        code, out, errors = self.etg("repair", "--trust-streams", streams=True)
                        code == 0 or self.broken("S38", f"repair of the newest parts exited with {code}: {(out.decode() + errors)[-400:]}")
                    self.start_cluster()
                    return self.during("damage the newest parts", seconds, repair)
            if how == "behead":  # the newest parts are lost, and must be written again as they were
                with self.damage_lock:
                    plans = [int(Path(it).stem) for it in glob.glob(f"{self.objects}/windows/*/*.plan")]
                    [os.remove(it) for it in self.parts() if it.endswith(".part") and int(Path(it).name.split("-")[0]) == max(plans)]
            rng = self.rng
            sizes = sizes or (rng.choice([1, 2, 3, 5, 7, 12]), rng.randint(1, 4), rng.choice(["64MiB", "64MiB", "512MB"]))
            self.during(f"{how} everything", seconds, lambda: self.start_cluster(*sizes))

    def spoil(self, path):
        try:
            data, how = Path(path).read_bytes(), self.rng.choice(["flip", "truncate", "delete"])
            at = self.rng.randrange(len(data) // 2, len(data))
            os.remove(path) if how == "delete" else Path(path).write_bytes(data[:at] + (bytes([data[at] ^ 16]) + data[at + 1:] if how == "flip" else b""))
            self.say(how, path[len(self.objects):])
        except (FileNotFoundError, ValueError):
            pass

    def parts(self):
        return sorted(glob.glob(f"{self.objects}/windows/*/*.part") + glob.glob(f"{self.objects}/windows/*/*.page"), key=lambda it: int(Path(it).name.split("-")[0]))

    def damage(self, seconds):
        """Damages parts that are a few seconds old or more, and repairs them beside the running cluster."""
        with self.damage_lock:
            parts = self.parts()
            last = int(Path(parts[-1]).name.split("-")[0]) if parts else 0
            old = [it for it in parts if int(Path(it).name.split("-")[0]) < last - 12][-self.rng.choice([30, 100_000]):]
            [self.spoil(it) for it in self.rng.sample(old, min(3, len(old)))]

            def repair():
                code, out, errors = self.etg("repair", streams=True)
                code == 0 or self.broken("S38", f"repair beside the cluster exited with {code}: {(out.decode() + errors)[-400:]}")
            self.during("damage parts", min(seconds, 4), repair)

    def trim(self):
        """Deletes all of the streams that is said to be no longer needed."""
        if self.c.trim is not True:  # Kafka's own retention: all that is so many seconds old
            from confluent_kafka import TopicPartition
            from confluent_kafka.admin import OffsetSpec
            ends = self.admin.list_offsets({TopicPartition("spans", n): OffsetSpec.latest() for n in range(self.control.streams.value)})
            self.ends.append((now(), [TopicPartition("spans", key.partition, it.result().offset) for key, it in ends.items()]))
            old = [it for moment, it in self.ends if moment < now() - self.c.trim]
            return old and [it.result() for it in self.admin.delete_records(old[-1]).values()]
        if not self.c.kafka:
            code, out, _ = self.etg("positions", "--json", timeout=20)
            offsets = {it["stream"]: it["needed_from"]["offset"] for it in map(json.loads, out.splitlines())} if code == 0 else {}
            [subprocess.run(["fallocate", "--punch-hole", "--length", str(it), f"{self.c.streams_at}/{name}"], check=True) for name, it in offsets.items() if it]
        else:
            from confluent_kafka import ConsumerGroupTopicPartitions, KafkaException
            try:
                found = self.admin.list_consumer_group_offsets([ConsumerGroupTopicPartitions("etg-needed")], request_timeout=5)["etg-needed"].result().topic_partitions
                offsets = {it.partition: it.offset for it in found if it.offset > 0}
                offsets and [it.result() for it in self.admin.delete_records([it for it in found if it.offset > 0], request_timeout=5).values()]
            except KafkaException:
                return
        if back := [key for key, it in offsets.items() if not self.c.kafka and it < self.record.get("trimmed", {}).get(key, 0)]:  # promised of `etg positions` only
            self.broken("S26", f"what is needed of stream {back[0]} went back from {self.record['trimmed'][back[0]]} to {offsets[back[0]]}")
        offsets == self.record.get("trimmed", {}) or self.say("trimmed up to", offsets)
        self.record["trimmed"] = {**self.record.get("trimmed", {}), **offsets}

    def move_partitions(self):
        """Gives the partitions other replicas and leaders."""
        c, path = self.c, Path(f"{self.c.folder}/moves-{now()}.json")
        path.write_text(json.dumps({"version": 1, "partitions": [{"topic": "spans", "partition": n, "replicas": self.rng.sample(range(1, c.brokers + 1), c.replicas or c.brokers)} for n in range(c.streams)]}))
        self.say("move partitions")
        subprocess.run(self.java + ["org.apache.kafka.tools.reassign.ReassignPartitionsCommand", "--bootstrap-server", c.bootstrap, "--reassignment-json-file", path, "--execute", "--additional"], capture_output=True)
        subprocess.run(self.java + ["org.apache.kafka.tools.LeaderElectionCommand", "--bootstrap-server", c.bootstrap, "--election-type", "preferred", "--all-topic-partitions"], capture_output=True)

    def reconfigure(self, **changes):
        words = [it for key, value in changes.items() for it in ([f"--{key.replace('_', '-')}", f"{value}" + "s" * (key != "reach")] if key != "rule" else ["--error-rule", "code>=500"] if value else ["--no-error-rules"])]
        self.say("reconfigure", *words)
        self.control.reach.value = min(self.control.reach.value, changes.get("reach", 1 << 30))  # producers keep the smaller of the two meanwhile
        time.sleep(0.3 * ("reach" in changes))
        entry = [now(), None, changes]
        self.record["settings"].append(entry)
        code, out, errors = self.etg("reconfigure", *words)
        entry[1], self.control.reach.value = now(), changes.get("reach", self.control.reach.value)
        code == 0 or self.broken("S29", f"reconfigure {words} exited with {code}: {errors[-300:]}")

    def fault(self, name):
        c, rng, (how, _, target) = self.c, self.rng, name.partition(" ")
        seconds = rng.choice([rng.uniform(0.1, 1.5), rng.uniform(1.5, 6), rng.uniform(1.5, 6), rng.uniform(6, c.longest)] + [rng.uniform(6, c.longest)] * 3 * bool(c.spare))
        if self.restart_lock.locked() and (target in ("everything", "kafka") or target == "broker" and c.brokers > 1):
            return  # rather than queue up, and leave no time in between
        if target == "everything":
            self.everything(how, seconds)
        elif target == "kafka":
            with self.restart_lock:
                [it.join() for it in [self.background(getattr(self, how), it, seconds) for it in self.of("broker", "controller")]]
        elif how == "move":
            self.move_partitions()
        elif how == "damage":
            self.damage(seconds)
        elif target == "table":
            with self.damage_lock:
                [self.spoil(it) for it in glob.glob(f"{self.objects}/tables/*/*") if rng.random() < 0.5]
            (node := self.pick("assembler")) and self.kill(node, seconds)
        elif how == "split":  # the assemblers cannot hear each other, so that several lead
            self.isolate(self.of("assembler"), self.of("assembler"), seconds * 2, "split the assemblers")
        elif how == "blind":
            some = lambda role: [it for it in self.of(role) if rng.random() < 0.6]
            self.isolate(some("assembler"), some("collector"), seconds * 2, "cut some assemblers from some collectors")
        elif how == "depose":
            with self.restart_lock:
                broker = self.pick("broker")
                self.isolate([broker], self.of("controller"), rng.uniform(8, 25), f"depose {broker.name}")
        elif how == "lag":  # the brokers answer their clients, but one cannot replicate
            with self.restart_lock:
                broker = self.pick("broker")
                self.isolate([broker], self.of("broker"), rng.uniform(5, 12), f"cut {broker.name} from the other brokers")
        elif how == "fill":
            path = f"{c.folder}/{target}/filling-{rng.random()}"
            free = shutil.disk_usage(f"{c.folder}/{target}").free - rng.choice([0, 0, 100_000, 400_000, 2_000_000])
            subprocess.run(["fallocate", "--length", str(max(free, 1)), path], capture_output=True)
            self.during(f"fill the disk of {target}", seconds, lambda: Path(path).unlink(missing_ok=True))
        elif target == "traces":  # the backend fails on some traces for a while. They come out while it fails on all, so that they are not sent yet
            self.is_failing, began = True, len(self.seen)
            time.sleep(1)
            self.refused, self.is_failing = [id for _, id in self.seen[began:][:20]], False
            self.during("the backend of the export fails on some traces", seconds * 2, lambda: setattr(self, "refused", []))
        elif target == "backend":
            with self.damage_lock:
                self.is_failing = True
                self.during("the backend of the export fails on everything", seconds, lambda: setattr(self, "is_failing", False))
        elif target == "file":
            with self.damage_lock:
                os.rename(path := f"{c.streams_at}/s{rng.randrange(c.streams):03}.log", path + ".away")
                self.during("hide a file", seconds, lambda: os.rename(path + ".away", path))
        elif target == "partitions":
            from confluent_kafka.admin import NewPartitions
            with self.damage_lock:
                count = self.control.streams.value + rng.randint(1, 2)
                if count <= c.streams + 8:
                    error = lambda: self.admin.create_partitions([NewPartitions("spans", count)], operation_timeout=60)["spans"].exception()
                    if not until(lambda: not (it := error()) or it.args[0].name() == "INVALID_PARTITIONS", 120, 1):  # an earlier try may have worked while its broker was killed
                        raise CannotRun("partitions could not be added")
                    self.say("partitions:", count)
                    self.control.streams.value = count
        elif how == "reconfigure":
            with self.damage_lock:
                self.reconfigure(**{target: rng.choice(c.choices[target])})
        elif target == "up":
            argv = self.up_argv + [f"{c.folder}/run-2"]
            argv[argv.index("--assemblers") + 1], argv[argv.index("--collectors") + 1] = str(rng.randint(1, 5)), str(rng.randint(1, 7))
            second = subprocess.Popen(argv, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True)
            self.during("a second etg up", seconds + 3, lambda: (os.killpg(second.pid, signal.SIGKILL), second.wait()))
        elif target == "broker" and c.brokers > 1:
            with self.restart_lock:  # one at a time, so that Kafka keeps its word
                getattr(self, how)(self.pick(target), seconds * 1.5)
        elif node := self.pick(target):
            getattr(self, how)(node, seconds)

    def nemesis(self, end):
        while now() < end:
            self.fault(self.rng.choice(self.c.faults))
            time.sleep(self.rng.uniform(*self.c.gap))

    def feel_load(self):
        while not self.is_ending:
            before = now()
            time.sleep(0.05)
            now() - before > 0.3 and self.record["stalls"].append((before, now()))

    # A run

    def start_traffic(self):
        context = multiprocessing.get_context("spawn")
        self.control = types.SimpleNamespace(**{it: context.RawValue("i", getattr(self.c, it, 0)) for it in ("stop", "ready", "silence", "streams", "reach")})
        plain = types.SimpleNamespace(**{key: it for key, it in vars(self.c).items() if not callable(it)})
        self.producers = context.Process(target=traffic.produce, args=(plain, self.control))
        self.producers.start()
        if not until(lambda: self.control.ready.value, 150):
            raise CannotRun("the producers did not start")
        self.say("traffic begins")

    def init(self):
        if self.c.start_at_end:  # all before this is as good as deleted
            self.record.update(deleted=True)
        code, _, errors = self.etg("init", *self.settings(), *["--start-at-end"] * self.c.start_at_end, streams=True)
        self.record["gap_until"] = now()
        if code:
            raise CannotRun(errors)

    def run(self):
        import judge
        c, record = self.c, self.record
        self.start_services()
        c.start_at_end or self.init()
        self.start_readers()
        if not c.backlog:
            self.start_cluster()
            until(lambda: self.etg("status", "--json")[1].count(b'"flowing"') or not c.reach_time, 15, 0.5)
            time.sleep(1)
        self.start_traffic()
        self.background(self.feel_load)
        self.is_flaky = True
        if c.backlog:
            self.during("no cluster yet", c.backlog, lambda: (c.start_at_end and self.init(), self.start_cluster()))
        end = now() + c.seconds
        threads = [self.background(self.nemesis, end) for _ in range(c.overlap if c.faults else 0)] + [self.background(c.script, self) for _ in [1] if c.script]
        while now() < end or any(it.is_alive() for it in threads):
            c.trim and self.trim()
            time.sleep(0.5)
        is_trimmed = lambda: any(record.get("trimmed", {}).values())
        if c.trim is True and not is_trimmed() and until(lambda: self.trim() or is_trimmed(), 60, 0.5):  # the faults have left the cluster no time to get a lookback ahead
            self.everything("kill", 1)  # so that it must do without what was trimmed
        self.is_calm.set()
        self.say("faults are over")
        time.sleep(c.calm)
        self.control.stop.value = 1
        self.producers.join(400)
        if self.producers.exitcode != 0:
            raise CannotRun("the producers failed")
        record["written"] = pickle.loads(Path(f"{c.folder}/written.pickle").read_bytes())
        wanted = judge.must_be_output(c, record)
        self.say("traffic is over;", len(wanted), "error traces")
        until(lambda: wanted <= record["printed"].keys() or not self.of("assembler", "up"), c.patience, 0.5)
        record["stuck"] = sorted(wanted - record["printed"].keys())
        if record["stuck"]:
            record["status"] = " ".join(self.etg("status")[1].decode().split("\n")[0].split())
        self.snapshots.join()
        time.sleep(2)
        self.is_ending, record["ended"] = True, now()
        [Path(it).touch() for it in ([f"{c.folder}/stop"] if c.kafka else [it + ".done" for it in glob.glob(f"{c.streams_at}*/*.log")])]
        waited = ["assembler", "up", "cat", "resumer", "exporter"] + ["collector"] * (not c.bucket)  # in a bucket, an idle collector may take 5 minutes
        if not until(lambda: not self.of(*waited), 150):
            self.broken("S14", f"still running 150 s after the end: {[(it.name, self.tail(it.name)) for it in self.of(*waited)][:3]}")
        self.say("the streams have ended")
        [it.remove() for it in self.of("collector", *waited)]
        [it.thread.join(30) for it in self.nodes if it.reader]
        self.read_back()
        if self.failure:
            raise CannotRun(self.failure)
        return record

    def read_back(self):
        c, record = self.c, self.record
        record["final"], record["read"], record["final_late"] = self.cat(), now(), self.cat("--late")
        record["drawn"] = self.etg("cat", "--format", "tree")[1] if c.hold and c.input != "lines" else b""
        record["logs"] = {Path(it).stem: Path(it).read_text(errors="replace") for it in glob.glob(f"{c.folder}/*.log") if not Path(it).name.startswith("kafka")}
        record["follows"] = {name: [b"".join(it) for it in runs] for name, runs in record["follows"].items()}
        if "kafka" in c.readers:
            record["consumed"] = self.consume()
        if "query" in c.readers:
            kept = [id_of(it[0], c.input) for it in split(record["final"][1], self.is_framed)[0]]
            kept and until(lambda: self.ask(kept[-1])[3] == 200 and get(QUERY, "/readyz")[0] == 200, 120, 0.5)
            time.sleep(3)
            special = [it for it in kept if record["written"]["traces"].get(it, {}).get("kind") != "plain"]
            record["answers"] = [self.ask(it) for some in (kept, special) for it in self.rng.sample(some, min(700, len(some)))]
            if c.retain and not kept and self.seen:  # retention has emptied the store, and the index must follow
                until(lambda: self.ask(self.seen[-1][1])[3] == 404, 30, 0.5)
                record["deleted_answers"] = [self.ask(id) for _, id in self.seen[-700:]]
            status, body, _ = get(QUERY, "/api/traces?service=rare&limit=5000", 60)
            record["search"] = status, json.loads(body) if status == 200 else None
        if c.verify:
            record["verify"].append(("at the end", *self.etg("verify", streams=True)))
        if c.repair:
            parts = [it for it in self.parts() if it not in record.get("before_gap", [])]
            [self.spoil(it) for it in self.rng.sample(parts, min(c.repair, len(parts)))]
            record["repair"] = self.cat(), self.etg("verify", streams=True), self.etg("repair", streams=True), self.cat(), self.cat("--late")
        c.afterwards and c.afterwards(self)

    def consume(self):
        from confluent_kafka import Consumer, TopicPartition
        consumer = Consumer({"bootstrap.servers": self.c.bootstrap, "group.id": "check", "enable.auto.commit": False, "isolation.level": "read_committed", "enable.partition.eof": True, "log_level": 0})
        consumer.assign([TopicPartition("errors", n, 0) for n in range(3)])
        out, ended, deadline = [[], [], []], set(), now() + 120
        while len(ended) < 3:
            if now() > deadline:
                raise CannotRun("the exported topic could not be read")
            for it in consumer.consume(5000, 0.3):
                ended.add(it.partition()) if it.error() and it.error().name() == "_PARTITION_EOF" else it.error() or out[it.partition()].append((it.key(), it.value(), dict(it.headers() or [])))
        return out
