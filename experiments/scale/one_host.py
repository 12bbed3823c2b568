#!/usr/bin/env python3
"""Runs paced chats and agents on one host, with a gateway for each link, and prints what retaining them costs.

The vaults can be crowded on a few cores, and frozen now and then, as they are on busy hosts of their own.
See journal/agents-at-a-site.md.
"""
import argparse
import collections
import json
import os
import random
import signal
import subprocess
import tempfile
import threading
import time
import urllib.request
from typing import Any

Node = dict[str, Any]

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("tapseal")
for flag, default in {"rate": 2400, "links": 6, "vaults": 12, "agents": 0.15, "warmup": 22, "seconds": 13}.items():
    parser.add_argument("--" + flag, type=type(default), default=default)
parser.add_argument("--vault-cores", type=int, default=6, help="an even number, or 0 to pin nothing")
parser.add_argument("--frozen", type=float, default=0, help="a vault's time frozen for each second that it runs")
args = parser.parse_args()


def get(node: Node, path: str) -> str:
    return urllib.request.urlopen(node["monitor"] + path, timeout=30).read().decode()


def await_ready(folder: str) -> list[Node]:
    for _ in range(300):
        try:
            nodes = json.load(open(folder + "/cluster.json"))["nodes"]
            for node in nodes:
                get(node, "/readyz")
            return nodes
        except (OSError, ValueError):
            time.sleep(0.2)
    raise SystemExit("the cluster did not become ready")


def pin(nodes: list[Node]) -> None:
    """Gives each vault two of the last cores, and everything else the others."""
    cores = sorted(os.sched_getaffinity(0))
    others, own = cores[: -args.vault_cores], cores[-args.vault_cores :]
    for i, node in enumerate(nodes):
        given = own[2 * i % len(own) :][:2] if node["role"] == "vault" else others
        subprocess.run(["taskset", "-apc", ",".join(map(str, given)), str(node["pid"])], capture_output=True)
    os.sched_setaffinity(0, others)


def freeze(node: Node, over: threading.Event) -> None:
    chance = random.Random(node["name"])
    while not over.wait(chance.expovariate(args.frozen / 0.02)):
        os.kill(node["pid"], signal.SIGSTOP)
        time.sleep(chance.uniform(0.005, 0.035))
        os.kill(node["pid"], signal.SIGCONT)


def read(nodes: list[Node]) -> dict[str, float]:
    """Returns every metric, added up over the nodes of each role."""
    metrics: dict[str, float] = collections.defaultdict(float, time=time.time())
    for node in nodes:
        for name, value in (line.rsplit(" ", 1) for line in get(node, "/metrics").splitlines() if line[0] != "#"):
            metrics[name.replace("process", node["role"], 1).removeprefix("tapseal_")] += float(value)
    return metrics


def measure(folder: str, nodes: list[Node]) -> None:
    flags = f"--rate={args.rate} --agents={args.agents} --warmup={args.warmup}s --duration={args.seconds}s"
    flags += " --pace=50 --hot=1.3 --seed=1 --http2 --json --quiet"
    load = subprocess.Popen([args.tapseal, "load", "--dir", folder, *flags.split()], stdout=subprocess.PIPE)
    time.sleep(args.warmup)
    before = read(nodes)
    time.sleep(args.seconds - 1)
    after = read(nodes)
    time.sleep(1.5)
    load.send_signal(signal.SIGINT)
    result = json.loads(load.communicate()[0].splitlines()[-1])

    def rate(name: str) -> float:
        return (after[name] - before[name]) / (after["time"] - before["time"])

    groups = result["groups"]
    for name in ("agents", "ordinary"):
        waits = (f"{w} {groups[name][w]['p50_ms']:.0f}/{groups[name][w]['p99_ms']:.0f}" for w in ("first_token", "gap"))
        print(name, *waits, end="; ")
    budget = sum(g["bytes"]["new"] + g["bytes"]["answers"] + g["bytes"]["repeated"] / 100 for g in groups.values())
    row = {
        "unanswered": sum(g["refused"] + g["failed"] + g["wrong"] for g in groups.values()),
        "retain_ms": 1e3 * rate("gateway_retain_seconds_sum") / rate("gateway_retain_seconds_count"),
        "commit_ms": 1e3 * rate("tap_commit_seconds_sum") / rate("tap_commit_seconds_count"),
        **{name: rate(f"retention_{name}_total") for name in ("failed_recipes", "hedged_segments", "copy_blocks")},
        "shards_mb": rate("retention_shard_bytes_total") / 1e6,
        "of_budget": rate("retention_shard_bytes_total") * result["seconds"] / budget,
        "syncs": rate("vault_syncs_total"),
        **{role + "_cores": rate(role + "_cpu_seconds_total") for role in ("vault", "gateway", "tap")},
    }
    print(*(f"{name} {round(value, 2)}" for name, value in row.items()))


with tempfile.TemporaryDirectory() as scratch:
    shape = f"--taps={args.links} --gateways={args.links} --vaults={args.vaults} --samples=100 --pace=50 --https"
    up = subprocess.Popen([args.tapseal, "up", "--dir", scratch + "/c", *shape.split()],
                          stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    ended = threading.Event()
    try:
        cluster = await_ready(scratch + "/c")
        if args.vault_cores:
            pin(cluster)
        for vault in (n for n in cluster if n["role"] == "vault" and args.frozen):
            threading.Thread(target=freeze, args=(vault, ended)).start()
        measure(scratch + "/c", cluster)
    finally:
        ended.set()
        up.send_signal(signal.SIGINT)
        up.wait()
