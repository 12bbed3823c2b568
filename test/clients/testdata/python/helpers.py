"""Runs the helpers of OpenAI's and Anthropic's libraries with their defaults. Its arguments are a link, a model and a task.

The model must call get_weather for Oslo, and then say "Done.".
"""

import base64
import sys
from collections.abc import Callable

import anthropic
import openai
import pydantic
from openai.lib.responses_tool_runner import RegisteredFunction, ResponsesToolRunner

link, model, task = sys.argv[1:]
question = [{"role": "user", "content": task}]
anthropic_client = anthropic.Anthropic(base_url=link, api_key="any")
openai_client = openai.OpenAI(base_url=link + "/v1", api_key="any")
cities: list[str] = []


def get_weather(city: str) -> str:
    """Gives the weather in a city."""
    cities.append(city)
    return "Sun."


class Place(pydantic.BaseModel):
    city: str


def want_refusal(words: str, ask: Callable[[], object]) -> None:
    try:
        ask()
    except (anthropic.APIStatusError, openai.APIStatusError) as error:
        assert error.status_code in (400, 404) and words in str(error), error
    else:
        raise AssertionError(f"no refusal said {words}")


for stream in (False, True):
    runner = anthropic_client.beta.messages.tool_runner(
        model=model, max_tokens=99, tools=[anthropic.beta_tool(get_weather)], messages=question, stream=stream
    )
    assert runner.until_done().content[0].text == "Done."

    described = {"type": "function", "name": "get_weather", "parameters": Place.model_json_schema(), "strict": False}
    function = RegisteredFunction(described, lambda arguments: get_weather(str(arguments["city"])))
    response = ResponsesToolRunner(functions=[function]).run(openai_client, {"model": model, "input": task}, stream=stream)
    assert response.output_text == "Done."
assert cities == ["Oslo"] * 4, cities

# What a link cannot do is refused, with words that say what to do instead.
pdf = base64.b64encode(b"%PDF-1.1").decode()
document = {"type": "document", "source": {"type": "base64", "media_type": "application/pdf", "data": pdf}}
file = {"type": "input_file", "filename": "a.pdf", "file_data": "data:application/pdf;base64," + pdf}
want_refusal(
    "send their text",
    lambda: anthropic_client.messages.create(model=model, max_tokens=9, messages=[{"role": "user", "content": [document]}]),
)
want_refusal("send their text", lambda: openai_client.responses.create(model=model, input=[{"role": "user", "content": [file]}]))
want_refusal("summar", lambda: openai_client.responses.compact(model=model, input=task))
want_refusal(
    "Shorten the messages yourself",
    lambda: anthropic_client.beta.messages.create(
        model=model, max_tokens=9, messages=question, context_management={"edits": [{"type": "compact_20260112"}]}
    ),
)
