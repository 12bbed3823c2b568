"""The quick-starts of LiteLLM. They are OpenAI's, with other calls."""

import litellm
import with_openai
from common import EVENT_TEXT, MODEL, QUESTION, CalendarEvent, user, want_event, want_text

# LiteLLM only pretends to stream the Responses API for a model that it does not know. Once it knows one, it must be told of
# its reasoning too.
MODEL = f"openai/{MODEL}"
litellm.register_model({MODEL: {"litellm_provider": "openai", "supports_reasoning": True, "supports_native_streaming": True}})


class Chat(with_openai.Chat):
    def create(self, **body):
        return litellm.completion(model=MODEL, **body).choices[0].message

    def stream(self, **body):
        return litellm.stream_chunk_builder(list(litellm.completion(model=MODEL, stream=True, **body))).choices[0].message

    def streamed(self):
        want_text(self.stream(messages=[user(QUESTION)]).content)

    def structured(self):
        want_event(CalendarEvent.model_validate_json(self.create(messages=[user(EVENT_TEXT)], response_format=CalendarEvent).content))

    def streamed_structured(self):
        want_event(CalendarEvent.model_validate_json(self.stream(messages=[user(EVENT_TEXT)], response_format=CalendarEvent).content))


class Responses(with_openai.Responses):
    def create(self, **body):
        return litellm.responses(model=MODEL, **body)

    def stream(self, **body):
        return list(self.create(stream=True, **body))[-1].response

    def structured(self):
        want_event(CalendarEvent.model_validate_json(self.create(input=EVENT_TEXT, text_format=CalendarEvent).output_text))

    def streamed_structured(self):
        want_event(CalendarEvent.model_validate_json(self.stream(input=EVENT_TEXT, text_format=CalendarEvent).output_text))
