#!/usr/bin/env python3
"""Times each seal, from when it was due until its root was published.

    seals.py REPLICA_MONITOR_URL EPOCH_SECONDS
"""
import sys
import time
import urllib.request

url, epoch = sys.argv[1] + "/metrics", float(sys.argv[2])
due, published = {}, None
while True:
    lines = urllib.request.urlopen(url).read().decode().splitlines()
    now = time.time()
    gauge = {k[16:]: float(v) for k, v in (l.rsplit(" ", 1) for l in lines if l.startswith("tapseal_replica_"))}
    due.setdefault(int(gauge["published_epoch"]) + 1, now + epoch - gauge["epoch_age_seconds"])
    latest = int(gauge["published_epoch"])
    if latest != published and latest in due:
        print(f"epoch {latest}: due at {due[latest]:.2f}, published {now - due[latest]:.2f} s later", flush=True)
    published = latest
    time.sleep(0.02)
