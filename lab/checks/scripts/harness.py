"""What the scripts in the folders beside this file have in common. It needs only Python's standard library.

Every script is run as `SCRIPT.py ETG SCRATCH [options]`, and exits with 1 while its defect exists.
It listens on two loopback ports, which the variable PORT moves, and deletes its data unless KEEP is set.
"""
import atexit, gzip, http.client, json, os, random, shutil, signal, socket, struct, subprocess, sys, threading, time, traceback
from pathlib import Path

ETG = str(Path(sys.argv[1]).resolve())
SCRATCH = Path(sys.argv[2]).resolve()
CACHE = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "etg-telemetry"
BEGAN = time.monotonic()
INTERNAL, SERVER, CLIENT, PRODUCER, CONSUMER = 1, 2, 3, 4, 5


def option(name, default):
    """The value of `name=VALUE` on the command line."""
    given = [word.split("=", 1)[1] for word in sys.argv[3:] if word.startswith(name + "=")]
    return type(default)(given[-1]) if given else default


def now():
    return time.monotonic() - BEGAN


def sleep_until(seconds):
    time.sleep(max(0, seconds - now()))


def say(*words):
    print(f"[{now():6.1f}]", *words, flush=True)


def verdict(is_defect, text):
    say(("DEFECT: " if is_defect else "ok: ") + text)
    threading.excepthook = lambda _: None  # background threads now lose their connections
    sys.exit(1 if is_defect else 0)


def give_up(*why):
    """Ends the script from any thread, with no verdict."""
    say("could not run:", *why)
    atexit._run_exitfuncs()
    os._exit(2)


sys.excepthook = lambda *error: (traceback.print_exception(*error), give_up(error[1]))
SCRATCH.mkdir(parents=True, exist_ok=True)


def until(condition, seconds):
    deadline = now() + seconds
    while not (result := condition()) and now() < deadline:
        time.sleep(0.05)
    return result


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as it:
        return it.getsockname()[1]


def listens(port):
    with socket.socket() as it:
        return it.connect_ex(("127.0.0.1", port)) == 0


def peak_bytes(pid):
    return 1024 * int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0])


def background(work, *args):
    thread = threading.Thread(target=work, args=args, daemon=True)
    thread.start()
    return thread


def varint(number):
    out = b""
    while number > 127:
        out, number = out + bytes([number & 127 | 128]), number >> 7
    return out + bytes([number])


def field(number, data):
    data = data.encode() if isinstance(data, str) else data
    return varint(number << 3 | 2) + varint(len(data)) + data


def attributes(number, pairs):
    value = lambda it: b"\x18" + varint(it) if isinstance(it, int) else field(1, it)
    return b"".join(field(number, field(1, key) + field(2, value(it))) for key, it in pairs.items())


def new_trace():
    return random.randbytes(16)


def span(trace, id=None, parent=None, name="work", kind=INTERNAL, error=False, tags={}, start=None, seconds=0.01, extra=b""):
    """`id` and `parent` are small numbers or 8 bytes."""
    as_id = lambda it: it.to_bytes(8, "big") if isinstance(it, int) else it
    start = int((time.time() - seconds if start is None else start) * 1e9)
    out = field(1, trace) + field(2, random.randbytes(8) if id is None else as_id(id))
    out += field(4, as_id(parent)) if parent is not None else b""
    out += field(5, name) + bytes([0x30, kind]) + b"\x39" + struct.pack("<Q", start)
    out += b"\x41" + struct.pack("<Q", start + int(seconds * 1e9)) + attributes(9, tags) + extra
    message = error if isinstance(error, (str, bytes)) else "failed"
    return out + (field(15, field(2, message) + b"\x18\x02") if error else b"")


def request(spans, service="shop", resource={}):
    resource = field(1, attributes(1, {"service.name": service, **resource}))
    return field(1, resource + field(2, b"".join(field(2, it) for it in spans)))


class Sender:
    def __init__(self, port, timeout=10):
        self.port, self.timeout, self.connection = port, timeout, None

    def post(self, body, headers={}, path="/v1/traces", zip=False):
        """Returns the status, or 0 if there was no reply. The reply's body is then in `self.reply`."""
        headers = {"Content-Type": "application/x-protobuf", **headers}
        if zip:
            body, headers["Content-Encoding"] = gzip.compress(body, 1), "gzip"
        try:
            self.connection = self.connection or http.client.HTTPConnection("127.0.0.1", self.port, timeout=self.timeout)
            self.connection.request("POST", path, body, headers)
            reply = self.connection.getresponse()
            self.reply, self.headers = reply.read(), reply.headers
            return reply.status
        except (OSError, http.client.HTTPException) as error:
            self.connection, self.reply, self.headers = None, repr(error).encode(), {}
            return 0

    def deliver(self, body, patience=300, backoff=0):
        """Retries after the delay that is asked for, or after `backoff`. Returns whether the request was acknowledged."""
        deadline = now() + patience
        while (status := self.post(body)) in (0, 503) and now() < deadline:
            time.sleep(max(backoff * random.uniform(0.5, 1.5), float(self.headers.get("Retry-After", 0.2))))
        return status == 200


