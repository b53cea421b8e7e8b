"""A command loses a setting that nobody named. The control leaves the file's key out.

case=section: `etg up --config` runs with flags that override its [up] section. `etg reconfigure --hold 2m` then applies that section.
case=first: a rule that a flag gave when the store was made goes when a file adds another. case=metrics: span metrics that were turned
on by hand go off when an upgrade takes a dimension out of the file. case=lookback: a lookback that was set by hand is cut when an
upgrade sets a reach of 5m or more."""

import subprocess
import time

from harness import ETG, SCRATCH, SERVER, Up, new_trace, option, request, say, span, verdict
from sampling import CONTROL, reconfigure, send, settle

CASE = option("case", "section")


def etg(words):
    done = subprocess.run([ETG, *words.split()], cwd=SCRATCH, capture_output=True, text=True)
    say("etg", words, "->", done.returncode, (done.stdout + done.stderr)[:330])
    return done.stdout


def write(name, keys):
    (SCRATCH / name).write_text("store = 'store'\nrequest-log = true\n" + ("" if CONTROL else keys))


if CASE == "section":
    (file := SCRATCH / "etg.toml").write_text("[up]\n" + ("" if CONTROL else "error-rule = ['a=1']\n"))
    up = Up(4317, "--config", str(file), "--error-rule", "a=1", "--error-rule", "outcome=declined")
    say(reconfigure(up, "--config", str(file), "--hold", "2m"))
    time.sleep(2)
    traces = [new_trace() for _ in range(20)]
    send(up.port, request([span(it, kind=SERVER, tags={"outcome": "declined"}) for it in traces]))
    settle(up)
    stored = up.output()[0]
    verdict((kept := sum(it.hex() in stored for it in traces)) < 20, f"{kept} of 20 declined payments were kept after a change of the hold")
write("a.toml", "")
if CASE == "first":
    wanted = "outcome=declined"
    etg("init --store store --request-log --error-rule outcome=declined")
    write("b.toml", "error-rule = ['b=1']")
    etg("reconfigure --config b.toml")
else:
    wanted, key = {"metrics": ("--span-metrics", "span-metrics-dimension = ['x']"), "lookback": ("--lookback 30m", "reach-time = '5m'")}[
        CASE
    ]
    etg("init --config a.toml")
    etg("reconfigure --store store " + wanted)
    write("b.toml", key)
    etg("reconfigure --config b.toml --previous a.toml")
    CASE == "metrics" and etg("reconfigure --config a.toml --previous b.toml")
after = etg("reconfigure --store store").split("\n")[0]
verdict(wanted not in after, f"{wanted} was given by a flag, and now: {after}")
