#!/usr/bin/env bash
# Installs vLLM if it has not yet, and runs two acts of "tapseal demo" on three servers: the operator's, the checkers', and one with
# rounded weights that the operator later cheats with. They take 4 GB of memory each. It stops them all when it ends.
#
#   lab/engine/vllm/demo.sh DIR [more flags of tapseal demo]
#
# The servers listen on $PORT (default 8081) and the two ports after it.
set -euo pipefail
"$(dirname "$0")/install.sh" "${1:?usage: demo.sh DIR}"
dir=$(cd "$1" && pwd)
shift
cd "$(dirname "$0")/../../.."
operator=${PORT:-8081}
checkers=$((operator + 1)) cheat=$((operator + 2))
work=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$work"' EXIT

# The cheat's weights keep three bits of their mantissas.
cp -r "$dir/wordnet" "$work"
"$dir/venv/bin/python" - "$work/wordnet/model.safetensors" <<'END'
import sys
from safetensors.numpy import load_file, save_file

rounded = {name: ((w.view("uint32") + 0x80000) & 0xFFF00000).view("float32") for name, w in load_file(sys.argv[1]).items()}
save_file(rounded, sys.argv[1], {"format": "pt"})
END

# The context is small, so that the requests which fill it are quick.
declare -A pids
serve() {
  MODEL=$3 CONTEXT=768 lab/engine/vllm/serve.sh "$dir" "$1" "$2" >"$work/$1.log" 2>&1 &
  pids[$1]=$!
}
echo "Starting three vLLM servers, which takes about a minute."
serve "$operator" 16 wordnet
serve "$checkers" 8 wordnet
serve "$cheat" 16 "$work/wordnet"
go build -o "$work/tapseal" ./cmd/tapseal
for port in "${!pids[@]}"; do
  until grep -qs 'startup complete' "$work/$port.log" && curl -sf --noproxy '*' "http://127.0.0.1:$port/health" >/dev/null; do
    kill -0 "${pids[$port]}" 2>/dev/null || { cat "$work/$port.log"; exit 2; }
    sleep 0.5
  done
done

"$work/tapseal" demo --engine "wordnet=http://127.0.0.1:$operator" --replay-engine "wordnet=http://127.0.0.1:$checkers" \
  --cheat-engine "http://127.0.0.1:$cheat" "$@"
