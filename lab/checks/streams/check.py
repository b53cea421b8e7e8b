"""Runs scenarios side by side, each in namespaces of its own, and prints a line for each. See README.md."""
import ast, gc, json, os, pickle, random, shutil, subprocess, sys, tempfile, time, traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
import threading
import judge, plant, rig, scenarios


def program(c, promise, script, *words):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    done = subprocess.run([sys.executable, "-B", Path(__file__).parent / "../scripts/streams" / script, c.etg, c.folder, *words], capture_output=True, text=True)
    verdict = (done.stdout.strip() or done.stderr.strip()).split("\n")[-1]
    Path(f"{c.folder}/result.json").write_text(json.dumps({0: {}, 1: {"broken": {promise: [verdict]}}}.get(done.returncode, {"error": verdict})))
    os._exit(0)


def one(name, settings):
    """Runs inside the namespaces."""
    gc.disable()
    c = scenarios.scenario(name, **settings)
    c.vary and vars(c).update({key: it for key, it in c.vary(random.Random(c.seed)).items() if key not in settings})
    print({key: it for key, it in vars(c).items() if it != scenarios.DEFAULTS.get(key)}, flush=True)
    c.rate = int(c.rate * c.scale)
    try:
        c.program and program(c, *c.program)
        record = rig.Rig(c).run()
        found, facts = (judged := judge.Judge(c, record)).judge()
        result = {"broken": found, "facts": facts, **({"error": "; ".join(gaps)} if not found and (gaps := judged.gaps()) else {})}
        if found or c.keep:
            Path(f"{c.folder}/record.pickle").write_bytes(pickle.dumps(record))
        if name == "planted":
            missed, facts["planted"] = plant.missed(c, record, found)
            result.update({"error": f"the judge missed: {missed}"} if missed else {})
    except Exception as error:
        result = {"error": str(error) if isinstance(error, rig.CannotRun) else traceback.format_exc()}
    Path(f"{c.folder}/result.json").write_text(json.dumps(result))
    os._exit(0)


def main(etg, *words):
    settings = {key: ast.literal_eval(it) if it[:1] in "0123456789[{(" or it in ("True", "False") else it for key, it in (word.split("=", 1) for word in words if "=" in word)}
    names = [it for it in words if "=" not in it] or list(scenarios.SCENARIOS)
    if unknown := [it for it in names if it not in scenarios.SCENARIOS]:
        print(f"unknown: {unknown}. The scenarios are: {' '.join(scenarios.SCENARIOS)}")
        return 2
    seed, free = settings.pop("seed", random.randrange(10 ** 6)), [settings.pop("jobs", len(os.sched_getaffinity(0)))]
    scratch = Path(tempfile.mkdtemp(prefix="check-streams-", dir=settings.pop("scratch", None)))
    capacity, turn, waiting = free[0], threading.Condition(), list(range(len(names)))
    print(f"seed={seed}; scratch in {scratch}", flush=True)

    def run(number, name):
        cores, folder = min(capacity, scenarios.scenario(name).cores), scratch / f"{number:02}-{name}"
        with turn:
            turn.wait_for(lambda: free[0] >= cores and waiting[0] == number)
            free[0] -= cores
            waiting.pop(0)
            turn.notify_all()
        folder.mkdir()
        given = {"scale": 1, "keep": False, **settings, "etg": str(Path(etg).resolve()), "seed": seed + 10 * names[:number].count(name), "folder": str(folder), "bucket_root": f"{folder}/bucket",
                 "kafka_libs": os.environ["KAFKA_LIBS"], "versitygw": os.environ["VERSITYGW"]}
        began = time.monotonic()
        with open(folder / "events.txt", "w") as log:
            subprocess.run(["timeout", "-s", "KILL", "1100", "unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc", sys.executable, "-B", __file__, "--one", name, repr(given)], stdout=log, stderr=log)
        result = json.loads((folder / "result.json").read_text()) if (folder / "result.json").exists() else {"error": "it did not finish; see events.txt"}
        broken = dict(sorted(result.get("broken", {}).items(), key=lambda it: int(it[0][1:])))
        verdict = "COULD NOT RUN" if "error" in result else "BROKEN " + " ".join(broken) if broken else "held"
        line = f"{name:18} {verdict:22} seed={given['seed']} {time.monotonic() - began:.0f}s " + " ".join(f"{key}={it}" for key, it in result.get("facts", {}).items())
        details = [f"    {promise} ({len(texts)} times) {it[:700]}" for promise, texts in broken.items() for it in texts[:3]] + [f"    {result.get('error')}"] * ("error" in result)
        print("\n".join([line, *details] + [f"    kept in {folder}"] * (verdict != "held")), flush=True)
        if not given["keep"]:  # logs, the record and the store stay after a failure
            [shutil.rmtree(it, ignore_errors=True) for it in ([folder] if verdict == "held" else [*folder.glob("kafka-*"), folder / "streams", folder / "streams-copy", folder / "index", folder / "tmp"])]
        with turn:
            free[0] += cores
            turn.notify_all()
        return line, list(broken), "error" in result
    with ThreadPoolExecutor(len(names)) as pool:
        results = list(pool.map(run, range(len(names)), names))
    any(scratch.iterdir()) or scratch.rmdir()
    broken = sorted({it for _, some, _ in results for it in some}, key=lambda it: int(it[1:]))
    print("\n".join(["", *(it[0] for it in results), "broken promises: " + (" ".join(broken) or "none")]))
    return 1 if broken else 2 if any(it[2] for it in results) else 0


if __name__ == "__main__":
    sys.exit(one(sys.argv[2], ast.literal_eval(sys.argv[3])) if sys.argv[1] == "--one" else main(*sys.argv[1:]))
