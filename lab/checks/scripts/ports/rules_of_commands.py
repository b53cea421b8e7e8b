#!/usr/bin/env python3
"""The short promises on `etg up` and its input, without load: its defaults, its metrics, its end, its nodes, what counts as an error, and streams that are malformed or replaced."""
import re
from rules import *


def start(name, *flags):
    """`etg up` in a fresh folder, which has a stream of lines unless it is there already."""
    folder = SCRATCH / name
    (folder / "streams").mkdir(parents=True, exist_ok=True)
    (folder / "streams/a.log").touch()
    process = subprocess.Popen([ETG, "up", *flags], cwd=folder, stdout=open(folder / "log", "a"), stderr=subprocess.STDOUT, start_new_session=True)
    atexit.register(lambda: process.poll() is None and os.killpg(process.pid, signal.SIGKILL))
    return folder, process


def run(folder, *words):
    return subprocess.run([ETG, *words, "--store", "etg-data/store"], cwd=folder, capture_output=True, text=True, timeout=120)


def printed(folder):
    return sorted(it.split("|")[0] for it in run(folder, "cat", "--format", "lines").stdout.split("\n\n") if it)


def append(folder, text):
    with open(folder / "streams/a.log", "a") as stream:
        stream.write(text)


def is_alive(pid):
    return Path(f"/proc/{pid}").exists() and Path(f"/proc/{pid}/stat").read_text().rsplit(")")[-1].split()[0] != "Z"


def ended(process):
    until(lambda: process.poll() is not None, 60)
    return process.poll()


line = lambda number: f"{number:x}|1|1|0|1|shop|work|host|error=1\n"
nodes = lambda folder: json.loads((folder / "etg-data/run/nodes.json").read_text())
FOLLOW = ["--streams", "streams", "--store", "etg-data/store", "--follow", "--reach-time", "1s", "--collectors", "2", "--assemblers", "2"]

folder, process = start("bare", "--error-rule", "code>=500")
until(lambda: b"Send spans" in (folder / "log").read_bytes(), 60) or give_up("it did not start")
expect("R58", "the page", until(lambda: http1(16686, "GET", "/")[0] == 200, 30))
flag = lambda value: field(9, field(1, "error") + field(2, bytes([0x10, value])))
failing = [dict(error=True), dict(extra=flag(1)), dict(tags={"error": "true"}), dict(tags={"error": "1"}), dict(tags={"code": 500}), dict(tags={"code": "503"})]
healthy = [{}, dict(extra=flag(0)), dict(extra=field(15, field(2, "error") + b"\x18\x01")), dict(extra=field(11, field(2, "exception") + attributes(3, {"error": "true", "code": 500}))),
           *(dict(tags={key: it}) for key, it in [("error", "false"), ("error", "10"), ("error", "0"), ("error", ""), ("errors", "true"), ("code", 499), ("code", "5xx"), ("a.code", 500)])]
wanted = []
for number, more in enumerate(failing + healthy):
    wanted += [(trace := new_trace()).hex()] * (number < len(failing))
    expect("R58", "a request", Sender(4317 + number % 2).post(request([span(trace, **more)], resource={"error": "true", "code": 500})), 200)
expect("R58", "gRPC", grpc(4317, request([span(new_trace())])), 0)
until(lambda: time.sleep(1) or len(printed(folder)) >= len(wanted), 60), time.sleep(8)
expect("S48", "the traces", printed(folder), sorted(wanted))


def agrees(condition):
    said = json.loads(run(folder, "status", "--json").stdout)["verdict"]["condition"]
    targets = [it for group in json.loads((folder / "etg-data/run/targets.json").read_text()) for it in group["targets"]]
    text = b"".join(http1(int(it.split(":")[1]), "GET", "/metrics")[2] for it in targets).decode()
    return [said] == re.findall(r'^etg_condition\{.*condition="(\w+)".*\} 1\.0$', text, re.M) == [condition] and re.findall(r"^etg_traces_total\S* (\d+)\.0$", text, re.M) == [str(len(wanted))]


expect("R47", "without a fault", until(lambda: agrees("flowing"), 20))
for _ in range(50):
    wanted.append((trace := new_trace()).hex())
    Sender(4318).deliver(request([span(trace, error=True)])) or give_up("a request was refused")
os.killpg(process.pid, signal.SIGKILL), time.sleep(1)
expect("R41", "the exit code", ended(start("bare", "--store", "etg-data/store", "--request-log", "--error-rule", "code>=500", "--stop-at-end")[1]), 0)
expect("R41", "the last traces", printed(folder), sorted(wanted))
expect("R41", "a follower of the finished store", run(folder, "cat", "--follow").returncode, 0)

for number in (signal.SIGINT, signal.SIGTERM):
    folder, process = start(number.name, *FOLLOW, "--no-restart")
    append(folder, line(1))
    until(lambda: time.sleep(0.5) or printed(folder), 60) or give_up("no trace came out")
    listed = nodes(folder)
    expect("S52", "the nodes", sorted(it["role"] for it in listed if is_alive(it["pid"])), ["assembler"] * 2 + ["collector"] * 2)
    first, second = ([[it for it in listed if it["role"] == role][n] for role in ("collector", "assembler")] for n in (0, 1))
    [os.kill(it["pid"], signal.SIGKILL) for it in first], append(folder, line(2))
    expect("S52", "the others take over", until(lambda: time.sleep(0.5) or printed(folder) == ["1", "2"], 30))
    if number == signal.SIGTERM:
        again = [subprocess.Popen(it["argv"], cwd=folder, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) for it in first]
        time.sleep(3), [os.kill(it["pid"], signal.SIGSTOP) for it in second], append(folder, line(3))
        expect("S52", "argv brings a node back", until(lambda: time.sleep(0.5) or printed(folder) == ["1", "2", "3"], 30))
        [os.kill(it["pid"], signal.SIGCONT) for it in second], [(it.kill(), it.wait()) for it in again]
    process.send_signal(number)
    expect("S52", f"what is left after {number.name}", (ended(process) is None, [it for it in listed if is_alive(it["pid"])]), (False, []))

for how, text in (("truncated", line(0x100)), ("replaced", "".join(map(line, range(0x200, 0x300))))):
    folder, process = start(how, *FOLLOW[:5], "--reach", "0", *FOLLOW[7:])
    append(folder, "".join(map(line, range(0x100, 0x110))))
    until(lambda: time.sleep(0.5) or len(printed(folder)) == 16, 60) or give_up("no trace came out")
    (folder / "new").write_text(text)
    (folder / "new").rename(folder / "streams/a.log") if how == "replaced" else os.truncate(folder / "streams/a.log", len(text))
    expect("S54", f"a stream is {how}", (ended(process) not in (0, None), "a.log" in (folder / "log").read_text(), len(printed(folder))), (True, True, 16))

folder, process = start("malformed", *FOLLOW)
began = now()
append(folder, line(1) + "nonsense\n" * 5000 + line(2))
expect("S50", "the good lines", until(lambda: time.sleep(0.5) or printed(folder) == ["1", "2"], 60))
logged = re.findall(r"malformed line in stream a\.log at position (\d+)", (folder / "log").read_text())
expect("S50", f"the log has {len(logged)} of them, from {logged[:1]}", logged[:1] == ["1"] and len(logged) <= 101 + now() - began)
expect("S50", "the count", until(lambda: re.search(r"\b5,?000\b[^\n]*malformed", run(folder, "status").stdout) is not None, 10))
conclude()
