"""Mutual TLS between nodes, slow and lossy links, and a disk that loses power."""

import subprocess
import time
from pathlib import Path

import cluster as cluster_module
from cluster import sh
from harness import ETG, SCRATCH, now


def use_tls_between_nodes():
    """Starts every collector and assembler with --tls in place of --no-tls. Returns the certificates' folder."""
    folder = SCRATCH / "node-tls"
    subprocess.run([ETG, "certs", folder], check=True, capture_output=True)
    wrapper = SCRATCH / "etg-with-tls"
    wrapper.write_text(f"""#!/bin/bash
if [ -s {SCRATCH}/uptime ] && [ -z "$REBOOTED" ]; then
    back=-$(cat {SCRATCH}/uptime)
    REBOOTED=1 exec unshare --time --boottime=$back --monotonic=$back "$0" "$@"
fi
case $1 in
collector|assembler) exec {ETG} "${{@/#--no-tls/--tls={folder}}}";;
status|reconfigure|show) exec {ETG} "$@" --tls={folder};;
*) exec {ETG} "$@";;
esac
""")
    wrapper.chmod(0o755)
    cluster_module.ETG = str(wrapper)
    return folder


def reboot():
    """Nodes that start from now on see another boot, in the script's own namespaces."""
    (SCRATCH / "uptime").write_text(str(int(time.monotonic()) - 20))
    boot_id = SCRATCH / f"boot-{now()}"
    boot_id.write_text(Path("/proc/sys/kernel/random/uuid").read_text())
    sh(f"mount --bind {boot_id} /proc/sys/kernel/random/boot_id")


def limit(node, kbit):
    """Limits both directions of a node's link, or lifts the limit."""
    for inside, device in (([], node.link), (node.inside, "eth0")):
        how = f"replace dev {device} root tbf rate {kbit}kbit burst 16k latency 200ms"
        subprocess.run(
            [*inside, "tc", "qdisc", *(how if kbit else f"del dev {device} root").split()], check=bool(kbit), capture_output=True
        )


def lose(node, percent):
    """Drops this share of a node's packets in each direction."""
    node.drop(*(f"in numgen random mod 100 lt {percent}" for _ in range(bool(percent))))
    table = f"table ip loss_{node.name}"
    rule = f"ip saddr {node.ip} numgen random mod 100 lt {percent} drop;" if percent else ""
    text = f"add {table}\ndelete {table}\n{table} {{ chain c {{ type filter hook input priority 0; {rule} }}; }}\n"
    subprocess.run(["nft", "-f", "-"], input=text.encode(), check=True)


class Disk:
    """ext4 in an image. A copy of the image has only what has reached the device, as after a loss of power."""

    def __init__(self, size="900M"):
        self.image, self.path = SCRATCH / "disk.img", SCRATCH / "disk"
        self.path.mkdir()
        sh(f"truncate -s {size} {self.image} && mkfs.ext4 -q -i 8192 {self.image}")
        self.mount()

    def mount(self):
        sh(f"mount -o loop,commit=600,data=writeback,noauto_da_alloc,noinit_itable {self.image} {self.path}")

    def lose_power(self):
        """Call it once all writers are dead."""
        sh(f"cp --sparse=always {self.image} {self.image}.new && umount -l {self.path}")
        sh(f"mv {self.image}.new {self.image}")
        self.mount()
