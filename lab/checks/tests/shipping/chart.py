"""Real Helm installs the chart into a real API server with its Job controller. This script plays the kubelet.

It runs each Job's pod as a process, with the arguments, variables and ConfigMaps of its spec. One `etg up` on a folder stands in for the
other pods.
So only the paths, the store's place and the keys `tls` and `probes` differ from what a pod gets.
"""

import json
import os
import re
import signal
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from pathlib import Path

from harness import ETG, SCRATCH, SERVER, Sender, Up, background, give_up, new_trace, option, request, say, span, until, verdict
from shipping import CHART, IS_CONTROL, program, start

STORE, RULE, CORE = "s3://traces/errors", "outcome=declined", "/api/v1/namespaces/default"


def api(method, path, body=None):
    context = ssl.create_default_context(cafile="api/apiserver.crt")
    context.check_hostname = False
    headers = {"Authorization": "Bearer made-up", "Content-Type": "application/merge-patch+json"}
    call = urllib.request.Request(f"https://127.0.0.1:6443{path}", body and json.dumps(body).encode(), headers, method=method)
    with urllib.request.urlopen(call, context=context, timeout=30) as reply:
        return json.load(reply)


def start_kubernetes():
    subprocess.run(["openssl", "genrsa", "-out", "signing.key", "2048"], check=True, capture_output=True)
    Path("users.csv").write_text("made-up,admin,admin,system:masters\n")
    cluster = {"server": "https://127.0.0.1:6443", "certificate-authority": "api/apiserver.crt", "tls-server-name": "kubernetes"}
    Path("kubeconfig").write_text(
        json.dumps(
            {
                "current-context": "it",
                "contexts": [{"name": "it", "context": {"cluster": "it", "user": "it"}}],
                "users": [{"name": "it", "user": {"token": "made-up"}}],
                "clusters": [{"name": "it", "cluster": cluster}],
            }
        )
    )
    start("etcd", "--data-dir", "etcd", "--listen-client-urls", "http://127.0.0.1:2379", "--advertise-client-urls", "http://127.0.0.1:2379")
    start(
        "kube-apiserver",
        "--etcd-servers=http://127.0.0.1:2379",
        "--cert-dir=api",
        "--bind-address=127.0.0.1",
        "--advertise-address=127.0.0.1",
        "--endpoint-reconciler-type=none",
        "--service-cluster-ip-range=10.0.0.0/24",
        "--token-auth-file=users.csv",
        "--disable-admission-plugins=ServiceAccount",
        "--service-account-issuer=https://127.0.0.1:6443",
        "--service-account-signing-key-file=signing.key",
        "--service-account-key-file=signing.key",
    )

    def is_up():
        try:
            return api("GET", f"{CORE}/services/kubernetes")
        except OSError:
            time.sleep(0.5)

    until(is_up, 120) or give_up("the API server did not start:", Path("kube-apiserver.log").read_text()[-600:])
    start(
        "kube-controller-manager",
        "--kubeconfig=kubeconfig",
        "--leader-elect=false",
        "--secure-port=0",
        "--controllers=job,garbagecollector",
    )
    threading.excepthook = lambda it: sys.excepthook(*it[:3])
    background(play_kubelet)


def run_container(pod, container, words=None, left_out="tls|probes", timeout=None):
    """Returns the exit code of the container, or of `etg WORDS` in it."""
    root = tempfile.mkdtemp(dir=SCRATCH)

    def moved(text):
        return text.replace("/etc/etg", f"{root}/etc/etg").replace(STORE, str(up.store)).replace("$(POD_INDEX)", "1")

    maps = {it["metadata"]["name"]: it["data"] for it in api("GET", f"{CORE}/configmaps")["items"]}
    volumes = {it["name"]: maps.get(it["configMap"]["name"], {}) for it in pod["volumes"] if "configMap" in it}
    for mount in container["volumeMounts"]:
        os.makedirs(root + mount["mountPath"], exist_ok=True)
        for name, text in volumes.get(mount["name"], {}).items():
            Path(root + mount["mountPath"], name).write_text(re.sub(rf"(?m)^({left_out}) = .*$", "", moved(text)))
    variables = {it["name"]: moved(it["value"]) for it in container["env"] if "value" in it}
    words = words or container["args"]
    done = subprocess.run([ETG, *map(moved, words)], env=variables, capture_output=True, text=True, timeout=timeout)
    say("etg", *words, "->", done.returncode, (done.stdout + done.stderr).strip())
    return done.returncode


def play_kubelet():
    def run(pod):
        container = pod["spec"]["containers"][0]
        # `etg check` must see `tls`, and does not open that folder.
        code = run_container(pod["spec"], container, left_out="probes" if "check" in container["args"] else "tls|probes")
        try:
            api("PATCH", f"{CORE}/pods/{pod['metadata']['name']}/status", {"status": {"phase": "Failed" if code else "Succeeded"}})
        except urllib.error.HTTPError:
            pass  # Helm has deleted its Job.

    begun = set()
    while not time.sleep(0.2):
        for pod in api("GET", f"{CORE}/pods")["items"]:
            if pod["metadata"]["uid"] not in begun:
                begun.add(pod["metadata"]["uid"])
                background(run, pod)


def pod_of(role, kind="statefulsets"):
    return api("GET", f"/apis/apps/v1/namespaces/default/{kind}/errors-{role}")["spec"]["template"]["spec"]


