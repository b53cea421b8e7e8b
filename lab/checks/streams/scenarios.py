"""The scenarios. Each overrides some of DEFAULTS. A fault is "HOW TARGET", and `overlap` threads draw them at random."""
import time, types
from pathlib import Path
from rig import until

DEFAULTS = dict(
    input="lines", kafka=False, brokers=0, transactions=False, topic={}, bucket=False, program=None, replicas=0, spare=[], latency=0, flaky=0, start_at_end=False, small_disk=False, copies=False, vary=None, up=False, log=[],
    streams=6, collectors=6, assemblers=3, memory="64MiB", reach=20000, reach_time=0, spread=0, lookback=14, hold=12, rule=False, retain=[],
    rate=40_000, one_in=200, bursts=[(20, 28), (50, 55)], lulls=[], stalls=0, kinds={"plain": 10, "edge": 3, "healthy": 3, "copies": 1}, rare={"wide": 15, "many": 15},
    seconds=70, calm=5, backlog=0, patience=90, faults=[], overlap=3, gap=(0.5, 5), longest=18, choices={}, trim=False, script=None, afterwards=None,
    readers=[], otlp_exporters=1, shares=[], backend_fails=0, backend_delay=0, forward=False, record_size="1MB", verify=True, repair=0, fault_wait=0, strict=False, cores=2)

NODES = [f"{how} {role}" for how in ("kill", "pause", "cut") for role in ("collector", "collector", "assembler", "leader")] + ["drain collector", "drain leader"]
PARTITIONS = ["split assemblers", "blind assemblers"]
ALL = NODES + PARTITIONS + ["kill everything", "pause everything"]
READERS = [f"{how} {role}" for how in ("kill", "kill", "pause", "cut") for role in ("exporter", "exporter", "query")] + ["kill resumer"] * 3
BROKERS = ["kill broker", "pause broker", "cut broker", "unkafka collector"]
STORE = ["pause bucket", "kill bucket", "unstore leader", "unstore assembler", "unstore collector"]
LINES = dict(reach_time=3, kinds={"plain": 10, "edge": 4, "healthy": 2, "copies": 1, "early": 3, "late": 2, "late_error": 2, "much_later": 0.5})
OTLP = dict(input="otlp-proto", reach_time=3, rate=16_000, kinds={**LINES["kinds"], "copies": 3, "timeout": 3, "parent": 2, "message": 2, "long": 2, "never": 1, "stale": 0.5, "stale_error": 0.5})
KAFKA = dict(kafka=True, brokers=1, cores=3)



