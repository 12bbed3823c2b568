"""The quick-starts of OpenAI's Agents SDK. It calls through AsyncOpenAI."""

import tapseal
from agents import Agent, ModelSettings, OpenAIChatCompletionsModel, OpenAIResponsesModel, Runner, function_tool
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
    user,
    want_event,
    want_text,
)
from openai import AsyncOpenAI

client = AsyncOpenAI(http_client=http_client(tapseal.AsyncClient))


async def stream(agent, items):
    result = Runner.run_streamed(agent, items)
    async for _ in result.stream_events():
        pass
    return result


class Chat:
    model = OpenAIChatCompletionsModel(MODEL, client)

    def agent(self, **options):
        return Agent(name="Assistant", model=self.model, **options)

    async def plain(self):
        want_text((await Runner.run(self.agent(instructions="Talk like a pirate."), QUESTION)).final_output)

    async def streamed(self):
        want_text((await stream(self.agent(), QUESTION)).final_output)

    async def conversation(self, run=Runner.run):
        first = await run(self.agent(), QUESTION)
        want_text((await run(self.agent(), [*first.to_input_list(), user(FOLLOW_UP)])).final_output)

    async def streamed_conversation(self):
        await self.conversation(stream)

    async def tools(self, run=Runner.run):
        want_text((await run(self.agent(tools=[function_tool(get_weather)]), WEATHER_QUESTION)).final_output)

    async def streamed_tools(self):
        await self.tools(stream)

    async def structured(self, run=Runner.run):
        want_event((await run(self.agent(output_type=CalendarEvent), EVENT_TEXT)).final_output)

    async def streamed_structured(self):
        await self.structured(stream)

    async def image(self):
        content = [{"type": "input_text", "text": "What is in this image?"}, {"type": "input_image", "image_url": IMAGE}]
        want_text((await Runner.run(self.agent(), [user(content)])).final_output)

    async def reasoning(self):
        want_text((await Runner.run(self.agent(model_settings=ModelSettings(reasoning={"effort": "medium"})), QUESTION)).final_output)


class Responses(Chat):
    model = OpenAIResponsesModel(MODEL, client)
