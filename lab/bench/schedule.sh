#!/usr/bin/env bash
# Measures what a release schedule costs in latency and saves in processor time, on one link of paced streams.
#
#     lab/bench/schedule.sh ./tapseal 0 20ms 100ms        # 0 is no schedule
#
# It needs Linux's /proc and python3. The last few long answers of one run finish while the next one starts.
set -euo pipefail
tapseal=$1 rate=${RATE:-1000} warmup=8 seconds=10 work=$(mktemp -d)
shift
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$work"' EXIT

# cpu DIR ROLE prints the processor time that a role's nodes have used, in hundredths of a second.
cpu() {
	python3 -c '
import json, sys
pids = [n["pid"] for n in json.load(open(sys.argv[1] + "/cluster.json"))["nodes"] if sys.argv[2] in (n["role"], "all")]
print(sum(int(t) for pid in pids for t in open(f"/proc/{pid}/stat").read().rsplit(")", 1)[1].split()[11:13]))' "$@"
}

loads=()
for tick; do
	dir=$work/$tick
	"$tapseal" up --dir "$dir" --taps 1 --pace 50 --release-tick "$tick" >"$dir.log" 2>&1 &
	until [ -e "$dir/cluster.json" ]; do sleep 0.1; done
	"$tapseal" load --dir "$dir" --rate "$rate" --warmup ${warmup}s --duration ${seconds}s --pace 50 --seed 1 --quiet >"$dir.load" &
	loads+=($!)
	sleep $warmup
	tap=$(cpu "$dir" tap) all=$(cpu "$dir" all)
	sleep $seconds
	echo "tick $tick: the tap used $((($(cpu "$dir" tap) - tap) / seconds))% of a core, and all nodes $((($(cpu "$dir" all) - all) / seconds))%" >"$dir.cpu"
	sleep 6
done
wait "${loads[@]}"
for tick; do
	cat "$work/$tick.cpu"
	grep -E 'sent|first token|longest gap|total' "$work/$tick.load"
done
