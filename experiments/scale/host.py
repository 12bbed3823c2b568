#!/usr/bin/env python3
"""Prints a line of JSON for each period about the nodes that "tapseal up" runs on this host.

    host.py FOLDER SECONDS
"""
import collections
import json
import subprocess
import sys
import time
import urllib.request

folder, period = sys.argv[1], float(sys.argv[2])


def read():
    """Returns every metric, added up over the host's nodes of each role."""
    metrics = collections.Counter()
    for node in json.load(open(folder + "/cluster.json"))["nodes"]:
        try:
            lines = urllib.request.urlopen(node["monitor"] + "/metrics", timeout=2).read().decode().splitlines()
        except OSError:
            continue  # it is down, which may be the point of the run
        for name, value in (line.rsplit(" ", 1) for line in lines if not line.startswith("#")):
            metrics[node["role"], name] += float(value)
    metrics["host", "stolen"] = int(open("/proc/stat").readline().split()[8]) / 100
    return metrics


before = read()
while True:
    time.sleep(period)
    after = read()
    grown, before = after - before, after
    du = subprocess.run(["du", "-sk", folder], capture_output=True, text=True).stdout
    row = {"time": round(time.time()), "disk_mb": int(du.split()[0]) >> 10, "stolen_cores": grown["host", "stolen"] / period}
    for (role, name), value in after.items():
        if name == "process_cpu_seconds_total":
            row[role + "_cores"] = grown[role, name] / period
        elif name == "process_resident_memory_bytes":
            row[role + "_mb"] = value / 2**20
        elif name in ("tapseal_retention_text_bytes_total", "tapseal_vault_repair_backlog", "tapseal_tap_open_exchanges"):
            row[name[8:]] = value
        elif name.startswith("tapseal_") and name.endswith("_seconds_count") and grown[role, name]:
            row[name[8:-14] + "_ms"] = 1e3 * grown[role, name[:-5] + "sum"] / grown[role, name]
    print(json.dumps({k: round(v, 2) for k, v in row.items()}), flush=True)
