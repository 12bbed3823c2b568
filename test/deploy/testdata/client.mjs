// Asks a tap one question with OpenAI's own client, whole and then streamed.
import assert from "node:assert/strict";
import OpenAI from "openai";

const client = new OpenAI({ baseURL: process.argv[2] + "/v1", apiKey: "any", maxRetries: 0 });
const question = { model: "nano", messages: [{ role: "user", content: "Hello" }], max_tokens: 40, ignore_eos: true };

const models = await client.models.list();
assert.deepEqual(models.data.map((model) => model.id).sort(), ["nano", "small"]);

const { data: whole, response } = await client.chat.completions.create(question).withResponse();
assert.ok(whole.choices[0].message.content);
assert.equal(whole.usage.completion_tokens, 40);
assert.ok(response.headers.get("tapseal-receipt"));

const streamed = await client.chat.completions
  .stream({ ...question, stream_options: { include_usage: true } })
  .finalChatCompletion();
assert.ok(streamed.choices[0].message.content);
assert.equal(streamed.choices[0].finish_reason, "length");
assert.equal(streamed.usage.completion_tokens, 40);

await assert.rejects(client.chat.completions.create({ ...question, model: "undeclared" }), OpenAI.NotFoundError);