def exit_code(*workload):
    """That of a new pod, or None if it keeps running. A receiver needs `receivers.secret=`, as no secret is mounted."""
    pod = pod_of(*workload)
    try:
        return run_container(pod, pod["containers"][0], timeout=8)
    except subprocess.TimeoutExpired:
        return None


def helm(*words):
    done = subprocess.run([program("helm"), *words], env={"KUBECONFIG": "kubeconfig", "HOME": str(SCRATCH)}, capture_output=True, text=True)
    say("helm", *words, "->", done.returncode, *[it for it in done.stderr.splitlines() if it.startswith("Error")])
    return done.returncode == 0


def install(*values):
    return helm("install", "errors", CHART, "--set", ",".join([f"store={STORE}", *values]))


def upgrade(values, *more):
    return helm("upgrade", "errors", CHART, "--reuse-values", "--set", values, *more)


def judge_rule(when):
    def send(**how):
        traces = [new_trace() for _ in range(20)]
        assert Sender(up.port).deliver(request([span(it, kind=SERVER, **how) for it in traces]))
        return {it.hex() for it in traces}

    declined, failed = send(tags={"outcome": "declined"}), send(error=True)
    assert until(lambda: failed <= set(up.output()[0]), 120), "the plain errors did not come"
    until(lambda: declined <= set(up.output()[0]), 10)
    lost = declined - set(up.output()[0])
    verdict(bool(lost), f"{len(lost)} of 20 traces that match the rule are missing {when}, and 20 later plain errors are out")


def rollback():
    """The control's collector is not paused, so its upgrade succeeds."""
    assert install(f"settings.error-rule={{{RULE}}}")
    collector = up.nodes()["collector"]["pid"]
    IS_CONTROL or os.kill(collector, signal.SIGSTOP)
    upgrade("settings.error-rule={outcome=refused}", "--timeout", "25s")
    os.kill(collector, signal.SIGCONT)
    time.sleep(5)
    helm("rollback", "errors", "1") or verdict(True, "the rollback is refused")
    judge_rule("after a rollback to the release that has it")


def by_hand():
    """The control leaves the second command out."""
    assert install()
    pod = pod_of("assembler")

    def execute(*words):
        return run_container(pod, pod["containers"][0], words, timeout=60)

    assert execute("reconfigure", "--error-rule", RULE) == 0
    IS_CONTROL or execute("reconfigure", "--silent-peer", "bank.example")
    judge_rule("after the changes by hand")


def reinstall():
    """The control adds the rule by an upgrade."""
    rule = f"receivers.secret=,settings.error-rule={{{RULE}}}"
    assert install()
    if IS_CONTROL:
        assert upgrade(rule)
    elif option("how", "uninstall") == "no_hooks":
        assert upgrade(rule, "--no-hooks")
    else:
        assert helm("uninstall", "errors")
        up.stop()
        install(rule) or verdict(False, "the installation is refused")
    is_upgraded = upgrade(rule)
    pod = pod_of("assembler")
    starts = not any(run_container(pod, it, timeout=60) for it in pod.get("initContainers", [])), exit_code("receiver") is None
    if not (all(starts) and is_upgraded):
        verdict(True, f"an assembler and a receiver start: {starts}. A further `helm upgrade` with that rule succeeds: {is_upgraded}")
    up.process.poll() is None or up.start()
    judge_rule("after the upgrade")


def bad_pattern():
    if not install("receivers.secret=", f"settings.redact-matches={{{'card' if IS_CONTROL else '(card'}}}"):
        assert not IS_CONTROL
        verdict(False, "the release is refused")
    code = exit_code("receiver")
    verdict(code is not None, f"Helm succeeds, and a receiver's exit code after 8 s is {code}")


def bad_exporter():
    """The control's URL has its scheme."""
    assert install("exporters.jaeger={otlp,--to,http://127.0.0.1:24110}")
    if not upgrade(f"exporters.jaeger={{otlp,--to,{'http://' if IS_CONTROL else ''}127.0.0.1:24111}}"):
        assert not IS_CONTROL
        verdict(False, "the upgrade is refused")
    code = exit_code("export-jaeger", "deployments")
    verdict(code is not None, f"Helm succeeds, and the exporter's exit code after 8 s is {code}")


def metrics_off():
    """The control has no dimension."""
    assert install()
    assert upgrade("settings.span-metrics=true" + ("" if IS_CONTROL else ",settings.span-metrics-dimension={http.route}"))
    assert "--span-metrics" in up.etg("reconfigure")[1]
    upgrade("settings.span-metrics=false") or verdict(False, "the upgrade is refused")
    settings = up.etg("reconfigure")[1].strip()
    verdict("--span-metrics" in settings, f"after span-metrics=false: {settings}")


def number():
    """The control's tag has a letter."""
    tag = "v20260109" if IS_CONTROL else "20260109"
    install(f"image.tag={tag}") or verdict(IS_CONTROL, "the release is refused")
    assert upgrade("collectors.replicas=3")
    image = pod_of("collector")["containers"][0]["image"]
    verdict(image != f"etg:{tag}", f"the tag was {tag}, and after scaling the image is {image}")


case = option("case", "by_hand")
up = Up(24100, "--balanced", *(["--error-rule", RULE] if case == "rollback" else []))
start_kubernetes()
globals()[case]()