class Up:
    """`etg up` without --store, in a fresh folder."""

    def __init__(self, port, *flags, folder=None, fresh=True):
        self.port = int(os.environ.get("PORT", port)) if fresh else port
        self.folder = folder or SCRATCH / f"{Path(sys.argv[0]).stem}-{self.port}"
        if fresh and not folder:
            shutil.rmtree(self.folder, ignore_errors=True)
            if not os.environ.get("KEEP"):
                atexit.register(shutil.rmtree, self.folder, ignore_errors=True)
        self.tmp = SCRATCH / f"tmp-{self.port}"
        for it in (self.folder, self.tmp):
            it.mkdir(parents=True, exist_ok=True)
        atexit.register(shutil.rmtree, self.tmp, ignore_errors=True)
        self.data, self.log = self.folder / "etg-data", SCRATCH / f"{Path(sys.argv[0]).stem}-{self.port}.log"
        self.store, self.flags, self.followers = self.data / "store", flags, []
        self.log.write_text("")
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        atexit.register(self.close)
        self.start()

    def start(self, wait=True):
        """Returns whether it came up."""
        command = [ETG, "up", "--listen-otlp", f"127.0.0.1:{self.port}", "--page", f"127.0.0.1:{self.port + 1}", *self.flags]
        at = self.log.stat().st_size
        with open(self.log, "ab") as log:
            self.process = subprocess.Popen(command, cwd=self.folder, stdout=log, stderr=log, start_new_session=True,
                                            env={**os.environ, "TMPDIR": str(self.tmp)})
        deadline = now() + 60
        while wait and self.process.poll() is None and b"Send spans" not in self.log.read_bytes()[at:] and now() < deadline:
            time.sleep(0.05)
        return self.process.poll() is None

    def signal_all(self, number):
        try:
            os.killpg(self.process.pid, number)
        except ProcessLookupError:
            pass

    def stop(self):
        if self.process.poll() is None:
            self.signal_all(signal.SIGKILL)
        self.process.wait()
        time.sleep(0.3)  # for its children to let go of their ports

    def close(self):
        self.stop()
        for it in self.followers:
            it.kill()

    def nodes(self):
        return {it["role"]: it for it in json.loads((self.data / "run/nodes.json").read_text())}

    def etg(self, *words, timeout=120):
        """Runs a command on the store, and returns its exit code, output and errors."""
        done = subprocess.run([ETG, *words, "--store", str(self.store)], capture_output=True, timeout=timeout,
                              env={**os.environ, "TMPDIR": str(self.tmp)})
        return done.returncode, done.stdout.decode(errors="replace"), done.stderr.decode(errors="replace")

    def status(self):
        return " ".join(self.etg("status")[1].split("\n")[0].split())

    def get(self, path, port=None, headers={}):
        connection = http.client.HTTPConnection("127.0.0.1", port or self.port + 1, timeout=60)
        connection.request("GET", path, headers=headers)
        reply = connection.getresponse()
        body = reply.read()
        return reply.status, json.loads(body) if "json" in reply.headers.get("Content-Type", "") else body.decode()

    def output(self, *filters):
        """Maps each trace ID to its outputs, each a list of span names, and gives the IDs that `etg cat` warns of."""
        _, out, errors = self.etg("cat", "--format", "lines", *filters)
        traces = {}
        for trace in filter(None, out.split("\n\n")):
            rows = [line.split("|") for line in trace.split("\n")]
            traces.setdefault(rows[0][0], []).append([row[6] for row in rows])
        return traces, {word.strip(":,") for line in errors.split("\n") if "incomplete" in line for word in line.split()}

    def usage(self):
        """For each node, its CPU seconds and its peak of resident memory in MB."""
        usage = {}
        for role, node in self.nodes().items():
            stat = Path(f"/proc/{node['pid']}/stat").read_text().rsplit(")")[-1].split()
            usage[role] = (round((int(stat[11]) + int(stat[12])) / 100, 1), round(peak_bytes(node["pid"]) / 1e6))
        return usage

    def problems(self, count=8):
        lines = [it[:260] for it in self.log.read_text(errors="replace").split("\n") if any(w in it.lower() for w in ("warn", "error:", " error ", "panic"))]
        return "\n".join(["", *(lines if len(lines) <= count else lines[:count // 2] + [f"... {len(lines)} in all"] + lines[-count // 2:])])


class Canary:
    """An innocent service, which sends a failing trace of one span twice a second, and times each until `etg cat` has it."""

    def __init__(self, up):
        self.sent, self.seen, self.refused, self.is_on = {}, {}, [], True
        cat = subprocess.Popen([ETG, "cat", "--follow", "--format", "lines", "--service", "canary", "--store", up.store],
                               stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        up.followers.append(cat)
        background(lambda: [self.seen.setdefault(line[:32].decode(), now()) for line in cat.stdout])
        background(self.send, Sender(up.port))

    def send(self, sender):
        while self.is_on:
            trace = new_trace()
            if sender.post(request([span(trace, kind=SERVER, error=True)], "canary")) == 200:
                self.sent[trace.hex()] = now()
            else:
                self.refused.append(now())
            time.sleep(0.5)

    def waits(self, since=0):
        """Those of traces that are not out yet count up to now."""
        return sorted(self.seen.get(id, now()) - at for id, at in list(self.sent.items()) if at >= since)

    def drain(self, seconds):
        self.is_on, deadline = False, now() + seconds
        while any(id not in self.seen for id in list(self.sent)) and now() < deadline:
            time.sleep(0.2)

    def summary(self, since=0):
        waits, out = self.waits(since) or [0], sum(id not in self.seen for id in list(self.sent))
        return f"canaries: median {waits[len(waits) // 2]:.1f} s, longest {waits[-1]:.1f} s, {out} not out, {len(self.refused)} refused"
