#!/usr/bin/env bash
# Measures what the audit's own work costs users' requests: openings, pruning and repair, each by itself.
#
#     lab/bench/upkeep.sh ./tapseal 20000       # requests a second, flat out
#     lab/bench/upkeep.sh ./tapseal 3000 50     # at 50 tokens a second
#
# Each trial has a new cluster, with eight HTTPS links:
#
#     calm       the office is paused, so that nothing is drawn or pruned
#     repair     the same, while a vault that has lost its disk refills
#     pruning    2 samples an epoch, so that each epoch is pruned, but hardly anything is opened
#     openings   200 samples an epoch, and pruning
#
# So compare repair and pruning with calm, and openings with pruning. Name some trials last to run only those.
# TRIAL is the length of each in seconds, and should be a multiple of the epoch's 10. LOAD_FLAGS, such as --http2, go to
# the generator. It needs Linux, curl and jq.
set -euo pipefail
tapseal=$1 rate=$2 pace=${3:-0} trials=("${@:4}") seconds=${TRIAL:-20} work=$(mktemp -d -p "${TMPDIR:-/var/tmp}")
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$work"' EXIT

# The first epoch has too little traffic to open or to prune. Paced streams take a while to build up, and one generator holds
# about 12,000 of them.
warmup=10 generators=1
if [ "$pace" != 0 ]; then
	warmup=14 generators=$((rate * 211 / pace / 12000 + 1))
fi

node() { jq -r --arg name "$1" ".nodes[] | select(.name == \$name).$2" "$dir/cluster.json"; }
metric() { curl -s "$(node "$1" monitor)/metrics" | awk -v name="tapseal_$2" '$1 == name { printf "%d", $2 }'; }

# ticks prints the processor time of the cluster's nodes, and the time that the host has stolen.
ticks() {
	jq -r '.nodes[] | "/proc/\(.pid)/stat"' "$dir/cluster.json" | xargs awk '{ sum += $14 + $15 } END { printf "%d ", sum }'
	awk '/^cpu / { print $9 }' /proc/stat
}

up() {
	dir=$(mktemp -u -p "$work")
	"$tapseal" up --dir "$dir" --https --taps 8 --pace "$pace" "$@" >"$dir.log" 2>&1 &
	cluster=$!
	until [ -e "$dir/cluster.json" ]; do sleep 0.1; done
}

down() {
	kill $cluster
	wait $cluster || true
	rm -rf "$dir"
}

# wipe kills a vault and deletes its shards. "tapseal up" then starts it again.
wipe() {
	local pid
	pid=$(node "$1" pid)
	kill -STOP "$pid"
	# Deleting the files now would load the disk that the other nodes use, as the loss of a disk does not.
	mv "$(node "$1" data)" "$dir/wiped"
	kill -KILL "$pid"
	while [[ $(node "$1" pid) == @("$pid"|0|null) ]]; do sleep 0.1; done
}

# trial TITLE [COMMAND...] sends the load, runs the command when the warm-up ends, and prints the result.
trial() {
	local start loads=() before after
	start=$(($(date +%s) + 2))
	for i in $(seq $generators); do
		"$tapseal" load --dir "$dir" --rate $((rate / generators)) --pace "$pace" --seed "$i" --start "$(date -Iseconds -d @$start)" \
			--warmup ${warmup}s --duration "${seconds}s" --quiet --json ${LOAD_FLAGS:-} >"$work/load-$i" &
		loads+=($!)
	done
	sleep $((start + warmup - $(date +%s)))
	"${@:2}"
	read -ra before < <(ticks)
	sleep "$seconds"
	read -ra after < <(ticks)
	if [ "$pace" != 0 ]; then
		kill -INT "${loads[@]}" # The longest answers would go on for minutes.
	fi
	wait "${loads[@]}"
	cat "$work"/load-* | "$tapseal" load --merge --json | jq -r --arg title "$1" --argjson ticks $((seconds * $(getconf CLK_TCK))) \
		--argjson used $((after[0] - before[0])) --argjson stolen $((after[1] - before[1])) '
		def short: . * 10 | round / 10;
		def both: "\(.p50_ms | short)/\(.p99_ms | short)";
		.groups.ordinary | "\($title): p50/p99 first token \(.first_token | both), gap \(.gap | both), total \(.total | both); " +
		"\(.refused + .failed) lost; \($used / $ticks | short) cores, \($stolen / $ticks | short) stolen"'
}

calm() {
	up --samples 2
	kill -STOP "$(node office-0 pid)"
	trial "${@:-calm}"
	kill -CONT "$(node office-0 pid)"
}

repair() {
	calm repair wipe vault-4
	echo "  vault-4 holds $(($(metric vault-4 vault_bytes) * 100 / $(metric vault-5 vault_bytes)))% as much as vault-5"
}

pruning() {
	up --samples 2
	trial pruning
}

openings() {
	up --samples 200
	trial openings
	echo "  $(for i in {0..8}; do metric "vault-$i" vault_reveals_total; echo; done | awk '{ sum += $1 } END { print sum }') openings were handed in"
}

for name in ${trials[*]:-calm repair pruning openings}; do
	$name
	down
done
