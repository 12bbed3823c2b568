#!/bin/sh
# Sends the reference load to this host's own taps. Usage: load.sh FOLDER [flags of tapseal load]
set -eu
dir=$1
shift
links=$(python3 -c '
import json, sys
c = json.load(sys.stdin)
print(",".join(c["links"][int(n["name"][4:])] for n in c["nodes"] if n["role"] == "tap"))' <"$dir/cluster.json")
exec tapseal load --dir "$dir" --links "$links" --json --quiet "$@"
