"""The quick-starts of OpenAI's own library, through its asynchronous client."""

import asyncio

import tapseal
import with_openai
from common import EVENT_TEXT, MODEL, QUESTION, CalendarEvent, http_client, user, want_event, want_text
from openai import AsyncOpenAI

client = AsyncOpenAI(http_client=http_client(tapseal.AsyncClient))
run = asyncio.Runner().run


class Chat(with_openai.Chat):
    def create(self, **body):
        return run(client.chat.completions.create(model=MODEL, **body)).choices[0].message

    def stream(self, **body):
        async def ask():
            async with client.chat.completions.stream(model=MODEL, **body) as stream:
                return await stream.get_final_completion()

        return run(ask()).choices[0].message

    def streamed(self):
        want_text(self.stream(messages=[user(QUESTION)]).content)

    def structured(self):
        completion = run(client.chat.completions.parse(model=MODEL, messages=[user(EVENT_TEXT)], response_format=CalendarEvent))
        want_event(completion.choices[0].message.parsed)


class Responses(with_openai.Responses):
    def create(self, **body):
        return run(client.responses.create(model=MODEL, **body))

    def stream(self, **body):
        async def ask():
            async with client.responses.stream(model=MODEL, **body) as stream:
                return await stream.get_final_response()

        return run(ask())

    def streamed(self):
        want_text(self.stream(input=QUESTION).output_text)

    def structured(self):
        want_event(run(client.responses.parse(model=MODEL, input=EVENT_TEXT, text_format=CalendarEvent)).output_parsed)
