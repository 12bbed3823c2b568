"""Measures how the audit's cost grows, with a whole cluster on this machine. It needs Linux.

    growth.py TAPSEAL idle LINKS          cores at rest, with epochs of five minutes
    growth.py TAPSEAL load LINKS RATE     answers, cores, and the times between roots
    growth.py TAPSEAL samples COUNT       the times from a draw until it is settled, voted on and archived

Further arguments go to "tapseal up". Each role's cores are followed by its threads' wake-ups a second.
"""

import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any


class Cluster:
    """A running cluster."""

    def __init__(self, binary: str, folder: Path) -> None:
        self.binary, self.folder = binary, folder
        self.nodes: list[dict[str, Any]] = json.loads((folder / "cluster.json").read_text())["nodes"]

    def usage(self) -> tuple[Counter[str], Counter[str]]:
        """Returns the nanoseconds that each role's threads have run, and how often they were given a core."""
        ran: Counter[str] = Counter()
        woken: Counter[str] = Counter()
        for node in self.nodes:
            for thread in Path(f"/proc/{node['pid']}/task").glob("*/schedstat"):
                nanoseconds, _, slices = thread.read_text().split()
                for role in node["role"], "all":
                    ran[role] += int(nanoseconds)
                    woken[role] += int(slices)
        ran["~stolen"] = int(Path("/proc/stat").read_text().split()[8]) * 10**7
        return ran, woken

    @contextmanager
    def measured(self) -> Iterator[None]:
        began, (ran, woken) = time.monotonic(), self.usage()
        yield
        took, (ran_now, woken_now) = time.monotonic() - began, self.usage()
        print(*(f"{role} {(ran_now[role] - ran[role]) / 1e9 / took:.2f}/{(woken_now[role] - woken[role]) / took:.0f}"
                for role in sorted(ran)))

    def stage(self, name: str) -> int:
        """Returns the last epoch that a replica calls published, drawn, settled or archived."""
        return self.metric("replica", f"replica_{name}_epoch")

    def metric(self, role: str, pattern: str) -> int:
        """Returns the sum of some metrics of the first node with a role."""
        monitor = next(node["monitor"] for node in self.nodes if node["role"] == role)
        with urllib.request.urlopen(monitor + "/metrics") as page:
            return sum(map(int, re.findall(rf"(?m)^tapseal_{pattern} (\d+)", page.read().decode())))

    def wait_for(self, name: str, limit: float) -> float:
        """Returns the time at which the first epoch passed a stage, or infinity."""
        while self.stage(name) == 0:
            if time.monotonic() > limit:
                return float("inf")
            time.sleep(0.1)
        return time.monotonic()

    def load(self, rate: str, *flags: str) -> subprocess.Popen[str]:
        command = [self.binary, "load", "--dir", str(self.folder), "--quiet", "--rate", rate, *flags]
        return subprocess.Popen(command, stdout=subprocess.PIPE, text=True)


@contextmanager
def start(binary: str, *flags: str) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory() as parent:
        folder = Path(parent, "cluster")
        with subprocess.Popen([binary, "up", "--dir", folder, "--https", *flags], stdout=subprocess.DEVNULL) as up:
            try:
                while not (folder / "cluster.json").exists() and up.poll() is None:
                    time.sleep(0.1)
                yield Cluster(binary, folder)
            finally:
                up.terminate()


def idle(binary: str, links: str, *flags: str) -> None:
    with start(binary, "--taps", links, "--epoch=5m", *flags) as cluster:
        time.sleep(15)
        with cluster.measured():
            time.sleep(10)


def load(binary: str, links: str, rate: str, *flags: str) -> None:
    with start(binary, "--taps", links, *flags) as cluster:
        generator = cluster.load(rate, "--warmup=4s", "--duration=32s")
        time.sleep(4)
        roots = {cluster.stage("published"): 0.0}
        with cluster.measured():
            end = time.monotonic() + 32
            while time.monotonic() < end:
                roots.setdefault(cluster.stage("published"), time.monotonic())
                time.sleep(0.1)
        times = list(roots.values())[1:]
        print("between roots:", *(f"{b - a:.1f}" for a, b in zip(times, times[1:])),
              *(f"{name} {cluster.stage(name)}" for name in ("published", "settled", "archived")))
        print(*generator.communicate()[0].split())


def samples(binary: str, count: str, *flags: str) -> None:
    terms = "--samples", count, "--epoch=15s", "--deadline=5m", "--policy=overdue=10m"
    with start(binary, *terms, *flags) as cluster, cluster.load("3000", "--duration=14s"):
        drawn = cluster.wait_for("drawn", time.monotonic() + 60)
        office = next(node["pid"] for node in cluster.nodes if node["role"] == "office")
        os.kill(office, signal.SIGSTOP)  # so that no other draw adds work
        with cluster.measured():
            settled = cluster.wait_for("settled", drawn + 90)
            while cluster.metric("checker", "checker_votes_total{.*}") < int(count) and time.monotonic() < drawn + 90:
                time.sleep(0.1)
            voted, archived = time.monotonic(), cluster.wait_for("archived", drawn + 90)
            print(f"settled {settled - drawn:.1f} s, voted {voted - drawn:.1f} s, archived {archived - drawn:.1f} s,",
                  cluster.metric("checker", 'checker_votes_total{outcome="match"}'), "votes for a match")
        os.kill(office, signal.SIGCONT)


if __name__ == "__main__":
    print("##", *sys.argv[1:], flush=True)
    globals()[sys.argv[2]](sys.argv[1], *sys.argv[3:])
