"""What the scripts `rules_of_*.py` share. Each tries many short promises, and names those that are broken."""
import hpack, ssl
from common import *

EXPORT = "/opentelemetry.proto.collector.trace.v1.TraceService/Export"
PROTOBUF, JSON = "application/x-protobuf", "application/json"
tried, broken = [], set()


def expect(promise, what, got, wanted=True):
    tried.append(promise)
    if got != wanted:
        broken.add(promise)
        say(f"{promise}, {what}: {str(got)[:400]} instead of {str(wanted)[:200]}")


def conclude():
    names = lambda promises: " ".join(sorted(set(promises), key=lambda it: int(it[1:])))
    verdict(bool(broken), f"broken: {names(broken)}" if broken else f"{len(tried)} tries of {names(tried)}")


def refusal(*words, env={}):
    """What a command says if it fails, or nothing if it succeeds or keeps running."""
    with open(SCRATCH / "refusal.log", "w+") as log:
        process = subprocess.Popen([ETG, *map(str, words)], cwd=SCRATCH, stdout=log, stderr=log, env={**os.environ, **env}, start_new_session=True)
        if not until(lambda: process.poll() is not None, 15):
            os.killpg(process.pid, signal.SIGKILL)
            return ""
        log.seek(0)
        return log.read() * (process.returncode != 0)


def authority(name):
    """A folder with `ca.crt`, and `tls.crt` and `tls.key` for localhost, good for servers and clients."""
    folder = SCRATCH / name
    folder.mkdir()
    new = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes"]
    for words in (["-subj", f"/CN={name}", "-out", "ca.crt", "-keyout", "ca.key"],
                  ["-subj", "/CN=localhost", "-out", "tls.crt", "-keyout", "tls.key", "-CA", "ca.crt", "-CAkey", "ca.key", "-addext", "subjectAltName=DNS:localhost,DNS:etg-node", "-addext", "basicConstraints=CA:FALSE"]):
        subprocess.run(new + words, cwd=folder, check=True, capture_output=True)
    return folder


def client(trusted, own=None):
    context = ssl.create_default_context(cafile=trusted / "ca.crt")
    context.verify_flags &= ~ssl.VERIFY_X509_STRICT
    own and context.load_cert_chain(own / "tls.crt", own / "tls.key")
    return context


def http1(port, method, path, body=None, headers={}, tls=None):
    """The status, which is 0 if there was no reply, the headers and the body."""
    connection = http.client.HTTPSConnection("localhost", port, timeout=60, context=tls) if tls else http.client.HTTPConnection("127.0.0.1", port, timeout=60)
    try:
        try:
            connection.request(method, path, body, headers)
        except (BrokenPipeError, ConnectionResetError):
            pass  # a refusal may come before the body has gone
        reply = connection.getresponse()
        return reply.status, {key.lower(): it for key, it in reply.getheaders()}, reply.read()
    except (OSError, http.client.HTTPException) as error:
        return 0, {}, repr(error).encode()


def http2(port, path, body, headers, tls=None, name="localhost", method="POST"):
    """The same, with the trailers among the headers. The body must fit the first window."""
    got, data, decoder = {}, b"", hpack.Decoder()
    try:
        connection = socket.create_connection(("127.0.0.1", port), timeout=20)
        if tls:
            tls.set_alpn_protocols(["h2"])
            connection = tls.wrap_socket(connection, server_hostname=name)
        head = hpack.Encoder().encode([(":method", method), (":scheme", "https" if tls else "http"), (":path", path), (":authority", name), *((key.lower(), it) for key, it in headers.items())])
        connection.sendall(PREFACE + frame(4, 0, 0) + frame(1, 4, 1, head) + frame(0, 1, 1, body))
        replies = connection.makefile("rb")
        while len(head := replies.read(9)) == 9:
            payload = replies.read(int.from_bytes(head[:3], "big"))
            got.update(decoder.decode(payload) if head[3] == 1 else {})
            data += payload * (head[3] == 0)
            if head[3] in (3, 7) or head[3] < 2 and head[4] & 1:
                break
    except OSError:
        pass
    return int(got.get(":status", 0)), got, data


def grpc(port, body, encoding=None, headers={}, path=EXPORT, **more):
    """The gRPC code, or None if there was none."""
    headers = {"content-type": "application/grpc", "te": "trailers", **({"grpc-encoding": encoding} if encoding else {}), **headers}
    code = http2(port, path, struct.pack(">BI", bool(encoding), len(body)) + body, headers, **more)[1].get("grpc-status")
    return code and int(code)


def zstd(*blocks):
    """A frame of blocks, each either bytes or a count of zeros."""
    coded = [(it << 3 | 2, b"\0") if isinstance(it, int) else (len(it) << 3, it) for it in blocks]
    return b"\x28\xb5\x2f\xfd\x00\x58" + b"".join((head | (n == len(coded))).to_bytes(3, "little") + data for n, (head, data) in enumerate(coded, 1))
