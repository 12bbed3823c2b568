#!/usr/bin/env bash
# Runs a Ceph cluster on one machine, and breaks it on request: a monitor, a manager, nine OSDs (Ceph's disk servers)
# and an S3 gateway. Objects get a 6+3 erasure code, like the vaults' stripes. It listens only on loopback, and has no
# security worth the name. On Debian: apt-get install radosgw ceph-mon ceph-mgr ceph-osd
#
# Usage: ceph.sh FOLDER VERB [OSD...]    The verbs are the functions below.
set -euo pipefail
dir=$1 verb=$2
shift 2
export CEPH_CONF=$dir/ceph.conf

# start makes a new cluster, which serves S3 at 127.0.0.1:7480.
start() {
	local fsid
	fsid=$(cat /proc/sys/kernel/random/uuid)
	mkdir -p "$dir"/{mon.a,mgr.a,client.s3}
	cat >"$CEPH_CONF" <<-END
		[global]
		fsid = $fsid
		mon_host = v2:127.0.0.1:3300
		public_addr = 127.0.0.1
		auth_cluster_required = none
		auth_service_required = none
		auth_client_required = none
		ms_mon_client_mode = crc
		run_dir = $dir
		pid_file = $dir/\$name.pid
		log_file = $dir/\$name.log
		mon_cluster_log_file = $dir/cluster.log
		crash_dir = $dir
		mon_data = $dir/\$name
		mgr_data = $dir/\$name
		osd_data = $dir/\$name
		rgw_data = $dir/\$name
		mon_data_avail_crit = 1
		mgr_initial_modules = iostat
		osd_crush_chooseleaf_type = 0
		osd_pool_default_pg_num = 8
		osd_pool_default_pgp_num = 8
		osd_pool_default_pg_autoscale_mode = off
		osd_scrub_auto_repair = true
		bluestore_block_size = 4G
		debug_rgw = 0
		rgw_frontends = beast endpoint=127.0.0.1:7480
	END
	monmaptool --create --fsid "$fsid" --addv a '[v2:127.0.0.1:3300]' "$dir/monmap"
	ceph-mon --mkfs -i a --monmap "$dir/monmap"
	ceph-mon -i a
	ceph-mgr -i a
	for n in {0..8}; do
		cat /proc/sys/kernel/random/uuid >"$dir/osd.$n.uuid"
		(ceph osd new "$(cat "$dir/osd.$n.uuid")" "$n" && format "$n" && restart "$n") &
	done
	wait
	ceph osd erasure-code-profile set stripes k=6 m=3 plugin=isa crush-failure-domain=osd
	ceph osd pool create default.rgw.buckets.data 32 32 erasure stripes
	for pool in .rgw.root default.rgw.{log,control,meta,buckets.index}; do ceph osd pool create "$pool" & done
	wait
	radosgw-admin user create --uid vaults --display-name vaults --access-key experiment --secret experiment
	restart_gateway
	await_repair
}

format() {
	mkdir "$dir/osd.$1"
	ceph-osd -i "$1" --mkfs --osd-uuid "$(cat "$dir/osd.$1.uuid")"
}

# end kills a daemon, and waits until it has let go of its files.
end() {
	local pid
	pid=$(cat "$dir/$1.pid" 2>/dev/null) || return 0
	kill -KILL "$pid" 2>/dev/null || true
	while [[ $(ls "/proc/$pid/task" 2>/dev/null | wc -l) -gt 1 || -e /proc/$pid/fd/0 ]]; do sleep 0.05; done
	rm "$dir/$1.pid"
}

stop() { for file in "$dir"/*.pid; do end "$(basename "$file" .pid)"; done; }
pids() { cat "$dir"/*.pid; }

# encode has nothing to do, since Ceph codes an object as it is written.
encode() { :; }

# used prints the bytes that objects take on the disks, with their parity and without Ceph's own databases.
# The figure can be five seconds old.
used() {
	ceph df -f json | python3 -c '
import json, sys
print(sum(p["stats"]["bytes_used"] for p in json.load(sys.stdin)["pools"] if p["name"].endswith(".data")))'
}

# await_repair returns once all OSDs are up, and say that every object has all its shards.
await_repair() {
	until ceph osd stat | grep -q '9 up'; do sleep 0.5; done
	sleep 6
	until ceph pg stat | grep -Eq '^[0-9]+ pgs: [0-9]+ active\+clean;'; do sleep 0.5; done
}

# The faults.

crash() { for n; do end "osd.$n"; done; }
restart() { for n; do ceph-osd -i "$n" & done; wait; }
pause() { for n; do kill -STOP "$(cat "$dir/osd.$n.pid")"; done; }
resume() { for n; do kill -CONT "$(cat "$dir/osd.$n.pid")"; done; }
crash_gateway() { end client.s3; }
restart_gateway() { radosgw -n client.s3; }
fill() { ceph osd set-full-ratio 0.00001; }
free() { ceph osd set-full-ratio 0.95; }

# wipe empties the disks of crashed OSDs. An OSD does not start on an empty disk, so this also does what an
# administrator would: it declares the old one destroyed, and formats a new one under the same number.
wipe() {
	for n; do
		rm -r "$dir/osd.$n"
		cat /proc/sys/kernel/random/uuid >"$dir/osd.$n.uuid"
		ceph osd down "$n"
		ceph osd destroy "$n" --yes-i-really-mean-it
		ceph osd new "$(cat "$dir/osd.$n.uuid")" "$n"
		format "$n"
	done
}

# save copies the disks of OSDs that are paused, and restore puts the copies back while they are crashed.
save() { for n; do cp -a --sparse=always "$dir/osd.$n" "$dir/old.$n"; done; }
restore() { for n; do rm -r "$dir/osd.$n" && mv "$dir/old.$n" "$dir/osd.$n"; done; }

# corrupt changes a byte in each 256 KiB of an OSD's disk that looks encrypted. So it hits objects, and mostly spares
# Ceph's own database.
corrupt() {
	for n; do
		python3 - "$dir/osd.$n/block" <<-'END'
			import os, sys, zlib
			disk = os.open(sys.argv[1], os.O_RDWR)
			for at in range(0, os.fstat(disk).st_size, 256 << 10):
			    page = os.pread(disk, 4096, at)
			    if page.count(0) < 100 and len(zlib.compress(page)) > 3900:
			        os.pwrite(disk, bytes([page[100] ^ 1]), at + 100)
			os.fsync(disk)
		END
	done
}

"$verb" "$@"
