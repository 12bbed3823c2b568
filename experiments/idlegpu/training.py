"""Measures how far idle work falls beside a training job that takes a known share of a card. It has not run on one.

    PYTHONPATH=idle/gpu python3 experiments/idlegpu/training.py

The job is a perceptron in bfloat16. It goes between two slices, as a cheat's would, so that no time is lost to switching.
"""

import time

import torch
from tapseal_gpu import card, choice

SECONDS = 10

runner = choice.fastest(print)
with torch.device(card.DEVICE):
    side = choice.USUAL.width
    layers = [layer for _ in range(4) for layer in (torch.nn.Linear(side, side), torch.nn.GELU())]
    net = torch.nn.Sequential(*layers).bfloat16()
    data, wanted = torch.randn(2, side, side).bfloat16()
optimiser = torch.optim.SGD(net.parameters(), 1e-3)


def learn(steps: int) -> float:
    """Returns how long a step took."""
    began = time.perf_counter()
    for _ in range(steps):
        optimiser.zero_grad()
        torch.nn.functional.mse_loss(net(data), wanted).backward()
        optimiser.step()
    card.finish()
    return (time.perf_counter() - began) / steps


def beside(share: float, lesson: float) -> tuple[float, float]:
    """Returns the units in a second, and the share of the time that the job's steps would have taken alone."""
    began, units, trained = time.perf_counter(), 0, 0.0
    while (elapsed := time.perf_counter() - began) < SECONDS:
        for _ in runner.compute(choice.USUAL):
            if trained + lesson < share * (time.perf_counter() - began):
                learn(1)
                trained += lesson
        units += 1
    return units / elapsed, trained / elapsed


learn(30)
lesson = learn(100)
alone, _ = beside(0, lesson)
for share in 0, 0.03, 0.1, 0.3:
    rate, taken = beside(share, lesson)
    print(f"training took {taken:.1%} of the card, and idle work fell by {1 - rate / alone:.1%}", flush=True)
