"""The responses of /v1/responses. See "The Responses API" in docs/spec/formats.md.

A stream gives each text up to five times, and libraries differ in which copy they believe. So this takes the answer from one copy,
and the caller's comparison of the bytes covers all the others.
"""

import base64
from dataclasses import dataclass, field
from typing import Any

from ._answer import Answer
from ._receipt import STOP, Receipt, Transcript
from ._request import Object, Request
from ._wire import compact

MEMO_PREFIX = "rs_memo."
ID_PREFIXES = {"content": "msg", "reasoning": "rs", "arguments": "fc"}
TEXT_EVENTS = {"content": "output_text", "reasoning": "reasoning_summary_text", "arguments": "function_call_arguments"}
PART_EVENTS = {"content": "content_part", "reasoning": "reasoning_summary_part"}
PART_INDEXES = {"content": {"content_index": 0}, "reasoning": {"summary_index": 0}, "arguments": {}}
KINDS_OF_DELTA = {f"response.{event}.delta": kind for kind, event in TEXT_EVENTS.items()}


@dataclass
class Item:
    """The output item that is being written."""

    kind: str
    id: str
    name: str  # of a tool
    texts: list[str] = field(default_factory=list)

    def part(self) -> Object:
        if self.kind == "content":
            return {"type": "output_text", "text": "".join(self.texts), "annotations": [], "logprobs": []}
        return {"type": "summary_text", "text": "".join(self.texts)}

    def shown(self, status: str) -> Object:
        if self.kind == "arguments":
            call = {"call_id": self.id.replace("fc", "call", 1), "name": self.name, "arguments": "".join(self.texts)}
            return {"id": self.id, "type": "function_call", "status": status, **call}
        parts = [] if status == "in_progress" else [self.part()]
        if self.kind == "content":
            return {"id": self.id, "type": "message", "status": status, "role": "assistant", "content": parts}
        return {"id": self.id, "type": "reasoning", "status": status, "summary": parts}


class ResponsesAnswer(Answer):
    def __init__(self, request: Request, receipt: Receipt, transcript: Transcript):
        super().__init__(request, receipt, transcript)
        self.output: list[Object] = []  # the items that are done
        self.open: Item | None = None
        self.answered = False  # there has been a message or a call
        self.memo_seen = False
        self.memos: bool | None = None  # whether each message and piece of reasoning is followed by its memo; the first decides
        self.status = "in_progress"
        self.sequence = 0
        self._emit("response.created", response=self._response())
        self._emit("response.in_progress", response=self._response())

    def read_whole(self, body: Any) -> Object:
        self.memo_seen = any(item["id"].startswith(MEMO_PREFIX) for item in body["output"])
        for item in body["output"]:
            self._add("call", item.get("name"))
            self._add("arguments", item.get("arguments"))
            for kind, member in (("content", "content"), ("reasoning", "summary")):
                for part in item.get(member, []):
                    self._add(kind, part["text"])
        self._finish()
        return self._response()

    def read_events(self, events: list[Any]) -> None:
        self.memo_seen = any(data["item"]["id"].startswith(MEMO_PREFIX) for data in events if "item" in data)
        for data in events:
            if data["type"] == "error":
                error = self.stream_error(data["code"])
                self._emit("error", code=error["code"], message=error["message"], param=None, error=error)
                self.ended = True
                return
            if data["type"] == "response.output_item.added":
                self._add("call", data["item"].get("name"))
            elif data["type"] in KINDS_OF_DELTA:
                self._add(KINDS_OF_DELTA[data["type"]], data["delta"])
        if self.receipt.complete:
            self._finish()

    def _add(self, kind: str, text: str | None) -> None:
        if not text:
            return
        self.transcript.add(kind, text)
        if kind == "call":
            self._begin("arguments", text)
            return
        item = self.open if self.open and self.open.kind == kind else self._begin(kind)
        item.texts.append(text)
        self._emit_text(item, "delta", delta=text)

    def _finish(self) -> None:
        self.expect_complete()
        if self.receipt.finish == STOP and not self.answered:
            self._begin("content")
        self.status = "completed" if self.receipt.finish == STOP else "incomplete"
        self._end(self.status)
        self._emit(f"response.{self.status}", response=self._response())
        self.ended = True

    def _begin(self, kind: str, name: str = "") -> Item:
        self._end("completed")
        item = self.open = Item(kind, self.numbered_id(ID_PREFIXES[kind], len(self.output)), name)
        self.answered |= kind != "reasoning"
        self._emit("response.output_item.added", output_index=len(self.output), item=item.shown("in_progress"))
        self._emit_part(item, "added")
        return item

    def _end(self, status: str) -> None:
        item, self.open = self.open, None
        if not item:
            return
        text = "".join(item.texts)
        self._emit_text(item, "done", **({"name": item.name, "arguments": text} if item.kind == "arguments" else {"text": text}))
        self._emit_part(item, "done")
        self._keep(item.shown(status))
        if item.kind == "arguments":
            return
        if self.memos is None:
            self.memos = self.memo_seen  # a memo is in the same release as the end of its item
        if self.memos:
            encoded = base64.urlsafe_b64encode(text.encode()).decode().rstrip("=")
            memo = {"id": f"{MEMO_PREFIX}{item.id}.{encoded}", "type": "reasoning", "status": "completed", "summary": []}
            self._emit("response.output_item.added", output_index=len(self.output), item=memo)
            self._keep(memo)

    def _keep(self, shown: Object) -> None:
        self._emit("response.output_item.done", output_index=len(self.output), item=shown)
        self.output.append(shown)

    def _response(self) -> Object:
        prompt, completion, reasoning = self.receipt.usage
        usage = {
            "input_tokens": prompt,
            "input_tokens_details": {"cached_tokens": 0},
            "output_tokens": completion,
            "output_tokens_details": {"reasoning_tokens": reasoning},
            "total_tokens": prompt + completion,
        }
        return {
            "id": f"resp_{self.id}",
            "object": "response",
            "created_at": self.created,
            "status": self.status,
            "error": None,
            "incomplete_details": {"reason": "max_output_tokens"} if self.status == "incomplete" else None,
            "model": self.request.model,
            "store": False,
            "text": {"format": {"type": self.request.format}},
            "output": self.output,
            "usage": None if self.status == "in_progress" else usage,
        }

    def _address(self, item: Item) -> Object:
        return {"item_id": item.id, "output_index": len(self.output), **PART_INDEXES[item.kind]}

    def _emit_part(self, item: Item, stage: str) -> None:
        if item.kind in PART_EVENTS:
            self._emit(f"response.{PART_EVENTS[item.kind]}.{stage}", **self._address(item), part=item.part())

    def _emit_text(self, item: Item, stage: str, **members: Any) -> None:
        if item.kind == "content":
            members["logprobs"] = []
        self._emit(f"response.{TEXT_EVENTS[item.kind]}.{stage}", **self._address(item), **members)

    def _emit(self, kind: str, **members: Any) -> None:
        data = {"type": kind, "sequence_number": self.sequence, **members}
        self.expected.append(f"event: {kind}\ndata: {compact(data)}")
        self.sequence += 1
