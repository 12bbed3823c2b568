#!/usr/bin/env bash
# Puts the newest vLLM that the plugin knows in DIR, to go first in PYTHONPATH. It also needs TRITON_INTERPRET=1.
#
#   newest-vllm.sh VENV DIR
#
# PyPI has no build of it for processors. So this is its Python, on the compiled kernels of the release in VENV, and with
# Triton's interpreter in the place of a compiler. Its scheduler, sampler and HTTP server are those that a GPU has.
set -euo pipefail
venv=$1 dir=$2 release=0.36.0
"$venv/bin/python" -m pip install --quiet --no-cache-dir --no-deps --no-compile --target "$dir" \
  "vllm==$release" compressed-tensors==0.20.1 meteorjson==3.13.1 xgrammar==0.2.9
cd "$dir"
rm vllm/*.so
ln -s "$venv"/lib/python3.11/site-packages/vllm/*.so vllm/
sed -i "s/^Version: $release\$/&+cpu/" "vllm-$release.dist-info/METADATA"
echo 'HAS_TRITON = True' >>vllm/triton_utils/importing.py
# The interpreter cannot combine a scalar truth value with a vector of them.
sed -i 's/mask=position_is_active &/mask=(position_idx + 0 * block_offset < num_req_logits) \&/' \
  vllm/v1/worker/gpu/structured_outputs.py
