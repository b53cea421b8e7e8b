"""`follow = true`, which the manual prescribes for files on several machines, makes `etg cat` wait for ever. The control has it in the
section [up]."""

import os
import subprocess
from pathlib import Path

from files import CONTROL, Cluster, append, etg, healthy, line, make_streams, new_id, status
from harness import give_up, until, verdict

paths = make_streams(2)
Path("etg.toml").write_text(f'streams = "spans"\nstream-names = "s{{00..01}}.log"\n{"[up]" * CONTROL}\nfollow = true\n')
os.environ["ETG_CONFIG"] = "etg.toml"
cluster = Cluster(follow=False)
[append(it, line(new_id(), tags="error=1") + healthy(21_000)) for it in paths]
until(lambda: status()["counts"]["traces"] == 2, 30) or give_up("nothing is output", cluster.said())
try:
    plain = f"exits with {etg('cat', timeout=15)[0]}"
except subprocess.TimeoutExpired:
    plain = "does not return"
code, _, errors = etg("cat", "--format", "parquet")
verdict(plain == "does not return" or code != 0, f"`etg cat` {plain}, and with `--format parquet` it exits with {code} {errors.strip()}")
