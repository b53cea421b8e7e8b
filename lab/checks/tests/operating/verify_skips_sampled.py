"""The pages of a finished store's sampled traces are lost. The control loses none."""

from checker import read, run, show
from harness import ETG, SCRATCH, give_up, option, verdict

streams = SCRATCH / "streams"
run(
    ETG,
    "generate",
    streams,
    "--format",
    "otlp-proto",
    "--spans",
    20000,
    "--streams",
    2,
    "--reach-time",
    "5s",
    "--failing",
    0.05,
    "--seed",
    1,
)
run(
    ETG,
    "up",
    "--streams",
    streams,
    "--store",
    "store",
    "--input",
    "otlp-proto",
    "--reach-time",
    "5s",
    "--keep-percent",
    20,
    "--collectors",
    1,
    "--assemblers",
    1,
)[0] and give_up("etg up has failed")
before = read("store", "--class", "sampled")[0] or give_up("nothing is sampled")
for page in [] if option("control", 0) else (SCRATCH / "store").glob("windows/*/*.s*.page"):
    page.unlink()
code, text = show(ETG, "verify", "--streams", streams, "--store", "store")
after = read("store", "--class", "sampled")[0]
verdict(
    code == 0 and after != before,
    f"{len(after)} of {len(before)} sampled traces can be read, and `etg verify` exits with {code}: {text.strip().splitlines()[-1]}",
)
