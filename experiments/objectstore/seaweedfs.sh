#!/usr/bin/env bash
# Runs SeaweedFS on one machine: a master, nine volume servers, and a filer that serves S3 at 127.0.0.1:7480.
# The program "weed" must be in PATH. This has the verbs of ceph.sh that BenchmarkHealthy needs, and no faults.
#
# SeaweedFS does not code at write. It keeps three copies, until "encode" turns their volumes into a 10+4 code.
#
# Usage: seaweedfs.sh FOLDER VERB
set -euo pipefail
dir=$1

daemon() {
	local name=$1
	shift
	mkdir -p "$dir/$name"
	(cd "$dir/$name" && exec weed -logtostderr "$@" -ip 127.0.0.1 >"$dir/$name.log" 2>&1) &
	echo $! >"$dir/$name.pid"
}

console() { printf '%s\n' "$@" | weed shell -master 127.0.0.1:9333 >&2; }

start() {
	export AWS_ACCESS_KEY_ID=experiment AWS_SECRET_ACCESS_KEY=experiment
	daemon master master -mdir . -peers none -defaultReplication 002 -volumeSizeLimitMB 1024 -telemetry=false
	for n in {0..8}; do
		# Without the last option, volume servers do not copy shards to each other over loopback.
		daemon "volume.$n" volume -dir . -max 200 -port $((8080 + n)) -master 127.0.0.1:9333 -volume.allowUntrustedRemoteEndpoints
	done
	daemon filer filer -master 127.0.0.1:9333 -s3 -s3.port 7480
	until curl -s -o /dev/null 127.0.0.1:7480; do sleep 0.5; done
	console 'fs.configure -locationPrefix=/buckets/ -fsync -apply' # By default it confirms a write without a sync.
}

stop() { xargs kill -KILL < <(pids); }
pids() { cat "$dir"/*.pid; }

# encode codes every volume that holds objects, and deletes its copies.
encode() {
	sleep 6 # The volume servers report every five seconds.
	console lock 'ec.encode -collection=^retention-.* -fullPercent=0.00001 -quietFor=1s -shardReplicaPlacement=000' unlock
}

used() { du -s -B1 "$dir"/volume.? | awk '{ sum += $1 } END { printf "%.0f\n", sum }'; }

"$2"
