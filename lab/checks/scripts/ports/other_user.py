#!/usr/bin/env python3
"""Without TLS, a stranger takes the port of a dead collector, and learns how nodes call each other. A call without the store's ID must be refused unread (X8).

The stranger then holds the ports and the folder's lock of a stopped cluster, which must change no data (X26).
"""
import fcntl
from rules import *

up, decoder = Up(free_ports(), "--no-tls", "--no-restart"), hpack.Decoder()
Canary(up).drain(0), until(lambda: up.output()[0], 60) or give_up("no trace came out")
collector = up.nodes()["collector"]
port = address(collector["addr"])[1]
os.kill(collector["pid"], signal.SIGKILL), time.sleep(0.5)
with socket.create_server(("127.0.0.1", port)) as listener, listener.accept()[0] as caller, caller.makefile("rb") as calls:
    caller.sendall(frame(4, 0, 0)), calls.read(len(PREFACE))
    while (head := calls.read(9))[3] != 1:
        calls.read(int.from_bytes(head[:3], "big"))
    heard = dict(decoder.decode(calls.read(int.from_bytes(head[:3], "big"))))
up.followers.append(subprocess.Popen(collector["argv"], cwd=up.folder, stderr=subprocess.DEVNULL))
until(lambda: listens(port), 30), time.sleep(2)
own = {key: it for key, it in heard.items() if key.startswith("etg")}
wrong = {key: it[::-1] if "store" in key else it for key, it in own.items()}
code = lambda headers: grpc(port, b"\xff" * 99, headers=headers, path=heard[":path"])
say("garbage gets the codes", [code(it) for it in (own, wrong, {})], "with the headers", list(own))
expect("X8", "only a caller with the ID learns that its message is garbage", [code(it) in (3, 13) for it in (own, wrong, {})], [True, False, False])

up.close(), time.sleep(1)
before, folder = up.etg("cat", "--format", "lines")[:2], os.open(up.store, os.O_RDONLY)
held = [socket.create_server(address(it["addr"])) for it in up.nodes().values() if it["role"] in ("collector", "assembler")]
fcntl.flock(folder, fcntl.LOCK_EX)
refusal("up", "--request-log", "--stop-at-end", "--store", up.store, "--run-dir", SCRATCH / "run")
expect("X26", "the output", up.etg("cat", "--format", "lines")[:2], before)
conclude()
