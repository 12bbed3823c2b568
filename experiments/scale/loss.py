#!/usr/bin/env python3
"""Loads a new cluster of eight HTTPS links, kills a node if asked, and prints each second's p99 on the surviving links.

See journal/loss-at-peak.md.
"""
import argparse
import json
import os
import signal
import subprocess
import tempfile
import time
import urllib.request

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("tapseal")
parser.add_argument("--kill", choices=["replica", "vault", "gateway", "tap"], help="the first one, after --calm")
for flag, default in {"rate": 20000, "pace": 0, "agents": 0, "warmup": 3, "calm": 4, "after": 0}.items():
    parser.add_argument("--" + flag, type=int, default=default)
args = parser.parse_args()


def await_pids(folder: str) -> dict[str, int]:
    for _ in range(200):
        try:
            nodes = json.load(open(folder + "/cluster.json"))["nodes"]
            for node in nodes:
                urllib.request.urlopen(node["monitor"] + "/readyz", timeout=5).close()
            return {node["name"]: node["pid"] for node in nodes}
        except (OSError, ValueError, KeyError):
            time.sleep(0.1)
    raise SystemExit("the cluster did not become ready")


def seconds(pids: dict[str, int]) -> tuple[float, float]:
    """Returns the processor time that the nodes have taken, and that the host has stolen."""
    used = sum(int(ticks) for pid in pids.values() for ticks in open(f"/proc/{pid}/stat").read().split()[13:15])
    return used / 100, int(open("/proc/stat").readline().split()[8]) / 100


def measure(folder: str, pids: dict[str, int]) -> None:
    start = int(time.time() + 1.5)
    flags = f"--rate={args.rate} --pace={args.pace} --agents={args.agents} --warmup={args.warmup}s --json --quiet"
    flags += f" --duration={args.calm + args.after}s --timeout=5s --start={time.strftime('%FT%TZ', time.gmtime(start))}"
    if args.kill in ("gateway", "tap"):
        flags += " --apart"
    load = subprocess.Popen([args.tapseal, "load", "--dir", folder, *flags.split()], stdout=subprocess.PIPE)
    time.sleep(start + args.warmup - time.time())
    before = seconds(pids)
    time.sleep(args.calm)
    cores = (seconds(pids)[0] - before[0]) / args.calm
    if args.kill:
        os.kill(pids[args.kill + "-0"], signal.SIGKILL)
    time.sleep(args.after)
    stolen = (seconds({})[1] - before[1]) / (args.calm + args.after)
    if args.pace:
        load.send_signal(signal.SIGINT)
    groups = json.loads(load.communicate()[0].splitlines()[-1])["groups"]
    print(f"{args.kill or args.rate}: cores {cores:.1f} stolen {stolen:.2f}", end="")
    for name, g in groups.items():
        if not g["sent"]:
            continue
        print(f"; {name} sent {g['sent']} refused {g['refused']} failed {g['failed']} wrong {g['wrong']}", end=" ")
        if args.kill:
            print("p99", *(round(second["total"]["p99_ms"]) for second in g["timeline"]), end="")
        else:
            print(*(f"{w} {g[w]['p50_ms']:.0f}/{g[w]['p99_ms']:.0f}" for w in ("first_token", "gap")), end="")
    print(flush=True)


with tempfile.TemporaryDirectory() as scratch:
    shape = f"--taps=8 --epoch=4s --samples=80 --pace={args.pace} --https --no-restart"
    if args.kill == "gateway":
        shape += " --gateways=8"  # so that only the first link loses its own
    up = subprocess.Popen([args.tapseal, "up", "--dir", scratch + "/c", *shape.split()],
                          stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        measure(scratch + "/c", await_pids(scratch + "/c"))
    finally:
        up.send_signal(signal.SIGINT)
        up.wait()
