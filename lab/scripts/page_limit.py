#!/usr/bin/env python3
"""Has one `etg query` follow the output of a large cluster in an incident, and asks it questions meanwhile.

    cargo build --release -p etg -p etg-store --bin etg --example multiply
    lab/scripts/page_limit.py target/release/etg target/release/examples/multiply --seconds 600

It first runs a small cluster in which every trace fails, with as many pods as send 12M spans/s. `multiply` then writes copies of that
output to a folder at 1.8M spans/s, which takes several cores. Parts are deleted after 20 s, but stay in the index.
That needs 12 GB, and 20 GB more for every ten minutes. Every 10 s it prints the longest times, and the page's CPU and memory.
"""

import argparse
import json
import os
import subprocess
import tempfile
import threading
import time
from collections import defaultdict
from pathlib import Path
from typing import Any
from urllib.error import HTTPError
from urllib.request import urlopen

KEPT_SECONDS = 20
SOURCE_RATE = 110_000
QUESTIONS = {
    "list": "/api/etg/traces?limit=100",
    "common_tag": "/api/etg/traces?limit=100&q=http.status_code=503",
    "absent_tag": "/api/etg/traces?limit=100&q=enduser.id=1",
    "groups": "/api/etg/groups",
}


def make_source(etg: str, folder: Path) -> None:
    """Batches of five spans make the generator use 100 times as many pods."""
    flags = "--listen-otlp 127.0.0.1:24318 --assemblers 3 --silent-peer=*-provider.example --silent-peer=*-gateway"
    up = subprocess.Popen([etg, "up", "--store", folder, "--run-dir", f"{folder}-run", *flags.split()])
    try:
        time.sleep(3)
        traffic = f"--format otlp-proto --live --rate {SOURCE_RATE} --seconds 45 --reach-time 5s --batch 5"
        failures = "--burst 0s,1h,1.0 --overrunning 0.333"
        subprocess.run([etg, "generate", "http://127.0.0.1:24318", *traffic.split(), *failures.split()], check=True)
        time.sleep(20)
    finally:
        up.terminate()
        up.wait()


class Run:
    """The page, and what was measured since the last line."""

    def __init__(self, page: "subprocess.Popen[str]", store: Path) -> None:
        assert page.stdout
        self.pid, self.url, self.store = page.pid, page.stdout.readline().strip().rstrip("/"), store
        self.longest: dict[str, float] = defaultdict(float)
        self.spans = 0
        # The windows that are written, each with the time at which it was and with the ID of one of its traces.
        self.written: list[tuple[float, str]] = []
        self.windows_found = 0
        self.is_over = False

    def note(self, name: str, seconds: float) -> None:
        self.longest[name] = max(self.longest[name], seconds)

    def ask(self, name: str, path: str) -> Any:
        began = time.monotonic()
        try:
            with urlopen(self.url + path) as reply:
                return json.load(reply)
        except HTTPError as error:
            if error.code not in (404, 503):
                print(path, error.code, error.read().decode())
            return None
        finally:
            self.note(name, time.monotonic() - began)

    def look_up(self) -> None:
        while not self.is_over:
            if self.windows_found < len(self.written):
                written_at, trace = self.written[self.windows_found]
                # The trace may have a snapshot, whose part is deleted by now.
                listed = self.ask("summary", f"/api/etg/summaries?ids={trace}") or []
                self.note("wait", time.monotonic() - written_at)
                if int(trace, 16) == 0 or any(it["state"] != "still_arriving" for it in listed):
                    if listed and not self.ask("lookup", f"/api/traces/{trace}"):
                        print(f"trace {trace} is listed, but does not open")
                    self.windows_found += 1
                    continue
            time.sleep(0.05)

    def search(self) -> None:
        while not self.is_over:
            for name, path in QUESTIONS.items():
                self.ask(name, path)
            time.sleep(1)

    def delete_old_parts(self) -> None:
        passed = self.written[: max(self.windows_found - 1, 0)]
        old = sum(1 for written_at, _ in passed if written_at < time.monotonic() - KEPT_SECONDS)
        for file in self.store.glob("windows/*/*-*.pa*"):
            if file.suffix in (".part", ".page") and int(file.name.split("-")[0]) < old:
                file.unlink()

    def usage(self) -> tuple[float, int, int]:
        """Its seconds of CPU, and its resident megabytes now and at the peak."""
        ticks = Path(f"/proc/{self.pid}/stat").read_text().split()[13:15]
        status = dict(line.split(":", 1) for line in Path(f"/proc/{self.pid}/status").read_text().splitlines())
        now, peak = (int(status[key].split()[0]) * 1024 // 10**6 for key in ("VmRSS", "VmHWM"))
        return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK"), now, peak


def measure(run: Run, writer: "subprocess.Popen[str]", seconds: float) -> None:
    assert writer.stdout
    askers = [threading.Thread(target=work, daemon=True) for work in (run.look_up, run.search)]
    for asker in askers:
        asker.start()
    began = time.monotonic()
    last = (began, 0, 0.0)
    for line in writer.stdout:
        _, spans, trace = line.split()
        now = time.monotonic()
        run.written.append((now, trace))
        run.spans += int(spans)
        if now - last[0] >= 10:
            cpu, resident, peak = run.usage()
            longest, run.longest = run.longest, defaultdict(float)
            print(
                f"{now - began:4.0f} s {run.spans / 1e6:6.0f}M spans, {(run.spans - last[1]) / (now - last[0]) / 1e6:.2f}M/s,",
                f"{(cpu - last[2]) / (now - last[0]):.1f} cores, {resident} MB (peak {peak});",
                *(f"{name} {value:.3f}" for name, value in sorted(longest.items())),
                flush=True,
            )
            last = (now, run.spans, cpu)
            threading.Thread(target=run.delete_old_parts, daemon=True).start()
        if now - began > seconds:
            break
    run.is_over = True
    for asker in askers:
        asker.join()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("etg")
    parser.add_argument("multiply")
    parser.add_argument("--seconds", type=float, default=600)
    parser.add_argument("--rate", default="1800000", help="spans a second; a lower rate plays the same windows more slowly")
    parser.add_argument("--shards", default="48")
    parser.add_argument("--copies", default="12")
    parser.add_argument("--memory", default="512MB")
    parser.add_argument("--source", type=Path, help="where the small store is kept for the next run")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        source, store = options.source or Path(scratch, "source"), Path(scratch, "store")
        if not source.exists():
            make_source(options.etg, source)
        store.mkdir()
        flags = ["--index", f"{scratch}/index", "--listen", "127.0.0.1:0", "--memory", options.memory]
        page = subprocess.Popen([options.etg, "query", "--store", store, *flags], stdout=subprocess.PIPE, text=True)
        arguments = [source, store, options.copies, options.shards, options.rate]
        writer = subprocess.Popen([options.multiply, *arguments], stdout=subprocess.PIPE, text=True)
        try:
            measure(Run(page, store), writer, options.seconds)
        finally:
            for process in (writer, page):
                process.kill()
                process.wait()


if __name__ == "__main__":
    main()
