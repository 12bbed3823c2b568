"""The quick-starts of Pydantic AI. It calls through AsyncOpenAI."""

import tapseal
from common import (
    EVENT_TEXT,
    FOLLOW_UP,
    IMAGE,
    MODEL,
    QUESTION,
    WEATHER_QUESTION,
    CalendarEvent,
    get_weather,
    http_client,
    want_event,
    want_text,
)
from pydantic_ai import Agent, BinaryContent, NativeOutput
from pydantic_ai.models.openai import OpenAIChatModel, OpenAIResponsesModel
from pydantic_ai.providers.openai import OpenAIProvider

provider = OpenAIProvider(http_client=http_client(tapseal.AsyncClient))


async def run(agent, prompt, **options):
    result = await agent.run(prompt, **options)
    return result.output, result.all_messages()


async def stream(agent, prompt, **options):
    async with agent.run_stream_events(prompt, **options) as events:
        result = [event async for event in events][-1].result
    return result.output, result.all_messages()


class Chat:
    model = OpenAIChatModel(MODEL, provider=provider)

    async def plain(self):
        want_text((await run(Agent(self.model, instructions="Talk like a pirate."), QUESTION))[0])

    async def streamed(self):
        async with Agent(self.model).run_stream(QUESTION) as result:
            want_text("".join([text async for text in result.stream_text(delta=True)]))

    async def conversation(self, ask=run):
        _, history = await ask(Agent(self.model), QUESTION)
        want_text((await ask(Agent(self.model), FOLLOW_UP, message_history=history))[0])

    async def streamed_conversation(self):
        await self.conversation(stream)

    async def tools(self, ask=run):
        want_text((await ask(Agent(self.model, tools=[get_weather]), WEATHER_QUESTION))[0])

    async def streamed_tools(self):
        await self.tools(stream)

    async def structured(self, ask=run):
        want_event((await ask(Agent(self.model, output_type=NativeOutput(CalendarEvent)), EVENT_TEXT))[0])

    async def streamed_structured(self):
        await self.structured(stream)

    async def structured_by_tool(self):
        """This is what the library does by default."""
        want_event((await run(Agent(self.model, output_type=CalendarEvent), EVENT_TEXT))[0])

    async def image(self):
        want_text((await run(Agent(self.model), ["What is in this image?", BinaryContent.from_data_uri(IMAGE)]))[0])

    async def reasoning(self):
        want_text((await run(Agent(self.model), QUESTION, model_settings={"openai_reasoning_effort": "medium"}))[0])


class Responses(Chat):
    model = OpenAIResponsesModel(MODEL, provider=provider)
