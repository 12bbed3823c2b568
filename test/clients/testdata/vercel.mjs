// The quick-starts of the Vercel AI SDK.
import assert from "node:assert/strict";
import { openai } from "@ai-sdk/openai";
import { Output, convertToModelMessages, generateText, readUIMessageStream, stepCountIs, streamText, tool } from "ai";
import {
  CalendarEvent, eventText, followUp, getWeather, image, join, model as name, question, wantText, weather, weatherQuestion,
} from "./common.mjs";

const tools = {
  [weather.name]: tool({ description: weather.description, inputSchema: weather.parameters, execute: getWeather }),
};

export default (api) => {
  const model = api === "chat" ? openai.chat(name) : openai(name);
  return {
    async plain() {
      wantText((await generateText({ model, prompt: question })).text);
    },
    async streamed() {
      let failure;
      wantText(await join(streamText({ model, prompt: question, onError: ({ error }) => (failure = error) }).textStream));
      if (failure) throw failure;
    },
    async conversation() {
      const messages = [{ role: "user", content: question }];
      messages.push(...(await generateText({ model, messages })).response.messages, { role: "user", content: followUp });
      wantText((await generateText({ model, messages })).text);
    },
    // This is the route of the Next.js quick-start, with the page's part played by readUIMessageStream.
    async "streamed conversation"() {
      const messages = [];
      for (const text of [question, followUp]) {
        messages.push({ role: "user", parts: [{ type: "text", text }] });
        const result = streamText({ model, messages: await convertToModelMessages(messages) });
        let answer;
        for await (answer of readUIMessageStream({ stream: result.toUIMessageStream(), terminateOnError: true }));
        wantText(answer.parts.find((part) => part.type === "text").text);
        messages.push(answer);
      }
    },
    async tools() {
      wantText((await generateText({ model, tools, stopWhen: stepCountIs(5), prompt: weatherQuestion })).text);
    },
    async "streamed tools"() {
      wantText(await streamText({ model, tools, stopWhen: stepCountIs(5), prompt: weatherQuestion }).text);
    },
    async structured() {
      CalendarEvent.parse((await generateText({ model, output: Output.object({ schema: CalendarEvent }), prompt: eventText })).output);
    },
    async image() {
      const content = [{ type: "text", text: "What is in this image?" }, { type: "file", mediaType: "image/png", data: image }];
      wantText((await generateText({ model, messages: [{ role: "user", content }] })).text);
    },
    async reasoning() {
      // The library drops the effort for a model whose name it does not know, unless it is forced.
      const providerOptions = { openai: { reasoningEffort: "medium", forceReasoning: true } };
      const result = await generateText({ model, prompt: question, providerOptions });
      wantText(result.text);
      assert.ok(result.usage.outputTokenDetails.reasoningTokens > 0);
      if (api === "responses") wantText(result.reasoningText);
    },
  };
};
