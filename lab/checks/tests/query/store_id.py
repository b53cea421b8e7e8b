"""The store's ID, which is all that guards the nodes' ports without TLS, is written where other users and log readers find it."""

import os
import re

import grpc
from common import CONTROL, Page, etg, failure, stored
from harness import SCRATCH, Sender, Up, until, verdict

os.umask(0o022)
up = Up(4317)
Sender(up.port).deliver(failure("pay"))
until(lambda: stored(up.store), 60)
checkpoint = SCRATCH / "last-run"
etg("cat", "--store", up.store, "--format", "lines", "--checkpoint", checkpoint)


def admits(id, protocol):
    call = grpc.insecure_channel(up.nodes()["collector"]["addr"]).unary_unary("/etg.v1.Work/Call")
    try:
        call(b"", metadata=[("etg-protocol", str(protocol)), ("etg-store", str(id))], timeout=10)
    except grpc.RpcError as error:
        return error.code() == grpc.StatusCode.INVALID_ARGUMENT  # the guard has passed, and the empty call is read
    return True


def has_id(text):
    numbers = {int(it, 16) for it in re.findall(r"\b[0-9a-f]{16}\b", text)} | {int(it) for it in re.findall(r"\b\d{15,20}\b", text)}
    return any(admits(it ^ CONTROL, protocol) for it in numbers if it < 2**64 for protocol in range(15, 40))


page = Page(up.store)
places = {
    "the log of `etg up`": up.log.read_text(),
    "the log of `etg query`": page.log.read_text(),
    "the checkpoint of `etg cat`, which all users can read": checkpoint.read_text() if checkpoint.stat().st_mode & 4 else "",
}
leaks = [name for name, text in places.items() if has_id(text)]
verdict(bool(leaks), f"a number that the collector admits is in: {leaks}")
