"""Tapseal's idle work on an NVIDIA GPU. docs/gpus.md is the guide, and says what has run on a card.

kernels.py has the ways to take a step, and choice.py picks one for this card. unit.py computes a unit in short slices,
which server.py takes back to back, and vLLM's plugin between an engine's steps. measure.py finds an accord's terms.
"""
