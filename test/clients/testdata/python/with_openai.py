"""The quick-starts of OpenAI's own library."""

import json

import tapseal
from common import (
    EVENT_TEXT,
    FOLLOW_UP,
    IMAGE,
    MODEL,
    QUESTION,
    WEATHER,
    WEATHER_QUESTION,
    CalendarEvent,
    get_weather,
    http_client,
    user,
    want_event,
    want_text,
)
from openai import OpenAI

client = OpenAI(http_client=http_client(tapseal.Client))


class Chat:
    def create(self, **body):
        return client.chat.completions.create(model=MODEL, **body).choices[0].message

    def stream(self, **body):
        with client.chat.completions.stream(model=MODEL, **body) as stream:
            return stream.get_final_completion().choices[0].message

    def plain(self):
        want_text(self.create(messages=[{"role": "developer", "content": "Talk like a pirate."}, user(QUESTION)]).content)

    def streamed(self):
        chunks = client.chat.completions.create(model=MODEL, messages=[user(QUESTION)], stream=True)
        want_text("".join(chunk.choices[0].delta.content or "" for chunk in chunks))

    def conversation(self, streamed=False):
        complete = self.stream if streamed else self.create
        messages = [user(QUESTION)]
        messages += [complete(messages=messages), user(FOLLOW_UP)]
        want_text(complete(messages=messages).content)

    def streamed_conversation(self):
        self.conversation(streamed=True)

    def tools(self, streamed=False):
        complete = self.stream if streamed else self.create
        parameters = WEATHER["parameters"] | {"additionalProperties": False}
        messages, tools = [user(WEATHER_QUESTION)], [{"type": "function", "function": WEATHER | {"parameters": parameters, "strict": True}}]
        messages.append(complete(messages=messages, tools=tools))
        for call in messages[-1].tool_calls:
            messages.append({"role": "tool", "tool_call_id": call.id, "content": get_weather(**json.loads(call.function.arguments))})
        want_text(complete(messages=messages, tools=tools).content)

    def streamed_tools(self):
        self.tools(streamed=True)

    def structured(self):
        completion = client.chat.completions.parse(model=MODEL, messages=[user(EVENT_TEXT)], response_format=CalendarEvent)
        want_event(completion.choices[0].message.parsed)

    def streamed_structured(self):
        want_event(self.stream(messages=[user(EVENT_TEXT)], response_format=CalendarEvent).parsed)

    def image(self):
        content = [{"type": "text", "text": "What is in this image?"}, {"type": "image_url", "image_url": {"url": IMAGE}}]
        want_text(self.create(messages=[user(content)]).content)

    def reasoning(self):
        message = self.create(messages=[user(QUESTION)], reasoning_effort="medium")
        want_text(message.reasoning_content)
        want_text(message.content)


class Responses:
    def create(self, **body):
        return client.responses.create(model=MODEL, **body)

    def stream(self, **body):
        with client.responses.stream(model=MODEL, **body) as stream:
            return stream.get_final_response()

    def plain(self):
        want_text(self.create(instructions="Talk like a pirate.", input=QUESTION).output_text)

    def streamed(self):
        want_text("".join(event.delta for event in self.create(input=QUESTION, stream=True) if event.type == "response.output_text.delta"))

    def conversation(self, streamed=False):
        respond = self.stream if streamed else self.create
        items = [user(QUESTION)]
        items += [*respond(input=items).output, user(FOLLOW_UP)]
        want_text(respond(input=items).output_text)

    def streamed_conversation(self):
        self.conversation(streamed=True)

    def tools(self, streamed=False):
        respond = self.stream if streamed else self.create
        items, tools = [user(WEATHER_QUESTION)], [{"type": "function", **WEATHER}]
        output = respond(input=items, tools=tools).output
        items += output
        for call in output:
            if call.type == "function_call":
                items.append({"type": "function_call_output", "call_id": call.call_id, "output": get_weather(**json.loads(call.arguments))})
        want_text(respond(input=items, tools=tools).output_text)

    def streamed_tools(self):
        self.tools(streamed=True)

    def structured(self):
        want_event(client.responses.parse(model=MODEL, input=[user(EVENT_TEXT)], text_format=CalendarEvent).output_parsed)

    def streamed_structured(self):
        want_event(self.stream(input=[user(EVENT_TEXT)], text_format=CalendarEvent).output_parsed)

    def image(self):
        content = [{"type": "input_text", "text": "What is in this image?"}, {"type": "input_image", "image_url": IMAGE}]
        want_text(self.create(input=[user(content)]).output_text)

    def reasoning(self):
        response = self.create(input=QUESTION, reasoning={"effort": "medium", "summary": "auto"})
        want_text(response.output[0].summary[0].text)
        want_text(response.output_text)
