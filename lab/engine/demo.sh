#!/usr/bin/env bash
# Runs two acts of "tapseal demo" on five llama-servers: the operator's, one for each checker, and one with quantised weights that
# the operator later cheats with. It stops them all when it ends.
#
#   lab/engine/demo.sh DIR [more flags of tapseal demo]
#
# DIR is where install.sh builds the server, if it has not yet. The servers listen on $PORT (default 8081) and the four ports after it.
set -euo pipefail
"$(dirname "$0")/install.sh" "${1:?usage: demo.sh DIR}"
dir=$(cd "$1" && pwd)
shift
cd "$(dirname "$0")/../.."
operator=${PORT:-8081}
cheat=$((operator + 4))
work=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$work"' EXIT

# serve takes a port, a number of slots and any more flags, and returns once the server has loaded its model.
# The context is small, so that the requests which fill it are quick.
serve() {
  lab/engine/serve.sh "$dir" "$@" --ctx-size $(($2 * 768)) >"$work/$1.log" 2>&1 &
  until grep -qs 'listening on' "$work/$1.log" && curl -sf --noproxy '*' "http://127.0.0.1:$1/health" >/dev/null; do
    kill -0 $! 2>/dev/null || { cat "$work/$1.log"; exit 2; }
    sleep 0.1
  done
}

go build -o "$work/tapseal" ./cmd/tapseal
"$dir/build/bin/llama-quantize" lab/engine/wordnet-f16.gguf "$work/quantised.gguf" Q8_0 >/dev/null 2>&1
serve "$operator" 16
replay=()
for port in $((operator + 1)) $((operator + 2)) $((operator + 3)); do
  serve "$port" 4
  replay+=(--replay-engine "wordnet=http://127.0.0.1:$port")
done
serve "$cheat" 16 --model "$work/quantised.gguf"

"$work/tapseal" demo --engine "wordnet=http://127.0.0.1:$operator" "${replay[@]}" --cheat-engine "http://127.0.0.1:$cheat" "$@"