def three_failures(rig):
    """The brief's: a paused collector, a burst meanwhile and afterwards, and collectors that die between report and pull."""
    time.sleep(5)
    rig.pause(rig.pick("collector"), 30)
    for _ in range(3):
        time.sleep(3)
        rig.control.silence.value = 1  # errors in the other streams are now reported, and cannot be pulled yet
        rig.during("silence a stream", 2)
        victims = [rig.background(rig.kill, rig.pick("collector"), 3) for _ in range(rig.c.collectors // 4 + 1)]
        time.sleep(0.3)
        rig.control.silence.value = 0
        [it.join() for it in victims]


def long_absences(rig):
    """No cluster for longer than the lookback and the hold, in three ways."""
    for how in ("kill", "pause"):
        time.sleep(8)
        rig.everything(how, 24)
    time.sleep(8)
    [it.join() for it in [rig.background(rig.kill, it, 24) for it in rig.of(rig.rng.choice(["collector", "assembler"]))]]


def blinks(role, seconds):
    def script(rig):
        for _ in range(8):
            time.sleep(5)
            [it.join() for it in [rig.background(rig.pause, it, rig.rng.uniform(*seconds)) for it in rig.of(*role.split())]]
    return script


def lagging_readers(rig):
    for _ in range(2):
        time.sleep(6)
        [it.join() for it in [rig.background(rig.pause, it, 32) for it in rig.of("exporter", "query", "resumer")]]


def gap(rig, restarted=lambda: None):
    """Kafka deletes records that a stopped cluster has not read, or that it has read and may need again."""
    from confluent_kafka import OFFSET_END, TopicPartition
    from confluent_kafka.admin import OffsetSpec
    time.sleep(12)
    asked = [TopicPartition("spans", n, OFFSET_END) for n in rig.rng.sample(range(rig.c.streams), rig.c.streams // 2)]
    if rig.c.is_read:
        asked = [TopicPartition("spans", key.partition, it.result().offset) for key, it in rig.admin.list_offsets({it: OffsetSpec.latest() for it in asked}).items()]
    time.sleep(rig.rng.uniform(1, 6))
    rig.c.is_read or (rig.stop_cluster(), time.sleep(4))
    rig.record["deleted"] = {key.partition: it.result().low_watermark for key, it in rig.admin.delete_records(asked).items()}
    rig.record["gap_until"] = float("inf")
    rig.fault("kill collector") if rig.c.is_read else rig.during("no cluster", 2, rig.start_cluster)
    restarted()
    if not until(lambda: any(code == 3 for _, _, code, *_ in rig.record["exits"]), 15 if rig.c.is_read else 40) and not rig.c.is_read:
        rig.broken("S27", "the cluster did not halt at a gap")
    rig.record["before_gap"] = set(rig.parts())  # their spans are gone, so they are not damaged later
    code, out, errors = rig.etg("accept-gap", streams=True)
    code == 0 or rig.broken("S27", f"accept-gap exited with {code}: {errors[-300:]}")
    rig.everything("kill", 0.5, (rig.c.collectors, rig.c.assemblers, rig.c.memory))
    rig.record["gap_until"] = time.monotonic()
    for fault in ["kill leader", "kill collector", "kill everything"]:
        time.sleep(rig.rng.uniform(1, 8))
        rig.fault(fault)


def gap_beside_a_lost_collector(rig):
    gap(rig, lambda: rig.background(rig.cut, rig.pick("collector"), 45))


def weekend(rig):
    """A topic that is idle for longer than Kafka's retention, and a restart near the end of that."""
    time.sleep(66)
    rig.everything("kill", 1)


def shrinking_reach(rig):
    """Producers keep the old reach until just before the command, while the cluster is away."""
    for reach in (500, 20000, 500):
        time.sleep(8)
        away = rig.background(rig.everything, "kill", 10)
        time.sleep(8)
        rig.reconfigure(reach=reach)
        away.join()


def always_repairing(rig):
    """A repair of a sound store, again and again, must harm nothing that assemblers are writing."""
    end = time.monotonic() + rig.c.seconds
    while time.monotonic() < end:
        code, out, errors = rig.etg("repair", streams=True)
        code == 0 or rig.broken("S38", f"repair of a sound store exited with {code}: {(out.decode() + errors)[-400:]}")
        time.sleep(0.1)


def compaction(rig):
    from confluent_kafka.admin import AlterConfigOpType, ConfigEntry, ConfigResource
    time.sleep(10)
    policy = ConfigEntry("cleanup.policy", "compact", incremental_operation=AlterConfigOpType.SET)
    rig.control.stop.value = 1  # its records have no keys, which a compacted topic refuses
    rig.producers.join(100)
    [it.result() for it in rig.admin.incremental_alter_configs([ConfigResource("topic", "spans", incremental_configs=[policy])]).values()]
    if not until(lambda: b"compact" in rig.etg("status")[1], 75, 2):
        rig.broken("S28", "no warning of a compacted topic")


def refusals(rig):
    """On a finished store: what must be refused, and streams that no longer match it."""
    c, path = rig.c, Path(rig.c.streams_at) / "s000.log"
    data = path.read_bytes()

    def refused(what, *settings):
        if rig.etg("up", "--run-dir", f"{c.folder}/run-3", *(settings or rig.settings()), streams=True, timeout=60)[0] in (0, None):
            rig.broken("S17", f"{what} was not refused")

    def wrong(what):
        if (code := rig.etg("verify", streams=True)[0]) != 1:
            rig.broken("S37", f"verify exited with {code} though {what}")
    refused("another reach", "--reach", "77")
    refused("another rule", *rig.settings(), "--error-rule", "a=b")
    path.with_name("s999.log").touch(), refused("another stream"), path.with_name("s999.log").unlink()
    path.write_bytes(data[:-100]), refused("a stream that has shrunk")
    path.write_bytes(data + b"abc|1|1|0|1|s|o|h|error=1\n"), refused("a stream that has grown after its end")
    path.write_bytes(data.replace(b"|http.status_code=200&error=0\n", b"|http.status_code=200&error=1\n", 1)), wrong("an error trace is not in the store")
    path.write_bytes(data.replace(b"|op|host|error=1\n", b"|op|HOST|error=1\n", 1)), wrong("a span differs")
    path.write_bytes(data)


ONE_LEFT = dict(spare=["assembler-2", "collector-4"], faults=NODES[:-2] + PARTITIONS * 2, longest=30, overlap=4, gap=(0.2, 2), bursts=[], one_in=100)
EVERY_READER = ["kafka", "checkpoint", "query", "http"]
SETTINGS = dict(choices={"reach_time": [1, 2, 3, 5], "lookback": [0, 6, 14, 25], "hold": [0, 5, 12, 20], "rule": [True, False]})
SCENARIOS = {
    # The brief's set-up: files, with a reach in lines or records
    "brief": dict(up=True, streams=16, collectors=64, assemblers=4, memory="512MB", rate=160_000, script=three_failures, seconds=55, bursts=[(20, 25), (45, 50)], cores=4),
    "brief-small": dict(collectors=3, assemblers=2, rate=100_000, script=three_failures, seconds=55, rare={"wide": 5, "many": 5, "huge": 20}),
    "lines-calm": dict(up=True, rate=80_000, seconds=30, bursts=[(10, 20)], afterwards=refusals),
    "lines-one-fault": dict(reach=4000, faults=NODES[:-2], overlap=1, gap=(3, 5), fault_wait=4, bursts=[]),
    "lines-faults": dict(rate=60_000, stalls=3, faults=ALL + ["damage parts", "hide file"], repair=30, readers=["checkpoint"]),
    "lines-one-left": dict(**ONE_LEFT, reach=4000, fault_wait=10),
    "lines-up": dict(up=True, stalls=2, faults=ALL[:12] + ALL[-2:] * 2 + ["second up"], trim=True, verify=False),
    "lines-bucket": dict(bucket=True, stalls=2, faults=ALL + STORE * 2, repair=10, readers=["http"]),
    "records": dict(input="otlp-proto", reach=100, rate=16_000, stalls=2, faults=ALL + ["damage parts"], repair=30, readers=["query"]),
    "lines-settings": dict(choices={"reach": [100, 2000, 20000, 40000], "rule": [True, False]}, kinds={**DEFAULTS["kinds"], "rule": 5}, stalls=3,
                           faults=ALL + ["reconfigure reach", "reconfigure rule"] * 5, repair=30),
    "lines-shrinking": dict(script=shrinking_reach, seconds=55),
    "lines-copies": dict(copies=True, rate=30_000, faults=ALL),
    # Files with a reach in time
    "time-copies": dict(LINES, copies=True, rate=20_000, faults=ALL),
    "time-any": dict(OTLP, faults=ALL + ["behead everything"], repair=30, vary=lambda rng: dict(
        reach_time=rng.choice([0.5, 1, 3, 6]), lookback=rng.choice([0, 7, 8, 20]), hold=rng.choice([0, 2, 7, 25]), **rng.choice([{}, {}, dict(input="lines", kinds=LINES["kinds"])]))),
    "time-split": dict(OTLP, one_in=40, rate=8000, kinds={"edge": 3, "early": 1, "timeout": 1, "late": 1}, faults=PARTITIONS * 3 + NODES[:12], gap=(0.2, 2)),
    "time-repairing": dict(OTLP, script=always_repairing, faults=["pause assembler", "pause assembler", "kill assembler", "split assemblers", "kill everything"], gap=(0.1, 1), longest=10, cores=3),
    "retention-repairing": dict(OTLP, script=always_repairing, retain=["--retain", "5s"], faults=ALL, kinds={**OTLP["kinds"], "late_error": 0, "much_later": 0, "copies": 0}, readers=["query"], cores=3),
    "time-two-clusters": dict(OTLP, up=True, faults=["second up"] * 3 + ["kill assembler", "pause leader"], overlap=2, gap=(0.2, 2), repair=30, cores=3),
    "time-defaults": dict(OTLP, up=True, rate=5000, reach_time=6, hold=60, lookback=300, memory="512MB", seconds=150, faults=ALL[:12] + ALL[-2:], overlap=1, patience=150,
                          kinds={**OTLP["kinds"], "much_later": 0, "stale": 0, "stale_error": 0}, repair=30, cores=1),
    "time-full-disk": dict(OTLP, small_disk=True, faults=ALL + ["fill store", "fill store", "fill tmp"] * 3, rare={"wide": 5, "many": 5}),
    "time-flaky-bucket": dict(OTLP, bucket=True, flaky=0.02, faults=ALL, overlap=1, readers=["http", "query"], repair=10),
    "time-trim-tables": dict(OTLP, lookback=8, hold=25, faults=NODES + ["untable everything", "spoil table", "kill everything"] * 2, trim=True, verify=False),
    "retention-tight": dict(OTLP, retain=["--retain-size", "1MB"], faults=ALL, readers=["query"], kinds={**OTLP["kinds"], "late_error": 0, "much_later": 0, "copies": 0}),
    "kafka-weekend": dict(OTLP, **KAFKA, transactions=True, rate=4000, bursts=[(5, 10)], lulls=[(12, 72)], lookback=8, hold=8, trim=40, script=weekend, seconds=85,
                          kinds={"plain": 3, "early": 1, "timeout": 1}, verify=False),
    "planted": dict(OTLP, **KAFKA, rare={}, seconds=30, bursts=[(10, 18)], readers=EVERY_READER, repair=5),
    "time-calm": dict(LINES, up=True, reach_time=5, seconds=40, bursts=[(10, 20)], lulls=[(25, 35)]),
    "time-lines": dict(LINES, faults=ALL + READERS[:6] + ["kill query", "kill resumer"], repair=30, readers=["checkpoint", "http", "query"], lulls=[(35, 42)]),
    "time-otlp": dict(OTLP, faults=ALL + ["kill exporter", "kill query"], repair=30, readers=["grpc", "query"], otlp_exporters=2, lulls=[(35, 42)]),
    "time-one-left": dict(OTLP, **ONE_LEFT, fault_wait=13),
    "bucket-one-left": dict(LINES, **{**ONE_LEFT, "faults": STORE[2:] * 2 + NODES[:-2] + PARTITIONS}, bucket=True, fault_wait=13),
    "time-json": dict(OTLP, input="otlp-json", rate=8_000, up=True, faults=ALL[:12] + ALL[-2:] + ["second up"], repair=10),
    "time-many": dict(LINES, streams=500, collectors=2, faults=ALL, overlap=1, seconds=40, rare={"wide": 1}, repair=10),
    "time-large": dict(OTLP, collectors=2, assemblers=2, rare={"wide": 2, "many": 2, "huge": 15}, faults=ALL, overlap=2, repair=10, readers=["query", "http"], cores=3),
    "time-damage": dict(OTLP, faults=NODES + ["damage parts", "damage parts", "spoil table", "untable everything", "hide file"] * 2, repair=1000),
    "time-newest": dict(OTLP, faults=NODES + ["maim everything"] * 8 + ["untable everything"], overlap=2, longest=8, repair=30),
    "time-trim": dict(LINES, faults=ALL + ["kill everything"], trim=True, verify=False),
    "time-backlog": dict(OTLP, backlog=30, script=long_absences, bursts=[(10, 14), (45, 49)], repair=30),
    "time-bucket": dict(OTLP, bucket=True, faults=ALL + STORE * 2, repair=10, readers=["http"]),
    "time-slow-bucket": dict(OTLP, bucket=True, latency=0.1, reach_time=6, hold=20, lookback=25, faults=["kill leader", "pause leader", "kill assembler", "kill collector", "pause collector"], seconds=100, overlap=1, gap=(16, 18), fault_wait=10, verify=False),
    "time-slow-dense": dict(OTLP, bucket=True, latency=0.1, reach_time=6, hold=20, lookback=25, faults=NODES, overlap=1, fault_wait=10, verify=False),
    "time-settings": dict(OTLP, **SETTINGS, spread=5, kinds={**OTLP["kinds"], "rule": 3}, faults=NODES + [f"reconfigure {it}" for it in SETTINGS["choices"]] * 2, repair=30, readers=["query"]),
    "retention": dict(OTLP, brokers=1, retain=["--retain", "15s"], kinds={**OTLP["kinds"], "much_later": 0}, script=lagging_readers, faults=NODES, overlap=1, readers=EVERY_READER, cores=3),
    # Kafka
    "kafka-lines": dict(LINES, **KAFKA, faults=ALL + READERS[::3] + ["kill exporter", "add partitions"] * 2, repair=20, readers=["kafka", "query"], record_size="64kB"),
    "kafka-otlp": dict(OTLP, **KAFKA, faults=ALL + BROKERS + ["add partitions", "kill exporter"], repair=20, readers=["kafka"], bucket=True),
    "kafka-brokers": dict(OTLP, kafka=True, brokers=3, faults=NODES + BROKERS * 3 + ["depose broker"] * 4 + ["pause controller"] + ["kill exporter", "pause exporter"] * 2, readers=["kafka"], seconds=100, cores=5),
    "kafka-deposed": dict(OTLP, kafka=True, brokers=3, rate=6000, one_in=40, bursts=[], rare={}, faults=["depose broker"] * 3 + ["lag broker", "kill collector", "kill leader", "kill everything"],
                          overlap=2, gap=(2, 8), seconds=100, cores=4),
    "kafka-moves": dict(LINES, kafka=True, brokers=3, rate=10_000, one_in=40, bursts=[], faults=["move partitions"] * 3 + ["drain broker"] * 3 + ["kill kafka", "kill collector", "kill leader"],
                        overlap=2, gap=(0.5, 2), seconds=90, cores=5),
    "kafka-one-replica": dict(LINES, kafka=True, brokers=3, replicas=1, topic={"min.insync.replicas": "1"}, rate=10_000, one_in=40, bursts=[],
                              faults=["move partitions"] * 2 + ["drain broker", "kill broker", "pause broker", "kill collector", "kill leader"], overlap=2, seconds=80, cores=5),
    "kafka-many": dict(OTLP, **KAFKA, streams=200, collectors=2, backlog=15, faults=ALL, overlap=1, rare={"wide": 0.5}, seconds=40, repair=10),
    "kafka-transactions": dict(LINES, **KAFKA, transactions=True, faults=ALL + ["pause broker", "add partitions"], repair=20),
    "kafka-transactions-otlp": dict(OTLP, **KAFKA, transactions=True, faults=ALL, trim=True, verify=False),
    "kafka-backlog": dict(LINES, **KAFKA, up=True, backlog=30, script=long_absences, bursts=[(10, 14), (45, 49)], repair=20),
    "kafka-reach": dict(**KAFKA, stalls=2, faults=ALL + BROKERS, repair=20),
    "kafka-gap": dict(OTLP, **KAFKA, script=gap, is_read=False, seconds=50, repair=1000),
    "kafka-gap-read": dict(OTLP, **KAFKA, script=gap, is_read=True, seconds=50, repair=1000),
    "kafka-start-at-end": dict(OTLP, **KAFKA, transactions=True, start_at_end=True, backlog=15, bursts=[(10, 20)], seconds=30, faults=ALL, overlap=1),
    "kafka-partitions": dict(LINES, **KAFKA, up=True, rate=8000, one_in=10, kinds={"edge": 3, "early": 1, "late": 1}, bursts=[], seconds=40, gap=(2, 6), repair=20,
                             faults=["add partitions"] * 3 + ["kill everything", "pause leader", "kill collector"], overlap=2),
    "replication-stalls": dict(LINES, kafka=True, brokers=3, rate=4000, one_in=20, rare={}, bursts=[], faults=["lag broker"], overlap=1, gap=(8, 10), seconds=25, cores=4),
    "kafka-compacted": dict(LINES, **KAFKA, rate=2000, script=compaction, seconds=20),
    "exporters": dict(OTLP, brokers=1, faults=READERS + ["pause broker", "kill broker", "kill leader", "fail backend", "fail backend", "damage parts", "damage parts"], gap=(0.2, 2), readers=EVERY_READER, record_size="100kB", otlp_exporters=2, cores=3),
    "exporters-shared": dict(OTLP, brokers=1, shares=["--shares", "4"], faults=READERS[:2] * 2 + ["pause exporter", "cut exporter", "drain exporter"] * 2 + ["pause broker", "kill broker", "kill everything", "fail backend"],
                             gap=(0.2, 2), readers=["kafka", "grpc"], record_size="100kB", otlp_exporters=3, backend_fails=0.1, cores=3),
    # The kinds of request and fault behind the known failures, and where the documents promise less than the brief
    "slow-streams": dict(rate=6000, seconds=15, bursts=[], rare={}, strict=True, cores=1),
    "never-comes": dict(OTLP, rate=2000, one_in=20, kinds={"never": 1}, rare={}, seconds=10, strict=True, cores=1),
    "server-parent": dict(OTLP, rate=2000, one_in=20, kinds={"server_parent": 1}, rare={}, seconds=10, cores=1),
    "broker-blinks": dict(LINES, **KAFKA, rate=4000, one_in=10, kinds={"edge": 1}, rare={}, bursts=[], script=blinks("broker", (0.6, 1.1)), seconds=40),
    "hold-ends": dict(OTLP, rate=2000, one_in=10, kinds={"last_moment": 1, "edge": 1}, rare={}, bursts=[], script=blinks("collector assembler", (0.5, 4)), seconds=40, cores=1),
    "machine-pauses": dict(OTLP, **KAFKA, rate=2000, one_in=10, kinds={"last_moment": 1, "edge": 1}, rare={}, bursts=[], script=blinks("broker collector assembler", (1.5, 5)), seconds=40),
    "growing-jobs": dict(OTLP, rate=8000, one_in=40, bursts=[], hold=8, lookback=30, kinds={"plain": 5, "job": 2, "timeout": 1}, rare={}, faults=ALL, overlap=2, repair=10),
    "flaky-http": dict(OTLP, rate=8000, readers=["http"], backend_fails=0.5, faults=["kill exporter", "drain exporter", "fail backend", "refuse traces", "kill leader"], overlap=2),
    "flaky-grpc": dict(OTLP, rate=8000, readers=["grpc"], backend_fails=0.3, faults=["kill exporter", "pause exporter", "fail backend", "refuse traces", "kill leader"], overlap=2),
    "forward-to": dict(up=True, forward=True, readers=["grpc"], otlp_exporters=0, backend_delay=3, reach=1000, seconds=25, calm=0, bursts=[(10, 60)], rare={}, faults=ALL[:4], overlap=1),
    "too-few-replicas": dict(LINES, kafka=True, brokers=3, topic={"min.insync.replicas": "3"}, rate=4000, one_in=20, rare={}, bursts=[], faults=["drain broker", "drain broker", "kill leader"],
                             overlap=1, gap=(8, 10), seconds=60, cores=4),
    "retention-untabled": dict(OTLP, retain=["--retain", "5s"], faults=NODES + ["untable everything"] * 6, kinds={**OTLP["kinds"], "late_error": 0, "much_later": 0, "copies": 0}),
    # Scripts in ../scripts/streams/, with the promise that each tests
    "stand-in-memory": dict(program=("S13", "assembler_memory.py")),
    "store-replaced": dict(program=("S33", "store_replaced.py", "kafka=1")),
    "flaky-backend": dict(program=("S32", "flaky_backend.py"), cores=1),
    "writes-refused": dict(program=("S22", "kafka_cannot_be_written.py", "how=refuse")),
    "topic-made-anew": dict(program=("S54", "topic_made_anew.py")),
    "topic-made-anew-unseen": dict(program=("S54", "topic_made_anew.py", "cluster=stopped")),
    "verify-retention": dict(program=("S37", "beside_cluster.py")),
    "reach-shortened": dict(program=("S29", "reach_shortened.py"), cores=1),
    "hold-shortened": dict(program=("S29", "reach_shortened.py", "change=hold"), cores=1),
    "rule-while-paused": dict(program=("S29", "rule_while_paused.py"), cores=1),
    "rule-while-paused-time": dict(program=("S29", "rule_while_paused.py", "reach=time"), cores=1),
    "leaked-id": dict(program=("S18", "admitted.py", "case=leaked_id"), cores=1),
    "producer-rests-file": dict(program=("S22", "producer_rests.py", "stream=file"), cores=1),
    "producer-rests-kafka": dict(program=("S22", "producer_rests.py", "stream=kafka")),
    "first-start-late": dict(program=("S22", "first_start.py", "lost=late"), cores=1),
    "first-start-early": dict(program=("S22", "first_start.py", "lost=early"), cores=1),
    "first-start-unstored": dict(program=("S22", "first_start.py", "lost=unstored", "stream=kafka")),
    "first-start-all-lost": dict(program=("S22", "first_start.py", "lost=unstored", "collectors=lost"), cores=1),
    "huge-resource": dict(program=("S61", "neighbours.py", "case=resource")),
    "leak-at-full-rate": dict(program=("S61", "neighbours.py", "case=leak"), cores=3),
    "very-many-held": dict(program=("S13", "neighbours.py", "case=held"), cores=3),
    "refused-burst": dict(program=("S45", "refused_burst.py"), cores=1),
    "rare-peer": dict(program=("S21", "rare_peer.py"), cores=1),
    "seldom-answers": dict(program=("S21", "seldom_answers.py"), cores=1),
    "partitions-gained": dict(program=("S13", "partitions_gained.py"), cores=3),
    "late-consumer": dict(program=("S21", "late_answers.py", "span=consumer"), cores=1),
    "late-callee": dict(program=("S21", "late_answers.py", "span=callee"), cores=1),
    "late-parent": dict(program=("S21", "late_answers.py", "span=parent"), cores=1),
    "late-group": dict(program=("S21", "late_answers.py", "span=group", "down=0"), cores=1),
    "late-reply": dict(program=("S21", "late_answers.py", "span=replied", "slow=15", "down=0"), cores=1),
    "verify-hole": dict(program=("S37", "verify_hole.py"), cores=1),
    "kafka-sasl-ssl": dict(program=("S62", "secured_kafka.py")),
    "empty-lines": dict(program=("S61", "costly_batch.py", "case=newlines")),
    "large-window": dict(program=("S61", "costly_batch.py", "case=window")),
    "kafka-gap-beside-loss": dict(OTLP, **KAFKA, script=gap_beside_a_lost_collector, collectors=5, assemblers=4, is_read=False, seconds=50, repair=1000),
    "short-hold": dict(OTLP, rate=4000, one_in=40, bursts=[], hold=2, lookback=20, kinds={"plain": 5, "job": 2}, rare={}, faults=NODES, overlap=1, seconds=40, cores=1),
    "hold-ends-kafka": dict(OTLP, **KAFKA, rate=2000, one_in=10, kinds={"last_moment": 1, "edge": 1}, rare={}, bursts=[], script=blinks("broker", (1.5, 4)), seconds=40),
}


def scenario(name, **more):
    return types.SimpleNamespace(**{**DEFAULTS, **SCENARIOS[name], "name": name, **more})
