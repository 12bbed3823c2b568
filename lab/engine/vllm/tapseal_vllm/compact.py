"""Writes a usual token of a shared connection's chat as [id,"content","reasoning",logprob]. See docs/spec/streams.md.

vLLM's own loop still parses and counts each token. This leaves out only the objects that it would build, check and
print, by replacing the names which that loop uses. Any other token, and any other request, gets the stock ones.
"""

import math
from typing import Any

import msgspec

from . import streams

LEAST_LOGPROB = -9999.0  # vLLM reports none lower

encode = msgspec.json.Encoder().encode


class Token:
    """Stands in for a token's log-probabilities, then for its choice, and then for its chunk."""

    __slots__ = ("arguments", "event", "logprobs", "usage")
    arguments: dict[str, Any]  # from which the stock log-probabilities can still be made
    logprobs: tuple[float, ...]  # its own, and the runner-up's if that is wanted
    event: str
    finish_reason, tool_calls, choices = None, (), (None,)  # as vLLM's loop reads them

    def model_dump_json(self, **_: bool) -> str:
        return self.event


def may_be_compact(request: Any) -> bool:
    """Says whether a compact event has all that a request asks of a token, apart from counts and the likeliest one."""
    more = request.logprob_token_ids or request.return_token_ids or (request.n or 1) > 1
    return bool(request.return_tokens_as_token_ids) and request.top_logprobs in (1, 2) and not more


def install(chat: Any) -> None:
    """Takes the server's OpenAIServingChat."""
    from vllm.entrypoints.openai.chat_completion import serving

    stock_generate, stock_logprobs = chat.chat_completion_stream_generator, chat._create_chat_logprobs
    stock_choice, stock_chunk = serving.ChatCompletionResponseStreamChoice, serving.ChatCompletionStreamResponse

    def generate(request: Any, *more: Any, **named: Any) -> Any:
        if stream := streams.current.get():
            stream.compact = may_be_compact(request)
        return stock_generate(request, *more, **named)

    def make_logprobs(**given: Any) -> Any:
        stream, ids, wanted = streams.current.get(), given["token_ids"], given["num_output_top_logprobs"]
        step = stream and stream.compact and len(ids) == 1 and given["top_logprobs"][0]
        if step and ids[0] in step and len(step) >= wanted:
            token = Token()
            token.arguments, token.logprobs = given, (max(step[ids[0]].logprob, LEAST_LOGPROB),)
            if wanted == 2:
                token.logprobs += (max(list(step.values())[1].logprob, LEAST_LOGPROB),)
            if math.isfinite(sum(token.logprobs)):
                return token
        return stock_logprobs(**given)

    def make_choice(**given: Any) -> Any:
        token, delta = given.get("logprobs"), given["delta"]
        if type(token) is Token:
            if given["finish_reason"] is None and not delta.tool_calls:
                (number,) = token.arguments["token_ids"]
                token.event = encode((number, delta.content or "", delta.reasoning or "", *token.logprobs)).decode()
                return token
            given["logprobs"] = stock_logprobs(**token.arguments)
        return stock_choice(**given)

    def make_chunk(**given: Any) -> Any:
        choices = given["choices"]
        return choices[0] if choices and type(choices[0]) is Token else stock_chunk(**given)

    chat.chat_completion_stream_generator, chat._create_chat_logprobs = generate, make_logprobs
    serving.ChatCompletionResponseStreamChoice, serving.ChatCompletionStreamResponse = make_choice, make_chunk
