#!/usr/bin/env bash
# Times 64 lanes on four whole replicas, started as "tapseal up" starts them. The writers stand in for the taps.
#
#   replicas.sh TAPSEAL COMMITPATH 'CORES0 CORES1 CORES2 CORES3' WRITERS_CORES [flags of "commitpath write"]
#
# It prints the commit's p50 and p99, a batch's mean time in a replica, and a replica's cores.
set -eu
tapseal=$1 commitpath=$2 writers=$4
read -ra cores <<<"$3"
shift 4
dir=$(mktemp -d) net=127.$((RANDOM % 250 + 1)).$((RANDOM % 250)) pids=()
trap 'kill -9 "${pids[@]}"; wait 2>/dev/null; rm -r "$dir"' EXIT
printf '%s\n' "$net.1 replica-0..3" "$net.2 tap-0..63" "$net.3 gateway-0..1 vault-0..8 checker-0..2 office-0" >"$dir/hosts"
"$tapseal" rehearse --hosts "$dir/hosts" --dir "$dir/site" --epoch 1h >/dev/null 2>&1
host=$dir/site/$net.1
for i in 0 1 2 3; do
	(
		echo "${SLACK_NS:-4000000}" >/proc/self/timerslack_ns
		exec taskset -c "${cores[i]}" "$tapseal" node --accord "$host/accord.toml" --key "$host/keys/replica-$i.key" \
			--data "$host/data/replica-$i" --monitor "$net.1:$((7001 + 2 * i))" --profile 2>/dev/null
	) &
	pids+=($!)
done
for name in office-0 checker-{0..2}; do # The replicas wait to hear from these.
	TAPSEAL_CONSOLE_TOKEN=$(basename "$dir")-0123456789abcdef taskset -c "$writers" "$tapseal" node --accord "$host/accord.toml" \
		--key "$dir/site/$net.3/keys/$name.key" --data "$dir/$name" 2>/dev/null &
	pids+=($!)
done
sample() {
	for i in 0 1 2 3; do
		curl -s "http://$net.1:$((7001 + 2 * i))/metrics" | awk '/lanes_sync_seconds_(sum|count)/ { print (/_sum/ ? "sum" : "count"), $2 }'
		awk '{ print "ticks", $14 + $15 }' "/proc/${pids[i]}/stat"
	done | sed "s/^/$1 /"
}
{ sleep 2.5; sample -1; sleep 2; sample 1; } >"$dir/samples" &
timeout 20 taskset -c "$writers" "$commitpath" write --rehearsal "$dir/site/$net.2" --count 64 --burst 5 --duration 4s "$@" |
	awk 'END { printf "p50 %s p99 %s ", $(NF - 4), $(NF - 3) }'
wait $!
awk '{ d[$2] += $1 * $3 } END { printf "in_replica %.2f cores %.2f\n", 1000 * d["sum"] / d["count"], d["ticks"] / 800 }' "$dir/samples"
