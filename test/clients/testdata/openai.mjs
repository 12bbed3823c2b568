// The quick-starts of OpenAI's own library.
import assert from "node:assert/strict";
import OpenAI from "openai";
import { zodFunction, zodResponseFormat, zodResponsesFunction, zodTextFormat } from "openai/helpers/zod";
import { Verifier } from "tapseal";
import {
  CalendarEvent, eventText, followUp, getWeather, image, join, model, question, wantText, weather, weatherQuestion,
} from "./common.mjs";

// If it is given a console, the client checks the receipt of every answer.
const { TAPSEAL_CONSOLE: office, TAPSEAL_ACCORD: accordId } = process.env;
const verifier = office && (await Verifier.create({ console: office, accordId }));
const client = new OpenAI({ fetch: verifier?.wrapFetch() });
const user = (content) => ({ role: "user", content });

const completions = client.chat.completions;
const weatherFunction = zodFunction({ ...weather, function: getWeather });

async function chatConversation(complete) {
  const messages = [user(question)];
  messages.push((await complete({ model, messages })).choices[0].message, user(followUp));
  wantText((await complete({ model, messages })).choices[0].message.content);
}

const chat = {
  async plain() {
    const messages = [{ role: "developer", content: "Talk like a pirate." }, user(question)];
    wantText((await completions.create({ model, messages })).choices[0].message.content);
  },
  async streamed() {
    const stream = await completions.create({ model, messages: [user(question)], stream: true });
    wantText(await join(stream, (chunk) => chunk.choices[0]?.delta?.content));
  },
  conversation: () => chatConversation((body) => completions.create(body)),
  "streamed conversation": () => chatConversation((body) => completions.stream(body).finalChatCompletion()),
  async tools() {
    wantText(await completions.runTools({ model, messages: [user(weatherQuestion)], tools: [weatherFunction] }).finalContent());
  },
  async "streamed tools"() {
    const runner = completions.runTools({ model, messages: [user(weatherQuestion)], tools: [weatherFunction], stream: true });
    wantText(await runner.finalContent());
  },
  async structured() {
    const completion = await completions.parse({
      model, messages: [user(eventText)], response_format: zodResponseFormat(CalendarEvent, "event"),
    });
    CalendarEvent.parse(completion.choices[0].message.parsed);
  },
  // This one is no quick-start. It needs a link that serves just the stand-ins.
  async "models, usage and errors"() {
    assert.deepEqual((await client.models.list()).data.map(({ id }) => id).sort(), ["nano", "small"]);
    const body = { model, messages: [user(question)], max_tokens: 40, ignore_eos: true };
    const { data: whole, response } = await completions.create(body).withResponse();
    assert.equal(whole.usage.completion_tokens, 40);
    assert.ok(response.headers.get("tapseal-receipt"));
    const streamed = await completions.stream({ ...body, stream_options: { include_usage: true } }).finalChatCompletion();
    assert.equal(streamed.choices[0].finish_reason, "length");
    assert.equal(streamed.usage.completion_tokens, 40);
    await assert.rejects(completions.create({ ...body, model: "undeclared" }), OpenAI.NotFoundError);
  },
  async image() {
    const content = [{ type: "text", text: "What is in this image?" }, { type: "image_url", image_url: { url: image } }];
    wantText((await completions.create({ model, messages: [user(content)] })).choices[0].message.content);
  },
  async reasoning() {
    const completion = await completions.create({ model, reasoning_effort: "medium", messages: [user(question)] });
    wantText(completion.choices[0].message.content);
    assert.ok(completion.usage.completion_tokens_details.reasoning_tokens > 0);
  },
};

const create = (body) => client.responses.create(body);
const stream = (body) => client.responses.stream(body).finalResponse();

async function conversation(respond) {
  const input = [user(question)];
  input.push(...(await respond({ model, input })).output, user(followUp));
  wantText((await respond({ model, input })).output_text);
}

async function toolLoop(respond) {
  const input = [user(weatherQuestion)];
  const tools = [zodResponsesFunction(weather)];
  const { output } = await respond({ model, tools, input });
  input.push(...output);
  for (const call of output.filter((item) => item.type === "function_call")) {
    input.push({ type: "function_call_output", call_id: call.call_id, output: getWeather(JSON.parse(call.arguments)) });
  }
  wantText((await respond({ model, tools, input })).output_text);
}

const responses = {
  async plain() {
    wantText((await create({ model, instructions: "Talk like a pirate.", input: question })).output_text);
  },
  async streamed() {
    const events = await create({ model, input: question, stream: true });
    wantText(await join(events, (event) => (event.type === "response.output_text.delta" ? event.delta : "")));
  },
  conversation: () => conversation(create),
  "streamed conversation": () => conversation(stream),
  tools: () => toolLoop(create),
  "streamed tools": () => toolLoop(stream),
  async structured() {
    const response = await client.responses.parse({
      model, input: [user(eventText)], text: { format: zodTextFormat(CalendarEvent, "event") },
    });
    CalendarEvent.parse(response.output_parsed);
  },
  async image() {
    const content = [{ type: "input_text", text: "What is in this image?" }, { type: "input_image", image_url: image }];
    wantText((await create({ model, input: [user(content)] })).output_text);
  },
  async reasoning() {
    const response = await create({ model, reasoning: { effort: "medium", summary: "auto" }, input: [user(question)] });
    wantText(response.output.find((item) => item.type === "reasoning").summary[0].text);
    wantText(response.output_text);
  },
};

export default (api) => ({ chat, responses })[api];
