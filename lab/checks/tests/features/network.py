"""Hosts that are network namespaces, on a bridge that has the address `HUB`."""

import os
import subprocess

from connectors.common import start
from harness import until

HUB = "10.9.0.1"


def shell(line: str) -> None:
    subprocess.run(line, shell=True, check=True)


class Host:
    """A network namespace on the hub."""

    def __init__(self, number: int) -> None:
        self.name, self.ip = f"m{number}", f"10.9.0.{number}"
        holder = start("unshare", "--net", "sleep", "infinity")
        until(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 10)
        self.inside = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
        shell(f"ip link add name {self.name} master hub up type veth peer name eth0 netns {holder.pid}")
        shell(f"{' '.join(self.inside)} sh -c 'ip link set lo up; ip addr add {self.ip}/24 dev eth0; ip link set eth0 up'")

    def drop(self, *rules: str) -> None:
        """Drops the packets that match these rules, each `in ...` or `out ...`. Without any, it heals."""
        chains = [f"add chain ip f c{it} {{ type filter hook {it}put priority 0; }}" for it in ("in", "out")]
        lines = ["flush ruleset", "add table ip f", *chains, *(f"add rule ip f c{it} drop" for it in rules)]
        subprocess.run([*self.inside, "nft", "-f", "-"], input="\n".join(lines).encode(), check=True)


shell(f"ip link add name hub address 02:00:0a:09:00:01 up type bridge && ip addr add {HUB}/24 dev hub")
