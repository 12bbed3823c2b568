// Package gpu tests the worker for GPUs, which is the Python package in idle/gpu. No test needs a card: Triton's
// interpreter shows the kernels' bits, and its compiler that they suit Hopper. The long tests take PyTorch from the
// folder that TAPSEAL_VLLM names.
package gpu
