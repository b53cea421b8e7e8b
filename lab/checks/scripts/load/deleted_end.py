#!/usr/bin/env python3
"""A slot's newest segments are deleted before any plan has listed them, while another receiver takes steady traffic.

Their traces were acknowledged, so they must come out, or else the work must halt until `etg accept-gap` gives them up.
In either case each request that is acknowledged after the deletion must come out, whole or marked.

then=idle       Their receiver runs on and gets no request for a minute. With `writes` it gets some, with `restarts` it is killed and then gets some,
                and with `stops` or `dies` it ends by SIGTERM or SIGKILL, and is away for that minute.
workers=paused  No collector or assembler runs in that time. With `killed` they are lost. With `unstored` the segments are indexed, but no plan can be stored.
reports=kept    With `deleted`, the receivers' reports go too.
"""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "streams"))
from common import *
from harness import Sender

THEN, WORKERS, LOG = option("then", "idle"), option("workers", "paused"), Path(STORE, "log")
OTLP, PORTS = [free_port(), free_port()], {"collector": [free_port(), free_port()], "assembler": [free_port(), free_port()]}
sent, is_sending = {}, True


def start_receiver(id):
    process = start(ETG, "receiver", "--store", STORE, "--id", id, "--listen-otlp", f"127.0.0.1:{OTLP[id]}", "--memory", "96MB")
    until(lambda: listens(OTLP[id]), 30) or finish(2, "a receiver did not start")
    return process


def send(receiver, patience=2):
    """A failing trace in one request. Gives its ID if that was acknowledged."""
    trace = new_trace()
    if Sender(OTLP[receiver]).deliver(request([span(trace, 1, None, "root", SERVER, True), span(trace, 2, 1, "leaf")]), patience):
        sent[trace.hex()] = now()
        return trace.hex()


def steady():
    while is_sending:
        send(0), time.sleep(0.2)


def has_halted():
    return any(it.poll() == 3 for it in workers) or json.loads(etg("status", "--json")[1])["verdict"]["condition"] == "halted"


def are_out(ids):
    return set(ids) <= output()[0].keys()


segments = lambda: {it for it in LOG.glob("segments/*/*") if int(it.parent.name) == 1 and "#" not in it.name}
start_all = lambda: start_workers("collector", PORTS) + start_workers("assembler", PORTS)
etg("init", "--request-log")[0] == 0 or finish(2, "no store was made")
receivers, workers = [start_receiver(0), start_receiver(1)], start_all()
background(steady)
first = [send(1, 30) for _ in range(3)]
until(lambda: time.sleep(1) or are_out(first), 90) or finish(2, "the cluster does not work")

with no_plan_is_stored() if WORKERS == "unstored" else contextlib.nullcontext():
    [stop(it) if WORKERS == "killed" else it.send_signal(signal.SIGSTOP) for it in workers if WORKERS != "unstored"]
    before, doomed = segments(), [send(1) for _ in range(4)]
    time.sleep(2)
    if THEN in ("restarts", "dies"):
        stop(receivers[1])
    elif THEN == "stops":
        receivers[1].terminate(), receivers[1].wait()
    deleted = [it.unlink() for it in segments() - before]
    all(doomed) and deleted or finish(2, "no segment was deleted")
    option("reports", "kept") == "deleted" and [it.unlink(missing_ok=True) for it in LOG.glob("receivers/**/*") if it.is_file()]
    if THEN == "restarts":
        receivers[1] = start_receiver(1)
    if THEN in ("restarts", "writes"):
        say(sum(bool(send(1)) for _ in range(6)), "further requests were acknowledged")
    time.sleep(1)
workers = start_all() if WORKERS == "killed" else [it.send_signal(signal.SIGCONT) or it for it in workers]

until(lambda: time.sleep(1) or has_halted() or are_out(doomed), 60)
is_silent, is_given_up = not (has_halted() or are_out(doomed)), False
say("the status says:", " ".join(etg("status")[1].split("\n")[0].split()))
if receivers[1].poll() is not None:
    receivers[1] = start_receiver(1)
# The operator does what the status says, whenever it halts.
last, deadline = [], now() + 180
while now() < deadline and not (len(last) == 6 and are_out(last)):
    if has_halted():
        code, out, errors = etg("accept-gap", "--yes")
        say(f"accept-gap exited with {code}:", said := " ".join((out + errors).split())[:600])
        is_given_up |= code == 0 and "nothing that is needed" not in said
        [stop(it) for it in workers]
        workers = start_all()
        time.sleep(5)
    last += filter(None, [send(1)] if len(last) < 6 else [])
    is_sending = len(last) < 6
    time.sleep(1)
until(lambda: time.sleep(1) or are_out(sent.keys() - doomed), 20)

traces, warnings = output()
missing = sent.keys() - traces.keys()
wrong = {"were deleted, and for a minute nothing said so": is_silent * len(doomed),
         "were deleted, and never given up": len(missing & set(doomed)) * (not is_given_up),
         "were acknowledged, not deleted, and never output": len(missing - set(doomed)),
         "were refused for good": 6 - len(last),
         "are doubled or partial": sum([sorted(it) for it in outputs] != [["leaf", "root"]] for outputs in traces.values())}
[say(f"{id} was acknowledged at {sent[id]:.1f}") for id in sorted(missing, key=sent.get)[:12]]
finish(any(wrong.values()), f"of {len(sent)} failing traces, " + (", ".join(f"{count} {what}" for what, count in wrong.items() if count) or f"{len(missing)} were given up, and the others are whole"))
