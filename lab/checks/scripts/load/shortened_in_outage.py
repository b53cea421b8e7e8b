#!/usr/bin/env python3
"""A setting is shortened in an outage, while senders retry spans that were due before the change (bug 234). Those traces would be whole without the fault, so they must be.

change=reach    From 12 s to 2 s. Each trace's last span is due 6 to 9 s after its error.
change=lookback From 60 s to 5 s. Each trace's error is due 15 to 18 s after its first span.
change=hold     From 60 s to 2 s, with a reach of 2 s. Each trace's parent is due 6 to 9 s after its error.
away=receiver   The only receiver is killed. With `all`, every node is. With `file` or `folder`, there is no receiver and that of the stream is away.
leader=stays    With `lost`, the assembler is also restarted after the change. With `back`, the change is made just after the fault, while senders still rest.
"""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "streams"))
from common import *
from harness import Sender

CHANGE, AWAY, LEADER = option("change", "reach"), option("away", "receiver"), option("leader", "stays")
OTLP, PORTS, is_file = free_port(), {"collector": [free_port()], "assembler": [free_port()]}, AWAY in ("file", "folder")
reach, flags, gap = {"reach": ("12s", ["--reach-time", "2s"], 6), "lookback": ("3s", ["--lookback", "5s"], 15), "hold": ("2s", ["--hold", "2s"], 6)}[CHANGE]
streams, may_retry = ["--streams", STREAMS] * is_file, threading.Event()


def start_receiver():
    process = start(ETG, "receiver", "--store", STORE, "--id", 0, "--listen-otlp", f"127.0.0.1:{OTLP}", "--memory", "96MB")
    until(lambda: listens(OTLP), 30) or finish(2, "a receiver did not start")
    return process


def send(*spans):
    stream.write(record(spans)) if is_file else Sender(OTLP).deliver(request(spans), 120) or finish(2, "a request was not accepted")


def start_all():
    return start_workers("collector", PORTS, *streams, *["--follow"] * is_file) + start_workers("assembler", PORTS)


stream = is_file and files(1)[0]
code, _, errors = etg("init", *(streams + ["--input", "otlp-proto"] if is_file else ["--request-log"]), "--reach-time", reach, "--lookback", "60s", "--hold", "60s")
code == 0 or finish(2, f"no store was made: {errors}")
receiver, workers = is_file or start_receiver(), start_all()
send(span(first := new_trace(), 1, None, "root", SERVER, True))
until(lambda: time.sleep(1) or first.hex() in output()[0], 90) or finish(2, "the cluster does not work")

# Ten would teach that their parent never comes.
traces, began = [new_trace() for _ in range(8)], now()
root, leaf = lambda it, fails: span(it, 1, None, "root", SERVER, fails), lambda it, fails: span(it, 2, 1, "leaf", error=fails)
for it in traces:
    send(root(it, True) if CHANGE == "reach" else leaf(it, CHANGE == "hold"))
    time.sleep(0.35)
time.sleep(began + gap + 2.5 - now())
moved = STREAMS if AWAY == "folder" else STREAMS / "s000.log"
moved.rename(HOME / "away") if is_file else [stop(it) for it in [receiver] + workers * (AWAY == "all")]
time.sleep(0.5)
due = [leaf(it, False) if CHANGE == "reach" else root(it, CHANGE == "lookback") for it in traces]
time.sleep(4)


def reconfigure():
    """It may wait for a window, which the outage holds up."""
    command = start(ETG, "reconfigure", "--store", STORE, *flags)
    until(lambda: command.poll() is not None, 3)
    return command


command = LEADER == "back" or reconfigure()
if LEADER == "lost" and AWAY != "all":
    stop(workers[1])
    workers[1:] = start_workers("assembler", PORTS)
time.sleep(6)
(HOME / "away").rename(moved) if is_file else start_receiver()
AWAY == "all" and start_all()
rested = now() + 5
command = reconfigure() if LEADER == "back" else command
time.sleep(max(0, rested - now()))
[send(it) for it in due]
ids = {it.hex() for it in traces}
until(lambda: time.sleep(1) or ids <= output()[0].keys(), 150) or finish(1, "traces were never output")
until(lambda: command.poll() == 0, 30) or finish(2, f"reconfigure did not succeed: {problems(2)}")
found, warnings = output()
partial = [id for id in ids if [sorted(it) for it in found[id]] != [["leaf", "root"]]]
finish(bool(partial), f"{len(partial)} of {len(ids)} traces are partial or doubled, {sum(id not in warnings for id in partial)} of them unmarked. {sum(id in warnings for id in ids)} are marked")
