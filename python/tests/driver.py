"""Usage: python driver.py sync|async

Sends requests for the Go tests in test/clients, which hold this package and those in Go and JavaScript to the same cases. It reads
{"console", "accordId", "jobs"} as JSON, and writes a list with each job's outcome. checking_test.go describes both.
"""

import asyncio
import json
import sys
import time
import traceback

import tapseal


def send(client, request, job, outcome):
    with client.stream(**request) as response:
        for text in response.iter_text():
            outcome["read"] += text
            if job.get("firstOnly") or (job.get("until") and job["until"] in outcome["read"]):
                break


async def send_async(client, request, job, outcome):
    async with client.stream(**request) as response:
        async for text in response.aiter_text():
            outcome["read"] += text
            if job.get("firstOnly") or (job.get("until") and job["until"] in outcome["read"]):
                break


async def main(mode, config):
    outcomes = []

    def save(exchange):
        outcomes[-1]["exchange"] = exchange

    async def save_later(exchange):
        save(exchange)

    def save_async(exchange):  # an AsyncClient takes both kinds of callback
        return save_later(exchange) if len(outcomes) % 2 else save(exchange)

    make, on_verified = (tapseal.Client, save) if mode == "sync" else (tapseal.AsyncClient, save_async)
    client = make(config["console"], config.get("accordId"), on_verified=on_verified, timeout=120)
    now = time.time
    for job in config["jobs"] or []:
        ahead = job.get("clockAhead", 0)
        time.time = lambda ahead=ahead: now() + ahead
        request = {"method": "POST" if "body" in job else "GET", "url": job["url"], "content": job.get("body")}
        request["headers"] = {"User-Agent": job.get("agent", "test")}
        outcome, began = {"read": ""}, time.monotonic()
        outcomes.append(outcome)
        try:
            if mode == "sync":
                send(client, request, job, outcome)
            else:
                await send_async(client, request, job, outcome)
        except Exception as error:
            outcome.update(failure=error.code if isinstance(error, tapseal.ReceiptError) else "other", detail=traceback.format_exc())
        outcome["milliseconds"] = 1000 * (time.monotonic() - began)
    print(json.dumps(outcomes))


asyncio.run(main(sys.argv[1], json.load(sys.stdin.buffer)))
