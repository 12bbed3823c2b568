"""The responses of /v1/chat/completions."""

from typing import Any

from ._answer import NOT_AN_ANSWER, Answer
from ._receipt import LENGTH
from ._request import Object, function
from ._wire import compact, expect, present


def events_in(delta: Object) -> list[tuple[str, str]]:
    events = [("reasoning", delta.get("reasoning_content")), ("content", delta.get("content"))]
    for call in delta.get("tool_calls", []):
        events += [("call", call["function"].get("name")), ("arguments", call["function"].get("arguments"))]
    return [(kind, text) for kind, text in events if text]


class ChatAnswer(Answer):
    calls = 0
    begun = False
    cut_short = False  # the one chunk that may be empty has come, so only an error can follow

    def read_whole(self, body: Any) -> Object:
        texts: Object = {}
        calls = []
        for kind, text in events_in(body["choices"][0]["message"]):
            self.transcript.add(kind, text)
            if kind == "call":
                calls.append(self._begin_call(text))
            elif kind == "arguments":
                calls[-1]["function"]["arguments"] += text
            else:
                texts[kind] = text
        message = {
            "role": "assistant",
            "content": texts.get("content", None if calls else ""),
            **present(reasoning_content=texts.get("reasoning"), tool_calls=calls or None),
            "refusal": None,
        }
        choice = {"index": 0, "message": message, "logprobs": None, "finish_reason": self._finish_reason()}
        return self._envelope(choices=[choice], usage=self._usage())

    def read_events(self, events: list[Any]) -> None:
        for data in events:
            if not self.ended:
                self._read_chunk(data)

    def _read_chunk(self, data: Any) -> None:
        if "error" in data:
            self._emit({"error": self.stream_error(data["error"]["code"])})
            self.ended = True
            return
        choice = data["choices"][0]
        events = events_in(choice["delta"])
        finish = self._finish_reason() if choice["finish_reason"] else None
        expect(len(events) <= 1 and not self.cut_short, NOT_AN_ANSWER)
        expect(not finish or all(kind == "content" for kind, _ in events), NOT_AN_ANSWER)
        self.cut_short = not events and not finish
        expect(not (self.cut_short and self.receipt.complete), NOT_AN_ANSWER)

        delta = {} if self.begun else {"role": "assistant"}
        self.begun = True
        for kind, text in events:
            self.transcript.add(kind, text)
            delta |= self._delta(kind, text)
        self._emit(self._envelope(choices=[{"index": 0, "delta": delta, "finish_reason": finish}]))
        if finish:
            if self.request.include_usage:
                self._emit(self._envelope(choices=[], usage=self._usage()))
            self.expected.append("data: [DONE]")
            self.ended = True

    def _delta(self, kind: str, text: str) -> Object:
        match kind:
            case "content":
                return {"content": text}
            case "reasoning":
                return {"reasoning_content": text}
            case "call":
                call = self._begin_call(text)
            case _:
                call = {"function": {"arguments": text}}
        return {"tool_calls": [{"index": self.calls - 1, **call}]}

    def _begin_call(self, name: str) -> Object:
        self.calls += 1
        return {"id": self.numbered_id("call", self.calls - 1), **function({"name": name, "arguments": ""})}

    def _finish_reason(self) -> str:
        self.expect_complete()
        if self.receipt.finish == LENGTH:
            return "length"
        return "tool_calls" if self.calls else "stop"

    def _usage(self) -> Object:
        prompt, completion, reasoning = self.receipt.usage
        return present(
            prompt_tokens=prompt,
            completion_tokens=completion,
            total_tokens=prompt + completion,
            completion_tokens_details={"reasoning_tokens": reasoning} if reasoning else None,
        )

    def _envelope(self, **members: Any) -> Object:
        kind = "chat.completion.chunk" if self.request.stream else "chat.completion"
        return {"id": f"chatcmpl-{self.id}", "object": kind, "created": self.created, "model": self.request.model, **members}

    def _emit(self, data: Object) -> None:
        self.expected.append(f"data: {compact(data)}")
