// The quick-starts of OpenAI's Agents SDK.
import assert from "node:assert/strict";
import { Agent, run, setOpenAIAPI, tool, user } from "@openai/agents";
import {
  CalendarEvent, eventText, followUp, getWeather, image, join, model, question, wantText, weather, weatherQuestion,
} from "./common.mjs";

const agent = (settings) => new Agent({ name: "Assistant", instructions: "You are a helpful assistant.", model, ...settings });
const tools = [tool({ ...weather, execute: getWeather })];

async function runStreamed(agent, input) {
  const result = await run(agent, input, { stream: true });
  wantText(await join(result.toTextStream()));
  await result.completed;
  return result;
}

async function conversation(run) {
  const { history } = await run(agent(), question);
  wantText((await run(agent(), [...history, user(followUp)])).finalOutput);
}

export default (api) => {
  if (api === "chat") setOpenAIAPI("chat_completions");
  return {
    plain: async () => wantText((await run(agent(), question)).finalOutput),
    streamed: async () => wantText((await runStreamed(agent(), question)).finalOutput),
    conversation: () => conversation(run),
    "streamed conversation": () => conversation(runStreamed),
    tools: async () => wantText((await run(agent({ tools }), weatherQuestion)).finalOutput),
    "streamed tools": async () => wantText((await runStreamed(agent({ tools }), weatherQuestion)).finalOutput),
    async structured() {
      CalendarEvent.parse((await run(agent({ outputType: CalendarEvent }), eventText)).finalOutput);
    },
    async image() {
      const content = [{ type: "input_text", text: "What is in this image?" }, { type: "input_image", image }];
      wantText((await run(agent(), [user(content)])).finalOutput);
    },
    async reasoning() {
      const result = await run(agent({ modelSettings: { reasoning: { effort: "medium" } } }), question);
      wantText(result.finalOutput);
      assert.ok(result.state.usage.outputTokensDetails[0].reasoning_tokens > 0);
    },
  };
};
