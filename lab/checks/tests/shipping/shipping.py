"""What the scripts in this folder share."""

import atexit
import os
import shutil
import subprocess
from pathlib import Path

from harness import CACHE, SCRATCH, give_up, option

IS_CONTROL = option("control", 0) == 1
CHART = Path(option("chart", str(Path(__file__).resolve().parents[4] / "deploy/chart"))).resolve()
os.chdir(SCRATCH)


def program(name):
    return shutil.which(name, path=f"{CACHE}/outside/bin") or give_up(f"{name} is missing")


def start(name, *words):
    """Starts an outside program, with its output in SCRATCH/NAME.log."""
    process = subprocess.Popen([program(name), *words], stdout=open(f"{name}.log", "ab"), stderr=subprocess.STDOUT)
    atexit.register(process.kill)
