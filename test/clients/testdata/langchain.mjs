// The quick-starts of LangChain.
import assert from "node:assert/strict";
import { ChatOpenAI } from "@langchain/openai";
import { createAgent, tool } from "langchain";
import {
  CalendarEvent, eventText, followUp, getWeather, image, join, model, question, wantText, weather, weatherQuestion,
} from "./common.mjs";

const user = (content) => ({ role: "user", content });
const tools = [tool(getWeather, { name: weather.name, description: weather.description, schema: weather.parameters })];

export default (api) => {
  const settings = { model, useResponsesApi: api === "responses" };
  const llm = new ChatOpenAI(settings);

  async function conversation(ask) {
    const messages = [user(question)];
    messages.push(await ask(messages), user(followUp));
    wantText((await ask(messages)).text);
  }

  return {
    async plain() {
      wantText((await llm.invoke([{ role: "system", content: "Talk like a pirate." }, user(question)])).text);
    },
    async streamed() {
      wantText(await join(await llm.stream(question), (chunk) => chunk.text));
    },
    conversation: () => conversation((messages) => llm.invoke(messages)),
    "streamed conversation": () =>
      conversation(async (messages) => {
        let whole;
        for await (const chunk of await llm.stream(messages)) whole = whole?.concat(chunk) ?? chunk;
        return whole;
      }),
    async tools() {
      const { messages } = await createAgent({ model: llm, tools }).invoke({ messages: [user(weatherQuestion)] });
      wantText(messages.at(-1).text);
    },
    async "streamed tools"() {
      const stream = await createAgent({ model: llm, tools }).stream({ messages: [user(weatherQuestion)] }, { streamMode: "messages" });
      wantText(await join(stream, ([message]) => (message.type === "ai" ? message.text : "")));
    },
    async structured() {
      CalendarEvent.parse(await llm.withStructuredOutput(CalendarEvent).invoke(eventText));
    },
    async image() {
      const content = [{ type: "text", text: "What is in this image?" }, { type: "image_url", image_url: { url: image } }];
      wantText((await llm.invoke([user(content)])).text);
    },
    async reasoning() {
      // The library drops its own reasoning option for a model whose name it does not know.
      const modelKwargs = api === "chat" ? { reasoning_effort: "medium" } : { reasoning: { effort: "medium" } };
      const answer = await new ChatOpenAI({ ...settings, modelKwargs }).invoke(question);
      wantText(answer.text);
      assert.ok(answer.usage_metadata.output_token_details.reasoning > 0);
    },
  };
};
