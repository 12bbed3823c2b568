"""Makes vLLM stream each token in an event of its own. It changes no arithmetic.

    PYTHONPATH=THIS_FOLDER vllm serve ... --middleware one_token_at_a_time.Middleware

A busy vLLM joins the tokens that are waiting for a reader. Its parsers of tool calls then give other text for the same
tokens, if the model has written a malformed call, and an error discards the tokens before it. Either would make an honest
answer differ from its replay. vLLM has no flag against this, so we put a queue where it keeps one output.
"""

import asyncio

from vllm.v1.engine import async_llm
from vllm.v1.engine.output_processor import RequestOutputCollector


class QueuedOutputs(RequestOutputCollector):
    def __init__(self, *args, **kwargs):
        super().__init__(*args, **kwargs)
        self.queue = asyncio.Queue()

    def put(self, output):
        self.queue.put_nowait(output)

    async def get(self):
        return raise_if_error(await self.queue.get())

    def get_nowait(self):
        return None if self.queue.empty() else raise_if_error(self.queue.get_nowait())


def raise_if_error(output):
    if isinstance(output, Exception):
        raise output
    return output


assert async_llm.RequestOutputCollector is RequestOutputCollector, "this release of vLLM collects outputs in another way"
async_llm.RequestOutputCollector = QueuedOutputs


class Middleware:
    """Passes every request on. Naming it is how vLLM's HTTP server is made to import this file."""

    def __init__(self, app):
        self.app = app

    async def __call__(self, scope, receive, send):
        await self.app(scope, receive, send)
