#!/usr/bin/env bash
# Serves a model from the vLLM that install.sh installed, with the plugin. It starts in about half a minute,
# and takes a minute more to compile any model but wordnet.
#
#   lab/engine/vllm/serve.sh DIR PORT BATCH [more flags of vLLM]
#
# MODEL is wordnet (the default), smollm2, or the path of a folder. THREADS is 1 unless set.
# STOCK=1 leaves out the plugin, and then only wordnet replays with a BATCH above 1.
# STOCK=portable is the same, but with the part of the plugin that GPUs have too.
# STOCK=fastest also leaves out every setting that replay needs, as a baseline for measurements.
set -euo pipefail
dir=${1:?usage: serve.sh DIR PORT BATCH} port=${2:?which port?} batch=${3:?how many requests in a batch?}
shift 3
here=$(cd "$(dirname "$0")" && pwd)
model=${MODEL:-wordnet}
[[ $model == */* ]] || model=$dir/$model
context=${CONTEXT:-2048} # it is part of the profile

export PYTHONPATH=$here${PYTHONPATH:+:$PYTHONPATH} PYTHONDONTWRITEBYTECODE=1
export HF_HUB_OFFLINE=1 VLLM_NO_USAGE_STATS=1 VLLM_HOST_IP=127.0.0.1 GLOO_SOCKET_IFNAME=lo
export VLLM_CPU_KVCACHE_SPACE=1 VLLM_CPU_OMP_THREADS_BIND=nobind OMP_NUM_THREADS=${THREADS:-1}
export VLLM_ENABLE_V1_MULTIPROCESSING=0 # with the executor below, this saves a process that would spin on a core of its own
export VLLM_MAX_STOP_STRINGS=16 # as many as a tap admits
export LD_PRELOAD=$dir/venv/lib/libsleef.so # conda's torch does not link the vector code that it compiles with this
flags=(
  --distributed-executor-backend uni
  --dtype bfloat16 --max-model-len "$context" --generation-config vllm
  --enable-auto-tool-choice --tool-call-parser hermes --enable-prompt-tokens-details
  --structured-outputs-config '{"backend":"xgrammar"}' # otherwise the first schema after a start chooses it for all the rest
  --max-num-seqs "$batch"
)
if [[ -z ${STOCK:-} ]]; then
  flags+=(--worker-cls tapseal_vllm.Worker --middleware tapseal_vllm.Middleware --max-num-batched-tokens 512)
elif [[ $STOCK != fastest ]]; then
  if [[ $STOCK == portable ]]; then
    flags+=(--enforce-eager --worker-cls tapseal_vllm.PortableWorker --middleware tapseal_vllm.Middleware)
  else
    flags+=(--enforce-eager --middleware one_token_at_a_time.Middleware)
  fi
  export VLLM_CPU_ATTN_SPLIT_KV=0 # otherwise attention's sums are split by the size of the batch
  # A seeded request whose prompt is split over two steps crashes this release on processors.
  flags+=(--no-enable-chunked-prefill --max-num-batched-tokens $((batch * context)))
  ((batch > 1)) || flags+=(--no-enable-prefix-caching) # a cached prefix changes the products' shapes, as a batch does
fi
[[ ${model##*/} != wordnet ]] || flags+=(--enforce-eager --chat-template "$here/chat.jinja")
exec "$dir/venv/bin/python" -m vllm.entrypoints.openai.api_server --host 127.0.0.1 --port "$port" \
  --model "$model" --served-model-name "${model##*/}" "${flags[@]}" "$@"
